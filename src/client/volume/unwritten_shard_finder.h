#pragma once

#include <functional>
#include <vector>

#include "base/intrusive_list.h"
#include "client/volume/volume_map.h"
#include "runtime/mutex.h"

namespace fedpool::client {

class PersistentWriter;

// Probes that start together share one system call per server.
inline constexpr size_t kMaxConcurrentProbes = 512;

// Finds the shards in which a zeroing request needs no tombstone, because its blocks were never written. mkfs and image
// copies zero whole new volumes, and tombstones cost a durable write each and are never dropped.
// Requests that wait together share one probe of the range that spans them all, if they cover half of it.
class UnwrittenShardFinder {
 public:
  using ShardIndices = std::vector<uint32_t>;  // Sorted.
  // As ShardSession::is_unwritten().
  using ProbeFunction = std::function<Task<Result<bool>>(ShardRange, PersistentWriter*, TimePoint deadline)>;

  // The references must outlive this object.
  UnwrittenShardFinder(Scheduler& scheduler, const VolumeMap& map, ProbeFunction probe_shard)
      : scheduler_(scheduler), map_(map), probe_shard_(std::move(probe_shard)) {}

  // Returns shards whose part of `blocks` had never been written at an instant during the call. May omit some.
  Task<ShardIndices> find_shards(BlockRange blocks, PersistentWriter* writer);
  // A write that overlaps a pending request must wait for it, so that overlapping writes keep their order of arrival.
  [[nodiscard]] bool overlaps_pending_request(BlockRange blocks) const;
  Task<> wait_for_pending_requests(BlockRange blocks);

 private:
  struct PendingRequest : ListHook {
    PendingRequest(IntrusiveList<PendingRequest>& list, BlockRange blocks) : blocks(blocks) { list.push_back(*this); }
    ~PendingRequest() {
      if (finished) finished->notify_all();
    }

    BlockRange blocks;
    std::shared_ptr<Condition> finished;  // Null until another request waits for this one.
  };

  Task<> wait_for_earlier_requests(PendingRequest& request);
  // Returns `known_indices` and the other unwritten shards of `blocks`.
  Task<ShardIndices> probe_shards(BlockRange blocks, ShardIndices known_indices, PersistentWriter* writer,
                                  TimePoint deadline);

  Scheduler& scheduler_;
  const VolumeMap& map_;
  ProbeFunction probe_shard_;
  Mutex mutex_{scheduler_};
  IntrusiveList<PendingRequest> pending_requests_;  // Oldest first.
  size_t probe_count_ = 0;                          // In progress.
  Condition probes_finished_{scheduler_};
  uint64_t request_count_ = 0;
  // Spans the requests that have arrived since the last shared probe started.
  BlockRange waiting_blocks_;
  uint64_t waiting_block_count_ = 0;  // The sum of their sizes.

  struct SharedProbe {
    uint64_t request_count = 0;  // When it started.
    BlockRange blocks;
    ShardIndices indices;
  } shared_probe_;
};

}  // namespace fedpool::client

#pragma once

#include <memory>

#include "client/clone/inherited_blocks.h"
#include "client/history/slot_search.h"
#include "client/snapshot/location_cache.h"
#include "client/volume/shard_session.h"

namespace fedpool::client {

// A version of one shard's control block.
struct KnownControl {
  Version version;
  replication::ControlBlock block;
};

using KnownControlPtr = std::shared_ptr<const KnownControl>;

// One request to a snapshot within one shard. It becomes the shard's owner only if the members do not agree for a
// second. Each method fails with kNotFound if the cut is not visible, and with kDataLoss for a lost block.
class SnapshotReader {
 public:
  // `cache` may be null or outdated, and is updated. The references must outlive the reader.
  SnapshotReader(ShardSession& session, KnownControlPtr& cache, uint64_t snapshot_id, const RequestOptions& request);

  // Uses and extends `locations`, unless it is null.
  Task<Result<StoredBlocks>> read_blocks(BlockRange blocks, LocationCache* locations = nullptr);
  // Covers a nonempty prefix of `blocks`, and has no holes.
  Task<Result<Locations>> locate_blocks(BlockRange blocks);
  // Covers a nonempty prefix of `blocks`. The holes are unchanged since the earlier snapshot `base_snapshot_id`.
  Task<Result<Locations>> list_changes(uint64_t base_snapshot_id, BlockRange blocks);

 private:
  // Repeats `attempt` while it fails with kUnavailable or kAborted. Only the former lets the reader become the owner.
  // Fails with kNotFound if a recovery has given up the oldest snapshot on which the result depends.
  template <typename Value>
  Task<Result<Value>> run_attempts(uint64_t oldest_snapshot_id, std::function<Task<Result<Value>>()> attempt);
  Task<Result<StoredBlocks>> try_read_blocks(BlockRange blocks);
  Task<Result<StoredBlocks>> fetch_blocks(BlockRange blocks, const Locations& locations);
  Task<Result<Locations>> try_locate_blocks(BlockRange blocks);
  Task<Result<Locations>> try_list_changes(uint64_t base_snapshot_id, BlockRange blocks);
  Task<Status> read_run(std::span<const Location> run, uint64_t first_block, Buffer& output);
  // Sets control_ to a block in which the cuts of both this snapshot and `base_snapshot_id` are visible.
  Task<Status> load_control(uint64_t base_snapshot_id);
  Task<Result<Version>> probe_control();
  // Also updates the cache.
  Task<Result<KnownControlPtr>> read_control();
  // Returns the result of `search`, which uses control_. Fails with kAborted if that may have missed an entry.
  Task<Result<Locations>> search_slots(std::function<Task<Result<Locations>>()> search);
  // Fills the holes of `locations` from the slots, or else from the retained versions.
  Task<Result<Locations>> find_overwritten_blocks(Locations locations);
  [[nodiscard]] std::span<const replication::Cut> list_cuts() const {
    return control_->block.list_read_cuts(snapshot_id_);
  }

  ShardSession& session_;
  Runtime& runtime_ = session_.get_locator().get_pool().gateway.runtime;
  KnownControlPtr& cache_;
  KnownControlPtr control_;
  LocationCache* locations_ = nullptr;
  uint32_t shard_index_ = session_.get_locator().get_route()->get_config().shard_index();
  uint64_t snapshot_id_;
  TimePoint deadline_;
  bool is_owner_ = false;
  BlockReader read_blocks_;
};

}  // namespace fedpool::client

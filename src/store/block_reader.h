#pragma once

#include "store/format/keyed_checksum.h"
#include "store/index/page_loader.h"
#include "store/joined_device.h"
#include "store/outage_timer.h"
#include "store/write_back_cache.h"

namespace fedpool::store {

// Reads and verifies the data of blocks.
class BlockReader {
 public:
  // What BlockData::checksums holds.
  enum class ChecksumType { kCrc32c, kStored };

  // Calls `handle_device_failure` once the device has failed as a whole for too long.
  BlockReader(Scheduler& scheduler, JoinedDevice& device, const BlockIndex& index, const WriteBackCache& cache,
              BlockReclaimer& reclaimer, PageLoader& loader, const SecretKey& checksum_key,
              std::function<void(const Status&)> handle_device_failure)
      : scheduler_(scheduler),
        device_(device),
        index_(index),
        cache_(cache),
        reclaimer_(reclaimer),
        loader_(loader),
        keyed_checksum_(checksum_key),
        handle_device_failure_(std::move(handle_device_failure)) {}

  Task<Result<BlockData>> read_blocks(ObjectId object_id, BlockRange blocks, ChecksumType checksum_type,
                                      WriteFilter filter = nullptr);
  // A write to one of `runs` may make it readable again.
  void handle_freed_runs(std::span<const BlockRun> runs);

 private:
  struct RetriedRun : ListHook {
    RetriedRun(Scheduler& scheduler, BlockRun run) : run(run), finished(scheduler) {}
    ~RetriedRun() { finished.notify_all(); }

    BlockRun run;
    Condition finished;
    bool is_freed = false;
  };

  struct UnreadableRun {
    BlockRun run;
    TimePoint expiry_time;
  };

  // Both look for a run that lies within one of `runs`.
  RetriedRun* find_retried_run(const RunList& runs);
  bool has_unreadable_run(const RunList& runs);
  // Repeats a read that has failed with `error`. Fails with kDataLoss if a block is unreadable, so that the caller
  // repairs it. That must never happen to the intact blocks of a device that fails as a whole, for however long.
  Task<Result<std::vector<Buffer>>> retry_reads(RunList runs, Status error);

  Scheduler& scheduler_;
  JoinedDevice& device_;
  const BlockIndex& index_;
  const WriteBackCache& cache_;
  BlockReclaimer& reclaimer_;
  PageLoader& loader_;
  const KeyedChecksum keyed_checksum_;
  std::function<void(const Status&)> handle_device_failure_;
  OutageTimer outage_timer_;
  uint64_t failed_check_count_ = 0;  // See retry_read().
  // A disk may take seconds for each error, so that the retries outlast a request. Later requests get their result.
  IntrusiveList<RetriedRun> retried_runs_;
  std::vector<UnreadableRun> unreadable_runs_;
};

// Fails with kInvalidArgument unless `blocks` is within kAllBlocks and has from 1 to `max_blocks` blocks.
Status validate_range(BlockRange blocks, uint64_t max_blocks);

}  // namespace fedpool::store

#pragma once

#include "store/allocator/block_reclaimer.h"
#include "store/write_back_cache.h"

namespace fedpool::store {

// Answers the queries of BlockStore that return extents.
class BlockReader {
 public:
  BlockReader(Scheduler& scheduler, Device& device, const BlockIndex& index, const WriteBackCache& cache,
              BlockReclaimer& reclaimer)
      : scheduler_(scheduler), device_(device), index_(index), cache_(cache), reclaimer_(reclaimer) {}

  Task<Result<BlockData>> read_blocks(ObjectId object_id, BlockRange blocks);
  [[nodiscard]] ExtentList list_extents(ObjectId object_id, BlockRange blocks, VersionRange versions,
                                        size_t max_count) const;

 private:
  // Repeats a read that has failed with `error`. Fails with kDataLoss if the failure is permanent, so that the caller
  // repairs the blocks.
  Task<Result<std::vector<Buffer>>> retry_read(RunList runs, Status error);

  Scheduler& scheduler_;
  Device& device_;
  const BlockIndex& index_;
  const WriteBackCache& cache_;
  BlockReclaimer& reclaimer_;
  // Of the latest series of failed reads of the superblocks.
  TimePoint first_failure_time_;
  TimePoint last_failure_time_ = TimePoint::min();
};

// Fails with kInvalidArgument unless `blocks` is within kAllBlocks and has from 1 to `max_blocks` blocks.
Status validate_range(BlockRange blocks, uint64_t max_blocks);

}  // namespace fedpool::store

#pragma once

#include "store/index/page_loader.h"
#include "store/outage_timer.h"
#include "store/write_back_cache.h"

namespace fedpool::store {

// Reads and verifies the data of blocks.
class BlockReader {
 public:
  BlockReader(Scheduler& scheduler, Device& device, const BlockIndex& index, const WriteBackCache& cache,
              BlockReclaimer& reclaimer, PageLoader& loader)
      : scheduler_(scheduler), device_(device), index_(index), cache_(cache), reclaimer_(reclaimer), loader_(loader) {}

  Task<Result<BlockData>> read_blocks(ObjectId object_id, BlockRange blocks);

 private:
  // Repeats a read that has failed with `error`. Fails with kDataLoss if the failure is permanent, so that the caller
  // repairs the blocks.
  Task<Result<std::vector<Buffer>>> retry_read(RunList runs, Status error);

  Scheduler& scheduler_;
  Device& device_;
  const BlockIndex& index_;
  const WriteBackCache& cache_;
  BlockReclaimer& reclaimer_;
  PageLoader& loader_;
  OutageTimer outage_timer_;
};

// Fails with kInvalidArgument unless `blocks` is within kAllBlocks and has from 1 to `max_blocks` blocks.
Status validate_range(BlockRange blocks, uint64_t max_blocks);

}  // namespace fedpool::store

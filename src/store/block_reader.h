#pragma once

#include "store/block_reclaimer.h"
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
  Scheduler& scheduler_;
  Device& device_;
  const BlockIndex& index_;
  const WriteBackCache& cache_;
  BlockReclaimer& reclaimer_;
};

// Fails with kInvalidArgument unless `blocks` is within kAllBlocks and has from 1 to `max_blocks` blocks.
Status validate_range(BlockRange blocks, uint64_t max_blocks);

}  // namespace fedpool::store

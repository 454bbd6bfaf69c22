#pragma once

#include "store/commit_pipeline.h"

namespace fedpool::store {

// Answers the queries of BlockStore that return extents.
class BlockReader {
 public:
  BlockReader(Scheduler& scheduler, Device& device, const BlockIndex& index, CommitPipeline& pipeline)
      : scheduler_(scheduler), device_(device), index_(index), pipeline_(pipeline) {}

  Task<Result<BlockData>> read_blocks(ObjectId object_id, BlockRange blocks);
  [[nodiscard]] ExtentList list_extents(ObjectId object_id, BlockRange blocks, VersionRange versions,
                                        size_t max_count) const;

 private:
  Scheduler& scheduler_;
  Device& device_;
  const BlockIndex& index_;
  CommitPipeline& pipeline_;
};

// Fails with kInvalidArgument unless `blocks` is within kAllBlocks and has from 1 to `max_blocks` blocks.
Status validate_range(BlockRange blocks, uint64_t max_blocks);

}  // namespace fedpool::store

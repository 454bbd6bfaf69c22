#pragma once

#include <absl/container/btree_set.h>

#include "runtime/condition.h"
#include "store/allocator/block_mover.h"
#include "store/index/page_loader.h"

namespace fedpool::store {

// Moves the orphans of the log device to the data device. An orphan is a block there that the WriteBackCache does not
// write back: it was in the log at the last stop, a link refers to it, or its cache entry was dropped.
class LogEvacuator {
 public:
  LogEvacuator(Scheduler& scheduler, const Geometry& geometry, const BlockIndex& index, PageLoader& loader,
               BlockMover mover, const WriteBackCache& cache, const BackgroundPacing& pacing);

  // `range` may have orphans.
  void add_range(ObjectRange range);

 private:
  [[nodiscard]] bool is_used(BlockAddress address) const;
  // Finds the orphans of the last run. Most are among the recent extents, which need no index page.
  Task<> scan_index();
  Task<> run_moves();

  Scheduler& scheduler_;
  const BlockRun log_;
  const BlockIndex& index_;
  PageLoader& loader_;
  BlockMover mover_;
  const WriteBackCache& cache_;
  const BackgroundPacing& pacing_;
  absl::btree_set<CellId> cell_ids_;
  absl::btree_set<BlockAddress> unscanned_addresses_;  // Those that were used at the start, and may still be.
  Condition cell_added_;
  TaskScope tasks_;
};

}  // namespace fedpool::store

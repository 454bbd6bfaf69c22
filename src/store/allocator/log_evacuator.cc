#include "store/allocator/log_evacuator.h"

#include <ranges>

#include "base/test_hooks.h"

namespace fedpool::store {
namespace {

// Limits the share of the processor that a scan takes, and the rate of moves that keep failing.
constexpr Duration kStepPause = 200us;
constexpr Duration kRetryDelay = 1s;

}  // namespace

LogEvacuator::LogEvacuator(Scheduler& scheduler, const Geometry& geometry, const BlockIndex& index, PageLoader& loader,
                           BlockMover mover, const WriteBackCache& cache, const BackgroundPacing& pacing)
    : scheduler_(scheduler),
      log_(geometry.log),
      index_(index),
      loader_(loader),
      mover_(mover),
      cache_(cache),
      pacing_(pacing),
      cell_added_(scheduler) {
  for (BlockAddress address = log_.address; address < log_.get_end(); ++address) {
    if (is_used(address)) unscanned_addresses_.insert(address);
  }
  tasks_.spawn(scan_index());
  tasks_.spawn(run_moves());
}

bool LogEvacuator::is_used(BlockAddress address) const { return (index_.get_used_blocks().get_word(address) & 1) != 0; }

void LogEvacuator::add_range(ObjectRange range) {
  for (uint64_t begin = get_cell_blocks(range.blocks.begin).begin; begin < range.blocks.end; begin += kCellBlocks) {
    cell_ids_.insert({range.object_id, begin});
  }
  cell_added_.notify_all();
}

Task<> LogEvacuator::scan_index() {
  for (const bool reads_pages : {false, true}) {
    IndexCursor cursor;
    while (const std::optional<ObjectRange> range = index_.find_next_leaf(cursor)) {
      // Only the first address is checked, because the scan continues in any case while that one is used.
      while (!unscanned_addresses_.empty() && !is_used(*unscanned_addresses_.begin())) {
        unscanned_addresses_.erase(unscanned_addresses_.begin());
      }
      if (unscanned_addresses_.empty()) co_return;
      if (reads_pages && !index_.is_loaded(*range)) {
        const BackgroundPermit permit = co_await pacing_.acquire_permit(kIoUnitBytes, BackgroundPriority::kOptional);
        if (!(co_await loader_.load_range(*range)).ok()) co_await sleep_for(scheduler_, kRetryDelay);
        continue;
      }
      const auto add_extent = [&](const StoredExtent& extent) {
        if (extent.has_data() && log_.contains(extent.get_run())) add_range({range->object_id, extent.blocks});
        return true;
      };
      const Leaf& leaf = *index_.get_object(range->object_id).leaves.find_leaf(range->blocks.begin).leaf;
      reads_pages ? leaf.visit_extents(range->blocks, Version{}, add_extent)
                  : leaf.recent.visit_extents(range->blocks, add_extent);
      cursor = {range->object_id, range->blocks.end};
      co_await sleep_for(scheduler_, kStepPause);
    }
  }
  unscanned_addresses_.clear();
}

Task<> LogEvacuator::run_moves() {
  for (;; co_await sleep_for(scheduler_, kStepPause)) {
    if (cell_ids_.empty()) co_await cell_added_.wait();
    const auto [object_id, begin] = *cell_ids_.begin();
    const ObjectRange cell{object_id, get_cell_blocks(begin)};
    if (!(co_await loader_.load_range(cell)).ok()) {
      co_await sleep_for(scheduler_, kRetryDelay);
      continue;
    }
    cell_ids_.erase({object_id, begin});
    const PinnedPages pages = index_.pin_pages(cell);
    const CellLayout layout(index_, cache_, cell);
    const auto is_orphan = [&](uint64_t offset) { return log_.contains({layout.addresses[offset], 1}); };
    if (std::ranges::none_of(std::views::iota(uint64_t{0}, kCellBlocks), is_orphan)) continue;
    FEDPOOL_COVER("store.log_orphan_moved");
    if (layout.base < log_.address && mover_.is_home_vacant(layout) &&
        co_await mover_.gather_cell(layout, layout.base) > 0) {
      add_range(cell);
    } else {
      co_await mover_.displace_blocks(layout, is_orphan);
    }
  }
}

}  // namespace fedpool::store

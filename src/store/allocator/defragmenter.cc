#include "store/allocator/defragmenter.h"

#include "base/test_hooks.h"

namespace fedpool::store {
namespace {

// A pass starts once this fraction of the stored blocks may have become strays.
constexpr uint64_t kPassDivisor = 64;
constexpr Duration kIdleDelay = 30s;
constexpr Duration kPollInterval = 1s;
// About 5% of a core.
constexpr uint64_t kCellsPerPause = 256;
constexpr Duration kScanPause = 2ms;

}  // namespace

Defragmenter::Defragmenter(Scheduler& scheduler, const BlockIndex& index, BlockAllocator& allocator,
                           BlockReader& reader, PageLoader& loader, WriteBackController& write_back,
                           const StoreOptions& options)
    : scheduler_(scheduler),
      index_(index),
      allocator_(allocator),
      loader_(loader),
      write_back_(write_back),
      pacing_(options.pacing),
      mover_(scheduler, allocator, reader, write_back, options.pacing, BackgroundPriority::kOptional),
      last_write_time_(scheduler.get_time()),
      stray_count_(index.get_data_block_count()),
      pass_due_(scheduler) {
  tasks_.spawn(run_passes());
}

void Defragmenter::handle_commit(uint64_t stray_count) {
  last_write_time_ = scheduler_.get_time();
  stray_count_ += stray_count;
  if (is_pass_due()) pass_due_.notify_all();
}

bool Defragmenter::is_pass_due() const { return stray_count_ > index_.get_data_block_count() / kPassDivisor; }

bool Defragmenter::may_run() const {
  return scheduler_.get_time() - last_write_time_ >= kIdleDelay || write_back_.does_log_overwrites();
}

Task<> Defragmenter::run_passes() {
  while (true) {
    if (!is_pass_due()) co_await pass_due_.wait();
    co_await sleep_for(scheduler_, kIdleDelay);
    if (!is_pass_due() || !may_run()) continue;
    stray_count_ = 0;
    co_await run_pass();
  }
}

Task<> Defragmenter::run_pass() {
  // A new home for a sparse cell would mostly consist of holes.
  const auto needs_move = [&](const CellLayout& layout) {
    return !layout.is_contiguous() && (layout.is_dense() || mover_.is_home_vacant(layout));
  };
  IndexCursor cursor;
  // A move may fail, so it counts as a stray, and another pass follows one that has moved much.
  while (const std::optional<CellLayout> layout = co_await find_cell(cursor, needs_move)) {
    if (mover_.is_home_vacant(*layout)) {
      stray_count_ += co_await mover_.gather_cell(*layout, layout->base);
    } else if (allocator_.has_spare_cell()) {
      stray_count_ += co_await mover_.gather_cell(*layout, std::nullopt);
    } else {
      if (!co_await make_spare_cell()) co_return;
      cursor.block_index = layout->blocks.begin;
    }
  }
  if (write_back_.does_log_overwrites()) co_await make_spare_cell();
}

Task<std::optional<CellLayout>> Defragmenter::find_cell(IndexCursor& cursor,
                                                        std::function<bool(const CellLayout&)> is_selected) {
  while (true) {
    while (!may_run()) {
      allocator_.get_data_space().withhold_zone({});
      co_await sleep_for(scheduler_, kPollInterval);
    }
    for (; scanned_cell_count_ < kCellsPerPause; ++scanned_cell_count_) {
      std::optional<ObjectRange> range = index_.find_next_leaf(cursor);
      if (!range) co_return std::nullopt;
      range->blocks.end = round_up(range->blocks.end, kCellBlocks);
      if (!index_.is_loaded(*range)) {
        const BackgroundPermit permit = co_await pacing_.acquire_permit(kIoUnitBytes, BackgroundPriority::kOptional);
        if (!(co_await loader_.load_range(*range)).ok()) break;
        continue;
      }
      std::optional<BlockRange> cell;
      index_.visit_extents(*range, [&](const StoredExtent& extent) {
        if (extent.has_data()) cell = get_cell_blocks(extent.blocks.begin);
        return !cell;
      });
      cursor = {range->object_id, cell.value_or(range->blocks).end};
      if (!cell) continue;
      const CellLayout layout(index_, write_back_.get_cache(), {range->object_id, *cell});
      if (is_selected(layout)) co_return layout;
    }
    scanned_cell_count_ = 0;
    co_await sleep_for(scheduler_, kScanPause);
  }
}

Task<bool> Defragmenter::make_spare_cell() {
  FreeSpaceMap& free_space = allocator_.get_data_space();
  for (uint64_t searched_blocks = 0; !allocator_.has_spare_cell();) {
    if (searched_blocks >= free_space.get_region().block_count) co_return false;
    const BlockRun zone = free_space.take_next_zone();
    searched_blocks += zone.block_count;
    if (free_space.is_fragmented(zone)) co_await evacuate_zone(zone);
    co_await sleep_for(scheduler_, kScanPause);
  }
  co_return true;
}

Task<> Defragmenter::evacuate_zone(BlockRun zone) {
  FEDPOOL_COVER("store.zone_evacuated");
  FreeSpaceMap& free_space = allocator_.get_data_space();
  free_space.withhold_zone(zone);
  const auto is_in_zone = [&](BlockAddress address) { return zone.contains({address, 1}); };
  const auto needs_move = [&](const CellLayout& layout) {
    // Otherwise a pass would undo its own work. A sparse cell may be what a snapshot keeps of a cell that has moved.
    const bool is_settled = layout.is_contiguous() &&
                            (layout.is_dense() || allocator_.find_reservation({layout.object_id, layout.blocks.begin}));
    return !is_settled && std::ranges::any_of(layout.addresses, is_in_zone);
  };
  IndexCursor cursor;
  while (const std::optional<CellLayout> layout = co_await find_cell(cursor, needs_move)) {
    co_await mover_.displace_blocks(*layout, [&](uint64_t offset) { return is_in_zone(layout->addresses[offset]); });
  }
  // Lets the last moves be committed and confirmed, which frees their blocks.
  co_await sleep_for(scheduler_, kPollInterval);
  free_space.withhold_zone({});
}

}  // namespace fedpool::store

#include "store/allocator/defragmenter.h"

#include "base/test_hooks.h"

namespace fedpool::store {
namespace {

constexpr uint32_t kWindowBlocks = 16;
// A window is fragmented if its runs are on average shorter than this.
constexpr uint64_t kMinRunBlocks = 3;
// A pass starts once this fraction of the stored blocks has been written, and as many are fragmented.
constexpr uint64_t kPassDivisor = 16;
constexpr Duration kIdleDelay = 30s;
constexpr Duration kPollInterval = 1s;
// The contiguous share of the free space during a pass, which lets write-back continue, and at its end.
constexpr double kWorkingShare = 0.6;
constexpr double kFinalShare = 0.9;
// A pass makes writes more expensive, so it pauses above this many written blocks per second and declared IOPS.
constexpr double kMaxBlocksPerIo = 0.5;
// About 5% of a core.
constexpr uint64_t kExtentsPerPause = 4096;
constexpr Duration kScanPause = 2ms;

ObjectRange extend_to_window_end(ObjectRange range) {
  range.blocks.end = round_up(range.blocks.end, kWindowBlocks);
  return range;
}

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
      reader_(reader),
      last_write_time_(scheduler.get_time()),
      write_budget_(kMaxBlocksPerIo * options.profile.iops, kMaxBlocksPerIo * options.profile.iops),
      written_block_count_(index.get_data_block_count()),
      pass_due_(scheduler) {
  tasks_.spawn(run_passes());
}

void Defragmenter::handle_write(uint64_t block_count) {
  last_write_time_ = scheduler_.get_time();
  if (!write_budget_.try_consume(block_count, last_write_time_)) busy_until_ = last_write_time_ + kIdleDelay;
  written_block_count_ += block_count;
  if (written_block_count_ > index_.get_data_block_count() / kPassDivisor) pass_due_.notify_all();
}

bool Defragmenter::may_run() const {
  const TimePoint now = scheduler_.get_time();
  return now - last_write_time_ >= kIdleDelay || (write_back_.is_workload_suitable() && now >= busy_until_);
}

Task<> Defragmenter::run_passes() {
  while (true) {
    if (written_block_count_ <= index_.get_data_block_count() / kPassDivisor) co_await pass_due_.wait();
    co_await sleep_for(scheduler_, kIdleDelay);
    if (!may_run()) continue;
    written_block_count_ = 0;
    if (!co_await is_pass_needed()) continue;
    is_pass_running_ = true;
    co_await run_pass();
    is_pass_running_ = false;
    write_back_.set_defragmenting(false);
  }
}

Task<bool> Defragmenter::is_pass_needed() {
  if (write_back_.is_workload_suitable() && write_back_.compute_contiguous_share() < kWorkingShare) co_return true;
  uint64_t window_count = 0;
  IndexCursor cursor;
  const std::optional<Window> last_window = co_await find_window(cursor, [&](const Window& window) {
    return is_fragmented(window) && ++window_count * kWindowBlocks > index_.get_data_block_count() / kPassDivisor;
  });
  co_return last_window.has_value();
}

Task<> Defragmenter::run_pass() {
  const auto has_space = [&] {
    return write_back_.compute_contiguous_share() >= kWorkingShare && allocator_.has_free_run(kWindowBlocks);
  };
  IndexCursor cursor;
  while (const auto window = co_await find_window(cursor, std::bind_front(&Defragmenter::is_fragmented, this))) {
    if (!co_await compact_free_space(has_space)) co_return;
    FEDPOOL_COVER("store.window_defragmented");
    co_await move_window(*window, /*is_contiguous=*/true);
  }
  co_await compact_free_space([&] { return write_back_.compute_contiguous_share() >= kFinalShare; });
}

Defragmenter::Window Defragmenter::take_window(ObjectRange leaf, IndexCursor& cursor) {
  Window window{leaf.object_id};
  const ObjectRange range = extend_to_window_end(leaf);
  uint64_t end = range.blocks.end;
  ++scanned_extent_count_;
  index_.visit_extents(range, [&](const StoredExtent& extent) {
    ++scanned_extent_count_;
    end = std::min(end, round_up(extent.blocks.begin + 1, kWindowBlocks));
    if (extent.blocks.begin >= end) return false;
    if (extent.blocks.size() < kWindowBlocks) {
      if (extent.has_data()) window.extents.push_back(extent.clip_to({0, end}));
      return true;
    }
    // A long extent is never moved.
    end = extent.blocks.end;
    return false;
  });
  cursor = {window.object_id, end};
  return window;
}

Task<std::optional<Defragmenter::Window>> Defragmenter::find_window(IndexCursor& cursor,
                                                                    std::function<bool(Window&)> is_selected) {
  while (true) {
    while (!may_run()) {
      allocator_.withhold_zone({});
      write_back_.set_defragmenting(false);
      co_await sleep_for(scheduler_, kPollInterval);
    }
    write_back_.set_defragmenting(is_pass_running_);
    while (scanned_extent_count_ < kExtentsPerPause) {
      const std::optional<ObjectRange> leaf = index_.find_next_leaf(cursor);
      if (!leaf) co_return std::nullopt;
      if (index_.is_loaded(extend_to_window_end(*leaf))) {
        if (Window window = take_window(*leaf, cursor); is_selected(window)) co_return window;
        continue;
      }
      const BackgroundPermit permit = co_await pacing_.acquire_permit(kIoUnitBytes, BackgroundPriority::kOptional);
      if (!(co_await loader_.load_range(extend_to_window_end(*leaf))).ok()) break;
    }
    scanned_extent_count_ = 0;
    co_await sleep_for(scheduler_, kScanPause);
  }
}

bool Defragmenter::is_fragmented(const Window& window) const {
  uint64_t block_count = 0;
  uint64_t discontinuity_count = 0;
  std::optional<std::pair<uint64_t, BlockAddress>> previous;
  for (const StoredExtent& extent : window.extents) {
    for (uint64_t block_index = extent.blocks.begin; block_index < extent.blocks.end; ++block_index, ++block_count) {
      const BlockAddress address = write_back_.get_cache()
                                       .find_home(window.object_id, block_index)
                                       .value_or(extent.address + block_index - extent.blocks.begin);
      if (previous && previous->first + 1 == block_index && previous->second + 1 != address) ++discontinuity_count;
      previous = {block_index, address};
    }
  }
  return discontinuity_count > 1 && discontinuity_count * kMinRunBlocks > block_count;
}

Task<bool> Defragmenter::compact_free_space(std::function<bool()> is_sufficient) {
  for (uint64_t searched_blocks = 0; !is_sufficient();) {
    if (searched_blocks >= allocator_.get_block_count()) co_return false;
    const BlockRun zone = allocator_.take_next_zone();
    searched_blocks += zone.block_count;
    if (allocator_.is_fragmented(zone)) co_await evacuate_zone(zone);
    co_await sleep_for(scheduler_, kScanPause);
  }
  co_return true;
}

Task<> Defragmenter::evacuate_zone(BlockRun zone) {
  FEDPOOL_COVER("store.zone_evacuated");
  allocator_.withhold_zone(zone);
  const auto select_extents = [&](Window& window) {
    // Otherwise a pass would undo its own work.
    if (!is_fragmented(window)) return false;
    const auto filter = [&](const StoredExtent& extent) {
      return !zone.contains(extent.get_run()) ||
             write_back_.get_cache().find_home(window.object_id, extent.blocks.begin).has_value();
    };
    window.extents.erase(std::ranges::remove_if(window.extents, filter).begin(), window.extents.end());
    return !window.extents.empty();
  };
  IndexCursor cursor;
  while (const std::optional<Window> window = co_await find_window(cursor, select_extents)) {
    co_await move_window(*window, /*is_contiguous=*/false);
  }
  // Lets the last moves be committed and confirmed, which frees their blocks.
  co_await sleep_for(scheduler_, kPollInterval);
  allocator_.withhold_zone({});
}

Task<std::vector<WriteBackCache::Block>> Defragmenter::read_window(const Window& window) {
  std::vector<WriteBackCache::Block> blocks;
  for (const StoredExtent& stored : window.extents) {
    for (uint64_t begin = stored.blocks.begin; begin < stored.blocks.end; begin += WriteBackCache::kMaxWriteBlocks) {
      const BlockRange piece = stored.blocks.intersect({begin, begin + WriteBackCache::kMaxWriteBlocks});
      const BackgroundPermit permit =
          co_await pacing_.acquire_permit(to_byte_count(piece.size()), BackgroundPriority::kOptional);
      const Result<BlockData> result =
          co_await reader_.read_blocks(window.object_id, piece, BlockReader::ChecksumType::kStored);
      if (!result.ok()) continue;
      for (const Extent& extent : result->extents) {
        for (uint64_t index = extent.blocks.begin; index < extent.blocks.end && !extent.is_zero; ++index) {
          blocks.push_back({window.object_id, index, extent.version, result->checksums[index - begin],
                            slice_blocks(result->data, index - begin, 1)});
        }
      }
    }
  }
  co_return blocks;
}

Task<> Defragmenter::move_window(const Window& window, bool is_contiguous) {
  while (!write_back_.can_move_blocks()) co_await sleep_for(scheduler_, kScanPause);
  const std::vector<WriteBackCache::Block> blocks = co_await read_window(window);
  for (std::span remainder(blocks); !remainder.empty();) {
    const std::optional<BlockRun> run =
        allocator_.allocate_shortest_run(is_contiguous ? remainder.size() : 1, remainder.size());
    if (!run) break;
    write_back_.move_blocks(remainder.first(run->block_count), run->address);
    remainder = remainder.subspan(run->block_count);
  }
}

}  // namespace fedpool::store

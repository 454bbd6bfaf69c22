#include "store/journal/tail_areas.h"

#include "base/check.h"
#include "store/block_store.h"
#include "store/format/journal_page.h"

namespace fedpool::store {
namespace {

// Areas of each length are kept, so that small writes use short runs and leave the long runs to large writes.
struct AreaClass {
  uint64_t min_blocks;
  size_t area_count;
};
constexpr std::array<AreaClass, 4> kAreaClasses{{{17, 8}, {5, 16}, {3, 14}, {2, 20}}};
constexpr size_t kMaxLongestAreas = 44;
constexpr size_t kSingleBlockAreas = 24;
constexpr uint64_t kSingleBlockRenewals = 16;
// Bounds what recovery must scan. Holds three writes of 64 KiB.
constexpr uint64_t kMaxAreaBlocks = 49;
constexpr uint64_t kMinSeparateBlocks = 5;

// Returns kAreaClasses.size() for a run that is too short for an inline tail.
size_t get_area_class(BlockRun run) {
  const auto is_long_enough = [&](const AreaClass& area_class) { return run.block_count >= area_class.min_blocks; };
  return std::ranges::find_if(kAreaClasses, is_long_enough) - kAreaClasses.begin();
}

}  // namespace

TailAreas::TailAreas(const Geometry& geometry, FreeSpaceMap& free_space)
    : free_space_(free_space),
      max_area_blocks_(std::clamp(geometry.data.block_count / 1024, kAreaClasses[0].min_blocks, kMaxAreaBlocks)) {}

template <typename Predicate>
void TailAreas::release_areas(Predicate should_release) {
  std::erase_if(areas_, [&](const Area& area) {
    if (!should_release(area) || area.is_pinned) return false;
    free_space_.mark_free(area.run);
    block_count_ -= area.run.block_count;
    return true;
  });
}

void TailAreas::shrink_areas(uint64_t free_block_count) {
  const auto is_short = [&] { return free_space_.get_free_block_count() < free_block_count; };
  if (is_short()) release_areas([&](const Area& /*area*/) { return is_short(); });
}

std::optional<BlockRun> TailAreas::allocate_run(uint64_t block_count) {
  Area* best = nullptr;
  for (Area& area : areas_) {
    if (area.is_pinned || area.is_separate || area.announced_blocks <= block_count) continue;
    if (best == nullptr || area.run.block_count < best->run.block_count) best = &area;
  }
  if (best == nullptr) return std::nullopt;
  best->is_pinned = true;
  return take_prefix(*best, block_count);
}

std::optional<BlockAddress> TailAreas::allocate_single_block() {
  single_block_renewal_count_ = kSingleBlockRenewals;
  const auto area =
      std::ranges::find_if(areas_, [](const Area& area) { return area.is_for_packed_block && !area.is_pinned; });
  if (area == areas_.end()) return std::nullopt;
  const BlockAddress address = take_prefix(*area, 1).address;
  areas_.erase(area);
  return address;
}

BlockRun TailAreas::take_prefix(Area& area, uint64_t max_blocks) {
  const BlockRun prefix = area.run.remove_prefix(max_blocks);
  area.announced_blocks -= std::min(area.announced_blocks, prefix.block_count);
  block_count_ -= prefix.block_count;
  return prefix;
}

TailAreas::Area& TailAreas::add_area(BlockRun free_run) {
  block_count_ += free_run.block_count;
  return areas_.emplace_back(free_space_.take_prefix(free_run, free_run.block_count));
}

// The longest runs would spread new data over all groups, and divide the free space for good.
BlockRun TailAreas::find_separate_run() {
  for (const uint64_t min_blocks : {FreeSpaceMap::kGroupBlocks / 2, kMinSeparateBlocks}) {
    if (const std::optional<BlockRun> run = free_space_.find_first_run(min_blocks)) return *run;
  }
  return free_space_.find_longest_run();
}

BlockRun TailAreas::allocate_separate_run(uint64_t max_blocks) {
  has_used_separate_areas_ = true;
  auto area = std::ranges::find_if(areas_, [](const Area& area) { return area.is_separate && !area.is_pinned; });
  if (area == areas_.end()) {
    // The other writes of the commit need kMaxTransferBlocks at most.
    if (free_space_.get_free_block_count() < FreeSpaceMap::kGroupBlocks + kMaxTransferBlocks ||
        areas_.size() == kMaxTailAreas) {
      return free_space_.take_prefix(find_separate_run(), max_blocks);
    }
    add_area(find_separate_run()).is_separate = true;
    area = std::prev(areas_.end());
  }
  const BlockRun run = take_prefix(*area, max_blocks);
  if (area->run.block_count == 0) areas_.erase(area);
  return run;
}

bool TailAreas::try_pin_tail(BlockAddress tail_address) {
  const auto area = std::ranges::find(areas_, tail_address, [](const Area& area) { return area.run.address; });
  return area != areas_.end() && area->announced_blocks > 0 && !std::exchange(area->is_pinned, true);
}

void TailAreas::unpin_tail(BlockAddress tail_address) {
  const auto area = std::ranges::find(areas_, tail_address, [](const Area& area) { return area.run.address; });
  FEDPOOL_CHECK(area != areas_.end() && area->is_pinned, "tail_address={} is not pinned", tail_address);
  area->is_pinned = false;
}

uint64_t TailAreas::get_max_run_blocks() const {
  uint64_t block_count = 0;
  for (const Area& area : areas_) {
    if (!area.is_pinned && !area.is_separate) block_count = std::max(block_count, area.announced_blocks - 1);
  }
  return block_count;
}

void TailAreas::add_single_block_areas() {
  for (size_t count = std::ranges::count_if(areas_, &Area::is_for_packed_block);
       count < kSingleBlockAreas && areas_.size() < kMaxTailAreas; ++count) {
    const std::optional<BlockRun> run = free_space_.find_first_run(1);
    if (!run) break;
    add_area({run->address, 1}).is_for_packed_block = true;
  }
}

void TailAreas::add_longest_areas() {
  // As many as the first class may announce.
  int64_t missing_blocks = kAreaClasses[0].area_count * max_area_blocks_;
  while (missing_blocks > 0 && areas_.size() < kMaxLongestAreas && free_space_.find_shortest_run(2)) {
    missing_blocks -= std::min(add_area(free_space_.find_longest_run()).run.block_count, max_area_blocks_);
  }
}

void TailAreas::renew_areas(bool uses_longest_runs) {
  if (single_block_renewal_count_ > 0) --single_block_renewal_count_;
  std::array<size_t, kAreaClasses.size()> counts{};
  release_areas([&](const Area& area) {
    if (area.is_separate) return !has_used_separate_areas_;
    if (area.is_for_packed_block) return single_block_renewal_count_ == 0;
    const size_t index = get_area_class(area.run);
    return uses_longest_runs || index == kAreaClasses.size() || ++counts[index] > kAreaClasses[index].area_count;
  });
  if (uses_longest_runs) add_longest_areas();
  for (size_t index = 0; index < kAreaClasses.size() && !uses_longest_runs; ++index) {
    for (; counts[index] < kAreaClasses[index].area_count && areas_.size() < kMaxTailAreas; ++counts[index]) {
      const std::optional<BlockRun> run = free_space_.find_shortest_run(kAreaClasses[index].min_blocks);
      if (!run || get_area_class(*run) != index) break;
      add_area(*run);
    }
  }
  if (single_block_renewal_count_ > 0) add_single_block_areas();
  has_used_separate_areas_ = false;
  for (Area& area : areas_) area.announced_blocks = std::min(area.run.block_count, max_area_blocks_);
}

std::vector<BlockRun> TailAreas::list_areas() const {
  std::vector<BlockRun> runs(areas_.size());
  std::ranges::transform(areas_, runs.begin(),
                         [](const Area& area) { return BlockRun{area.run.address, area.announced_blocks}; });
  return runs;
}

}  // namespace fedpool::store

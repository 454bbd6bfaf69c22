#include "store/journal/tail_areas.h"

#include "base/check.h"
#include "store/format/journal_page.h"

namespace fedpool::store {
namespace {

// Strays have areas of each length, so that small writes use short runs and leave the long runs to large writes.
struct AreaClass {
  uint64_t min_blocks;
  size_t area_count;
};
constexpr std::array<AreaClass, 4> kStrayClasses{{{17, 8}, {5, 13}, {3, 12}, {2, 18}}};
// For each of the other uses.
constexpr size_t kMinCellAreas = 8;
constexpr size_t kMaxCellAreas = 16;
constexpr int kRenewalCredit = 4;
// Bounds what recovery must scan. Holds three writes of 64 KiB.
constexpr uint64_t kMaxAreaBlocks = 49;

// Returns kStrayClasses.size() for a run that is too short for an inline tail.
size_t get_stray_class(BlockRun run) {
  const auto is_long_enough = [&](const AreaClass& area_class) { return run.block_count >= area_class.min_blocks; };
  return std::ranges::find_if(kStrayClasses, is_long_enough) - kStrayClasses.begin();
}

uint64_t get_min_area_blocks(BlockUse use) {
  if (use == BlockUse::kStray) return kStrayClasses.back().min_blocks;
  return (use == BlockUse::kCell ? kCellBlocks : kIoUnitBytes / kBlockBytes) + 1;
}

}  // namespace

TailAreas::TailAreas(const Geometry& geometry, FreeSpaceMap& free_space)
    : free_space_(free_space),
      max_area_blocks_(std::clamp(geometry.data.block_count / 512, kCellBlocks + 1, kMaxAreaBlocks)) {}

void TailAreas::release_areas(absl::FunctionRef<bool(const Area&)> should_release) {
  std::erase_if(areas_, [&](const Area& area) {
    if (area.is_pinned || !should_release(area)) return false;
    free_space_.mark_free(area.run);
    block_counts_[static_cast<size_t>(area.use)] -= area.run.block_count;
    return true;
  });
}

void TailAreas::shrink_areas(absl::FunctionRef<bool()> is_sufficient) {
  if (!is_sufficient()) release_areas([&](const Area& /*area*/) { return !is_sufficient(); });
}

std::optional<BlockRun> TailAreas::allocate_run(BlockUse use, uint64_t block_count) {
  renewal_credits_[static_cast<size_t>(use)] = kRenewalCredit;
  Area* best = nullptr;
  for (Area& area : areas_) {
    if (area.is_pinned || area.use != use || area.announced_blocks <= block_count) continue;
    if (best == nullptr || area.run.block_count < best->run.block_count) best = &area;
  }
  if (best == nullptr) return std::nullopt;
  best->is_pinned = true;
  return take_prefix(*best, block_count);
}

std::optional<BlockRun> TailAreas::allocate_prefix(BlockUse use, uint64_t max_blocks) {
  // The areas that are least useful for a tail go first.
  const auto get_rank = [&](const Area& area) {
    return std::tuple(area.is_pinned || area.use != use, area.run.block_count < max_blocks, area.announced_blocks);
  };
  const auto area = std::ranges::min_element(areas_, {}, get_rank);
  if (area == areas_.end() || std::get<0>(get_rank(*area))) return std::nullopt;
  const BlockRun run = take_prefix(*area, max_blocks);
  if (area->run.block_count == 0) areas_.erase(area);
  return run;
}

BlockRun TailAreas::take_prefix(Area& area, uint64_t max_blocks) {
  const BlockRun prefix = area.run.remove_prefix(max_blocks);
  area.announced_blocks -= std::min(area.announced_blocks, prefix.block_count);
  block_counts_[static_cast<size_t>(area.use)] -= prefix.block_count;
  return prefix;
}

uint64_t TailAreas::count_unpinned_blocks(BlockUse use) const {
  uint64_t block_count = 0;
  for (const Area& area : areas_) block_count += !area.is_pinned && area.use == use ? area.run.block_count : 0;
  return block_count;
}

void TailAreas::unpin_tail(BlockAddress tail_address) {
  const auto area = std::ranges::find(areas_, tail_address, [](const Area& area) { return area.run.address; });
  FEDPOOL_CHECK(area != areas_.end() && area->is_pinned, "tail_address={} is not pinned", tail_address);
  area->is_pinned = false;
}

uint64_t TailAreas::get_max_run_blocks(BlockUse use) const {
  uint64_t block_count = 0;
  for (const Area& area : areas_) {
    if (!area.is_pinned && area.use == use && area.announced_blocks > 0)
      block_count = std::max(block_count, area.announced_blocks - 1);
  }
  return use == BlockUse::kCell ? block_count / kCellBlocks * kCellBlocks : block_count;
}

void TailAreas::add_area(BlockRun free_run, BlockUse use) {
  block_counts_[static_cast<size_t>(use)] += free_run.block_count;
  areas_.push_back({free_space_.take_prefix(free_run, free_run.block_count), use});
}

void TailAreas::add_cell_areas(BlockUse use) {
  for (size_t count = std::ranges::count(areas_, use, &Area::use);
       count < kMaxCellAreas && areas_.size() < kMaxTailAreas; ++count) {
    if (count >= kMinCellAreas && get_block_count(use) >= kMinCellAreas * max_area_blocks_) break;
    std::optional<BlockRun> run = free_space_.find_shortest_run(SpaceKind::kCells, max_area_blocks_);
    if (!run) run = free_space_.find_longest_run(SpaceKind::kCells);
    if (!run || run->block_count < get_min_area_blocks(use)) break;
    // Where free cells are few, short areas leave some to the other uses.
    const uint64_t share_blocks =
        round_up(free_space_.get_cell_block_count() / kMaxCellAreas + max_area_blocks_, kCellBlocks);
    add_area(run->remove_prefix(share_blocks), use);
  }
}

void TailAreas::add_short_cell_areas() {
  const auto is_long = [](const Area& area) {
    return area.use == BlockUse::kStray && area.run.block_count >= kCellBlocks / 2;
  };
  while (std::cmp_less(std::ranges::count_if(areas_, is_long), kMinCellAreas / 2) && areas_.size() < kMaxTailAreas) {
    std::optional<BlockRun> run = free_space_.find_shortest_run(SpaceKind::kCells, kCellBlocks);
    if (!run) break;
    add_area(run->remove_prefix(2 * kCellBlocks), BlockUse::kStray);
  }
}

void TailAreas::add_stray_areas(bool may_take_cells) {
  std::array<size_t, kStrayClasses.size()> counts{};
  const size_t available_count =
      kMaxTailAreas - areas_.size() + std::ranges::count(areas_, BlockUse::kStray, &Area::use);
  const auto get_limit = [&](size_t index) {
    return kStrayClasses[index].area_count * available_count / kMaxTailAreas;
  };
  release_areas([&](const Area& area) {
    return area.use == BlockUse::kStray && ++counts[get_stray_class(area.run)] > get_limit(get_stray_class(area.run));
  });
  for (size_t index = 0; index < kStrayClasses.size(); ++index) {
    for (; counts[index] < get_limit(index) && areas_.size() < kMaxTailAreas; ++counts[index]) {
      const uint64_t min_blocks = kStrayClasses[index].min_blocks;
      std::optional<BlockRun> run = free_space_.find_shortest_run(SpaceKind::kHoles, min_blocks);
      if (!run && may_take_cells) run = free_space_.find_shortest_run(SpaceKind::kCells, min_blocks);
      if (!run || get_stray_class(*run) != index) break;
      add_area(*run, BlockUse::kStray);
    }
  }
}

void TailAreas::renew_areas(StraySource stray_source) {
  release_areas(
      [&](const Area& area) { return !is_recent(area.use) || area.run.block_count < get_min_area_blocks(area.use); });
  for (const BlockUse use : {BlockUse::kLog, BlockUse::kCell}) {
    if (is_recent(use)) add_cell_areas(use);
  }
  if (is_recent(BlockUse::kStray)) {
    stray_source == StraySource::kCells ? add_short_cell_areas() : add_stray_areas(stray_source == StraySource::kAny);
  }
  for (int& credit : renewal_credits_) credit = std::max(credit - 1, 0);
  for (Area& area : areas_) area.announced_blocks = std::min(area.run.block_count, max_area_blocks_);
}

std::vector<BlockRun> TailAreas::list_areas() const {
  std::vector<BlockRun> runs(areas_.size());
  std::ranges::transform(areas_, runs.begin(),
                         [](const Area& area) { return BlockRun{area.run.address, area.announced_blocks}; });
  return runs;
}

}  // namespace fedpool::store

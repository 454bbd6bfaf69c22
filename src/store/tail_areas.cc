#include "store/tail_areas.h"

#include "base/check.h"
#include "store/journal_page.h"

namespace fedpool::store {
namespace {

// Areas of each length are kept, so that small writes use short runs and leave the long runs to large writes.
struct AreaClass {
  uint32_t min_blocks;
  size_t area_count;
};
constexpr std::array<AreaClass, 4> kAreaClasses{{{17, 8}, {5, 16}, {3, 14}, {2, 20}}};
// Bounds what recovery must scan. Holds three writes of 64 KiB.
constexpr uint32_t kMaxAreaBlocks = 49;

// Returns kAreaClasses.size() for a run that is too short for an area.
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
    if (!should_release(area.run) || area.is_pinned) return false;
    free_space_.mark_free(area.run);
    return true;
  });
}

void TailAreas::shrink_areas(uint64_t free_block_count) {
  const auto is_short = [&] { return free_space_.get_free_block_count() < free_block_count; };
  if (is_short()) release_areas([&](BlockRun /*run*/) { return is_short(); });
}

std::optional<BlockRun> TailAreas::allocate_run(uint32_t block_count) {
  Area* best = nullptr;
  for (Area& area : areas_) {
    if (area.is_pinned || area.announced_blocks <= block_count) continue;
    if (best == nullptr || area.run.block_count < best->run.block_count) best = &area;
  }
  if (best == nullptr) return std::nullopt;
  best->is_pinned = true;
  best->announced_blocks -= block_count;
  return best->run.remove_prefix(block_count);
}

void TailAreas::unpin_tail(BlockAddress tail_address) {
  const auto area = std::ranges::find(areas_, tail_address, [](const Area& area) { return area.run.address; });
  FEDPOOL_CHECK(area != areas_.end() && area->is_pinned, "tail_address={} is not pinned", tail_address);
  area->is_pinned = false;
}

uint32_t TailAreas::get_max_run_blocks() const {
  uint32_t block_count = 0;
  for (const Area& area : areas_) {
    if (!area.is_pinned) block_count = std::max(block_count, area.announced_blocks - 1);
  }
  return block_count;
}

void TailAreas::renew_areas() {
  std::array<size_t, kAreaClasses.size()> counts{};
  release_areas([&](BlockRun run) {
    const size_t index = get_area_class(run);
    return index == kAreaClasses.size() || ++counts[index] > kAreaClasses[index].area_count;
  });
  for (size_t index = 0; index < kAreaClasses.size(); ++index) {
    for (; counts[index] < kAreaClasses[index].area_count && areas_.size() < kMaxTailAreas; ++counts[index]) {
      const std::optional<BlockRun> run = free_space_.find_shortest_run(kAreaClasses[index].min_blocks);
      if (!run || get_area_class(*run) != index) break;
      areas_.push_back({free_space_.take_prefix(*run, run->block_count)});
    }
  }
  for (Area& area : areas_) area.announced_blocks = std::min(area.run.block_count, max_area_blocks_);
}

uint64_t TailAreas::count_blocks() const {
  uint64_t block_count = 0;
  for (const Area& area : areas_) block_count += area.run.block_count;
  return block_count;
}

std::vector<BlockRun> TailAreas::list_areas() const {
  std::vector<BlockRun> runs(areas_.size());
  std::ranges::transform(areas_, runs.begin(),
                         [](const Area& area) { return BlockRun{area.run.address, area.announced_blocks}; });
  return runs;
}

}  // namespace fedpool::store

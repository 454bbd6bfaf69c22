#include "store/block_allocator.h"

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

BlockAllocator::BlockAllocator(const Geometry& geometry, FreeSpaceMap free_space)
    : free_space_(std::move(free_space)),
      max_area_blocks_(std::clamp(geometry.data.block_count / 1024, kAreaClasses[0].min_blocks, kMaxAreaBlocks)) {}

template <typename Predicate>
void BlockAllocator::release_areas(Predicate should_release) {
  std::erase_if(areas_, [&](const TailArea& area) {
    if (!should_release(area.run) || area.is_pinned) return false;
    free_space_.mark_free(area.run);
    return true;
  });
}

bool BlockAllocator::prepare_blocks(uint64_t block_count) {
  const auto is_short = [&] { return free_space_.get_free_block_count() < block_count; };
  if (is_short()) release_areas([&](BlockRun /*run*/) { return is_short(); });
  return !is_short();
}

std::optional<BlockRun> BlockAllocator::allocate_with_tail(uint32_t block_count) {
  TailArea* best = nullptr;
  for (TailArea& area : areas_) {
    if (area.is_pinned || area.run.block_count <= block_count) continue;
    if (best == nullptr || area.run.block_count < best->run.block_count) best = &area;
  }
  if (best == nullptr) return std::nullopt;
  const BlockRun run{best->run.address, block_count};
  *best = {{run.address + block_count, best->run.block_count - block_count}, true};
  return run;
}

void BlockAllocator::unpin_tail(BlockAddress tail_address) {
  const auto area = std::ranges::find(areas_, tail_address, [](const TailArea& area) { return area.run.address; });
  FEDPOOL_CHECK(area != areas_.end() && area->is_pinned, "tail_address={} is not pinned", tail_address);
  area->is_pinned = false;
}

BlockRun BlockAllocator::take_prefix(BlockRun run, uint32_t max_blocks) {
  run.block_count = std::min(run.block_count, max_blocks);
  FEDPOOL_CHECK(free_space_.mark_used(run), "address={} block_count={} is in use", run.address, run.block_count);
  return run;
}

std::optional<BlockRun> BlockAllocator::allocate_run(uint32_t block_count) {
  const std::optional<BlockRun> run = free_space_.find_shortest_run(block_count);
  if (!run) return std::nullopt;
  return take_prefix(*run, block_count);
}

RunList BlockAllocator::allocate_runs(uint32_t block_count) {
  RunList runs;
  while (block_count > 0) {
    const std::optional<BlockRun> whole = allocate_run(block_count);
    runs.push_back(whole ? *whole : take_prefix(free_space_.find_longest_run(), block_count));
    block_count -= runs.back().block_count;
  }
  return runs;
}

void BlockAllocator::renew_tail_areas() {
  std::array<size_t, kAreaClasses.size()> counts{};
  release_areas([&](BlockRun run) {
    const size_t index = get_area_class(run);
    return index == kAreaClasses.size() || ++counts[index] > kAreaClasses[index].area_count;
  });
  for (size_t index = 0; index < kAreaClasses.size(); ++index) {
    for (; counts[index] < kAreaClasses[index].area_count && areas_.size() < kMaxTailAreas; ++counts[index]) {
      const std::optional<BlockRun> run = free_space_.find_shortest_run(kAreaClasses[index].min_blocks);
      if (!run || get_area_class(*run) != index) break;
      areas_.push_back({take_prefix(*run, max_area_blocks_)});
    }
  }
}

std::vector<BlockRun> BlockAllocator::list_tail_areas() const {
  std::vector<BlockRun> runs(areas_.size());
  std::ranges::transform(areas_, runs.begin(), &TailArea::run);
  return runs;
}

}  // namespace fedpool::store

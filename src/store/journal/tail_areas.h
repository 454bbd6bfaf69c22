#pragma once

#include <optional>
#include <vector>

#include "store/allocator/free_space_map.h"

namespace fedpool::store {

// What the blocks of a write are allocated for.
enum class BlockUse : uint8_t {
  kLog,    // They stay until their write-back. The log consists of whole cells, which thus become free again.
  kStray,  // They stay for good, apart from the rest of their cell, and preferably fill holes.
  kCell,   // They replace whole cells.
};
inline constexpr size_t kBlockUseCount = 3;

// Free runs that are held back from a FreeSpaceMap and announced in a tail slot, so that recovery scans them.
//
// A commit writes its data and then the journal tail at the start of an area, in one request. The next completed commit
// supersedes that tail, and the data of a later commit overwrites it, so inline tails consume no space. Each area
// serves one BlockUse, and only the recent uses have areas.
class TailAreas {
 public:
  enum class StraySource : uint8_t { kHoles, kCells, kAny };

  TailAreas(const Geometry& geometry, FreeSpaceMap& free_space);

  // Allocates `block_count` blocks, and pins the block after them for the tail.
  std::optional<BlockRun> allocate_run(BlockUse use, uint64_t block_count);
  // Allocates up to `max_blocks` without a tail.
  std::optional<BlockRun> allocate_prefix(BlockUse use, uint64_t max_blocks);
  void unpin_tail(BlockAddress tail_address);
  // Returns the largest `block_count` for which allocate_run() succeeds, or 0.
  [[nodiscard]] uint64_t get_max_run_blocks(BlockUse use) const;

  // Replaces the exhausted areas. The current commit must then announce list_areas().
  void renew_areas(StraySource stray_source);
  // Gives up areas until `is_sufficient`, if possible.
  void shrink_areas(absl::FunctionRef<bool()> is_sufficient);
  [[nodiscard]] std::vector<BlockRun> list_areas() const;
  [[nodiscard]] uint64_t count_unpinned_blocks(BlockUse use) const;
  [[nodiscard]] uint64_t get_block_count(BlockUse use) const { return block_counts_[static_cast<size_t>(use)]; }

 private:
  struct Area {
    BlockRun run;
    BlockUse use;
    bool is_pinned = false;  // The first block holds a tail that recovery may need.
    // Only this prefix is announced. Holding the whole run avoids an isolated free block after each prefix.
    uint64_t announced_blocks = 0;
  };

  [[nodiscard]] bool is_recent(BlockUse use) const { return renewal_credits_[static_cast<size_t>(use)] > 0; }
  void add_area(BlockRun free_run, BlockUse use);
  BlockRun take_prefix(Area& area, uint64_t max_blocks);
  void add_cell_areas(BlockUse use);
  void add_short_cell_areas();
  void add_stray_areas(bool may_take_cells);
  void release_areas(absl::FunctionRef<bool(const Area&)> should_release);

  FreeSpaceMap& free_space_;
  uint64_t max_area_blocks_;
  std::vector<Area> areas_;
  // Both by BlockUse. The second tells for how many more renewals it keeps its areas.
  std::array<uint64_t, kBlockUseCount> block_counts_{};
  std::array<int, kBlockUseCount> renewal_credits_{};
};

}  // namespace fedpool::store

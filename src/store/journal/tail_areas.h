#pragma once

#include <optional>
#include <vector>

#include "store/allocator/free_space_map.h"

namespace fedpool::store {

// Free runs that are held back from a FreeSpaceMap and announced in a tail slot, so that recovery scans them.
//
// A commit writes its data and then the journal tail at the start of an area, in one request. The next completed commit
// supersedes that tail, and the data of a later commit overwrites it, so inline tails consume no space.
class TailAreas {
 public:
  TailAreas(const Geometry& geometry, FreeSpaceMap& free_space);

  // Allocates `block_count` blocks, and pins the block after them for the tail.
  std::optional<BlockRun> allocate_run(uint64_t block_count);
  // Allocates up to `max_blocks` in an area that allocate_run() does not use. A block must be free in the map.
  BlockRun allocate_separate_run(uint64_t max_blocks);
  // Allocates an area of one block, for a packed block. The next renewals keep such areas even if this fails.
  std::optional<BlockAddress> allocate_single_block();
  // Returns false unless `tail_address` is the announced first block of an area.
  bool try_pin_tail(BlockAddress tail_address);
  void unpin_tail(BlockAddress tail_address);
  // Returns the largest `block_count` for which allocate_run() succeeds, or 0.
  [[nodiscard]] uint64_t get_max_run_blocks() const;

  // Replaces the exhausted areas. The current commit must then announce list_areas(). `uses_longest_runs` keeps blocks
  // of the same age together, so that temporary ones leave long free runs behind.
  void renew_areas(bool uses_longest_runs);
  // Gives up areas until the free space map has `free_block_count` blocks, if possible.
  void shrink_areas(uint64_t free_block_count);
  [[nodiscard]] std::vector<BlockRun> list_areas() const;
  [[nodiscard]] size_t get_area_count() const { return areas_.size(); }
  [[nodiscard]] uint64_t get_block_count() const { return block_count_; }

 private:
  struct Area {
    BlockRun run;
    bool is_pinned = false;  // The first block holds a tail that recovery may need.
    // Only this prefix is announced. Holding the whole run avoids an isolated free block after each prefix.
    uint64_t announced_blocks = 0;
    bool is_separate = false;
    bool is_for_packed_block = false;
  };

  BlockRun find_separate_run();
  BlockRun take_prefix(Area& area, uint64_t max_blocks);
  Area& add_area(BlockRun free_run);
  void add_single_block_areas();
  void add_longest_areas();
  template <typename Predicate>
  void release_areas(Predicate should_release);

  FreeSpaceMap& free_space_;
  uint64_t max_area_blocks_;
  std::vector<Area> areas_;
  uint64_t block_count_ = 0;
  uint64_t single_block_renewal_count_ = 0;  // How many more renewals keep areas of one block.
  bool has_used_separate_areas_ = false;     // Since the last renewal.
};

}  // namespace fedpool::store

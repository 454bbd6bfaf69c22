#pragma once

#include <optional>
#include <vector>

#include "store/free_space_map.h"

namespace fedpool::store {

// Places the data of commits. Performs no I/O.
//
// It holds some free runs back as tail areas. A commit that fits in one writes its data and the journal tail there in
// a single request. The next completed commit supersedes that tail, and the data of a later commit overwrites it, so
// inline tails consume no space.
class BlockAllocator {
 public:
  BlockAllocator(const Geometry& geometry, FreeSpaceMap free_space);

  // Returns whether `block_count` blocks can be allocated. Gives up tail areas if necessary.
  bool prepare_blocks(uint64_t block_count);

  // Allocates `block_count` blocks in a tail area, and pins the block after them for the tail.
  std::optional<BlockRun> allocate_with_tail(uint32_t block_count);
  void unpin_tail(BlockAddress tail_address);
  std::optional<BlockRun> allocate_run(uint32_t block_count);
  // Allocates as few runs as it can. Requires a successful prepare_blocks().
  RunList allocate_runs(uint32_t block_count);
  void free_run(BlockRun run) { free_space_.mark_free(run); }

  // Replaces the exhausted tail areas. The current commit must then announce list_tail_areas().
  void renew_tail_areas();
  [[nodiscard]] std::vector<BlockRun> list_tail_areas() const;

 private:
  struct TailArea {
    BlockRun run;
    bool is_pinned = false;  // The first block holds a tail that recovery may need.
  };

  BlockRun take_prefix(BlockRun run, uint32_t max_blocks);
  template <typename Predicate>
  void release_areas(Predicate should_release);

  FreeSpaceMap free_space_;
  uint32_t max_area_blocks_;
  std::vector<TailArea> areas_;
};

}  // namespace fedpool::store

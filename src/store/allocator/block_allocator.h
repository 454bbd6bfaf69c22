#pragma once

#include <span>

#include "store/allocator/write_ages.h"
#include "store/index/block_index.h"
#include "store/journal/tail_areas.h"
#include "store/store.h"

namespace fedpool::store {

// Places the data and the journal tails of commits so that they need few device requests. Performs no I/O.
//
// One request needs adjacent free blocks, and random overwrites leave enough of those only where a third of the blocks
// are free. When they become scarce, rarely overwritten (cold) data fills the free blocks with the lowest addresses,
// however scattered. That concentrates the free space among the frequently overwritten (hot) data.
class BlockAllocator {
 public:
  BlockAllocator(const Geometry& geometry, const BlockBitmap& used_blocks, const StoreOptions& options);

  // Returns whether a commit can have `block_count` blocks.
  bool prepare_blocks(uint64_t block_count);
  // Sets the runs of `writes`, after a successful prepare_blocks() for their total size. Returns the address for an
  // inline tail, or kNoAddress if the commit needs a packed block or a tail slot. If
  // `are_overwrites_temporary`, new data is kept apart from overwrites, so that these leave long free runs behind; the
  // total size must then be kMaxTransferBlocks at most.
  BlockAddress allocate_commit(std::span<WriteRecord* const> writes, bool are_overwrites_temporary);
  // Returns whether a packed block is better than a tail slot for the latest commit.
  [[nodiscard]] bool should_pack_block() const;
  // Exchanges the block at `address`, which allocate_commit() has just allocated, for one that recovery scans.
  bool try_move_to_tail_area(BlockAddress& address);
  // See TailAreas::renew_areas. The current commit must then write a tail slot with list_tail_areas().
  void renew_tail_areas(bool uses_longest_runs);

  void free_run(BlockRun run) { (geometry_.data.contains(run) ? free_space_ : page_space_).mark_free(run); }
  FreeSpaceMap& get_page_space() { return page_space_; }
  FreeSpaceMap& get_data_space() { return free_space_; }
  void free_tail(BlockAddress tail_address) { tail_areas_.unpin_tail(tail_address); }
  [[nodiscard]] std::vector<BlockRun> list_tail_areas() const { return tail_areas_.list_areas(); }
  // Returns the share of the free blocks that follow another free block.
  [[nodiscard]] double compute_adjacent_share() const;
  [[nodiscard]] uint64_t count_adjacent_blocks() const;
  [[nodiscard]] uint64_t get_free_run_count() const { return free_space_.get_run_count(); }

  // For defragmentation; see FreeSpaceMap. A zone is no longer withheld once a commit needs its blocks.
  BlockRun take_next_zone() { return free_space_.take_next_zone(); }
  [[nodiscard]] bool is_fragmented(BlockRun zone) const { return free_space_.is_fragmented(zone); }
  [[nodiscard]] uint64_t get_block_count() const { return geometry_.data.block_count; }
  void withhold_zone(BlockRun zone) { free_space_.withhold_zone(zone); }
  bool has_free_run(uint64_t min_blocks) { return free_space_.find_shortest_run(min_blocks).has_value(); }
  std::optional<BlockRun> allocate_shortest_run(uint64_t min_blocks, uint64_t max_blocks);

 private:
  using AgeList = absl::InlinedVector<uint8_t, kMaxTransferBlocks>;

  // Appends the age of each block that `write` replaces, and returns their mean.
  uint64_t append_previous_ages(const WriteRecord& write, AgeList& ages) const;
  void record_ages(std::span<WriteRecord* const> writes, const AgeList& previous_ages);
  RunList allocate_cold_runs(uint64_t block_count);
  RunList allocate_new_data_runs(uint64_t block_count);
  // Returns the address for an inline tail, or kNoAddress.
  BlockAddress allocate_hot_runs(uint64_t block_count, RunList& runs);
  // Allocates the last blocks of `block_count` in a tail area, if that saves a request.
  std::optional<BlockRun> allocate_inline_run(uint64_t block_count);

  const Geometry& geometry_;
  const StoreOptions& options_;
  FreeSpaceMap free_space_;
  FreeSpaceMap page_space_;
  TailAreas tail_areas_;
  // The hot data of the latest commit found no area. Packing it would mix it with the cold data.
  bool needs_new_areas_ = false;
  // Exists from the time that adjacent free blocks first become scarce.
  std::optional<WriteAges> ages_;
};

}  // namespace fedpool::store

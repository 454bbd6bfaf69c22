#pragma once

#include <array>
#include <deque>
#include <optional>
#include <vector>

#include "store/allocator/index_set.h"
#include "store/index/block_bitmap.h"

namespace fedpool::store {

// The free blocks of the data region, searchable by the length of their run. The region is divided into groups, and a
// run never crosses a group boundary. Memory is proportional to the highest address ever used.
class FreeSpaceMap {
 public:
  static constexpr uint64_t kGroupBlocks = 256;

  // Initially all of `region` is free.
  explicit FreeSpaceMap(BlockRun region) : region_(region), free_block_count_(region.block_count) {}
  FreeSpaceMap(BlockRun region, const BlockBitmap& used_blocks);

  // Returns false if a block of `run` is already used; the map is then invalid.
  [[nodiscard]] bool mark_used(BlockRun run);
  void mark_free(BlockRun run);

  // Returns a maximal free run of at least `min_blocks`, and otherwise about as short as possible.
  std::optional<BlockRun> find_shortest_run(uint64_t min_blocks);
  // Returns a maximal free run that is about as long as possible. A block must be free.
  BlockRun find_longest_run();
  // Returns the maximal free run of at least `min_blocks` with about the lowest address.
  std::optional<BlockRun> find_first_run(uint64_t min_blocks);
  // Returns a maximal free run in a group that has few free blocks.
  std::optional<BlockRun> find_run_in_dense_group();
  // Marks the first `max_blocks` at most of the free `run` as used, and returns them.
  BlockRun take_prefix(BlockRun run, uint64_t max_blocks);
  // Marks `block_count` free blocks as used, and appends them to `runs`.
  void take_fewest_runs(uint64_t block_count, RunList& runs);

  // Excludes the free blocks of `zone`, which consists of whole groups, from searches and counts. Replaces the last
  // zone.
  void withhold_zone(BlockRun zone);
  // Returns the next zone in cyclic order. It has about half as many blocks as there are free runs.
  BlockRun take_next_zone();
  // Whether `zone` has at least the average density of free runs.
  [[nodiscard]] bool is_fragmented(BlockRun zone) const;

  [[nodiscard]] uint64_t get_free_block_count() const { return free_block_count_ - withheld_.block_count; }
  // Returns about how many maximal free runs there are, the withheld ones included.
  [[nodiscard]] uint64_t get_run_count() const { return run_count_; }
  // Returns about how many free blocks directly follow another free block.
  [[nodiscard]] uint64_t get_adjacent_block_count() const {
    return get_free_block_count() - (run_count_ - withheld_.run_count);
  }

 private:
  // A run belongs to the last class whose length it reaches.
  static constexpr std::array<uint16_t, 14> kClassLengths{1, 2, 3, 4, 5, 6, 9, 13, 17, 25, 33, 64, 128, kGroupBlocks};
  // Lists the groups with 1 to kMaxDenseFreeBlocks free blocks.
  static constexpr size_t kDenseClass = kClassLengths.size();
  static constexpr uint64_t kMaxDenseFreeBlocks = 48;
  static constexpr uint64_t kSectionGroups = 256;
  // Bounds the work that a search finds undone.
  static constexpr size_t kMaxDirtyGroups = 64;

  struct Group {
    std::array<uint64_t, kGroupBlocks / 64> free_bits{};
    uint16_t class_mask = 0;  // The classes under which the group is listed.
    bool is_dirty = false;

    // Returns the first maximal free run at or after `offset`, in offsets within the group; empty if there is none.
    [[nodiscard]] BlockRun find_next_run(uint64_t offset) const;
    [[nodiscard]] uint64_t find_next_bit(uint64_t offset, bool is_free) const;
    [[nodiscard]] uint64_t compute_class_mask() const;
  };

  struct Counts {
    uint64_t block_count = 0;
    uint64_t run_count = 0;

    void operator+=(const Counts& other) {
      block_count += other.block_count;
      run_count += other.run_count;
    }
  };

  [[nodiscard]] bool is_withheld(uint64_t group_index) const;
  // Returns the first and the end index of the groups in `zone` that exist so far.
  [[nodiscard]] std::pair<uint64_t, uint64_t> find_groups(BlockRun zone) const;
  [[nodiscard]] Counts count_free_space(BlockRun zone) const;
  void mark_dirty(uint64_t group_index);
  static size_t get_class(uint64_t block_count);
  void flip_bits(uint64_t offset, uint64_t mask);
  // Returns false if a block was already in that state.
  bool set_blocks(BlockRun run, bool is_free);
  // Returns false if the groups already cover the region.
  bool add_group();
  // Returns false if `end_address` is beyond the region.
  bool add_groups(uint64_t end_address);
  void classify_dirty_groups();
  [[nodiscard]] std::optional<BlockRun> find_run_in_class(size_t class_index, uint64_t min_blocks) const;

  BlockRun region_;
  uint64_t free_block_count_;
  uint64_t run_count_ = 0;  // Counts a run once in each bitmap word.
  BlockRun withheld_zone_;
  Counts withheld_;
  uint64_t next_zone_offset_ = 0;
  std::deque<Group> groups_;
  std::vector<Counts> section_counts_;  // For each kSectionGroups groups.
  std::vector<uint32_t> dirty_groups_;
  std::array<IndexSet, kDenseClass + 1> groups_by_class_;
};

}  // namespace fedpool::store

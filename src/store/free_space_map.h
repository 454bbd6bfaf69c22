#pragma once

#include <absl/container/btree_set.h>

#include <array>
#include <deque>
#include <optional>
#include <vector>

#include "store/geometry.h"

namespace fedpool::store {

// The free blocks of the data region, searchable by the length of their run. The region is divided into groups, and a
// run never crosses a group boundary. Memory is proportional to the highest address ever used.
class FreeSpaceMap {
 public:
  static constexpr uint32_t kGroupBlocks = 256;

  // Initially all of `region` is free.
  explicit FreeSpaceMap(BlockRun region) : region_(region), free_block_count_(region.block_count) {}

  // Returns false if a block of `run` is already used; the map is then invalid.
  [[nodiscard]] bool mark_used(BlockRun run);
  void mark_free(BlockRun run);

  // Returns a maximal free run of at least `min_blocks`, and otherwise about as short as possible.
  std::optional<BlockRun> find_shortest_run(uint32_t min_blocks);
  // Returns a maximal free run that is about as long as possible. A block must be free.
  BlockRun find_longest_run();
  // Returns the maximal free run with the lowest address. A block must be free.
  BlockRun find_first_run();
  // Marks the first `max_blocks` at most of the free `run` as used, and returns them.
  BlockRun take_prefix(BlockRun run, uint32_t max_blocks);

  [[nodiscard]] uint64_t get_free_block_count() const { return free_block_count_; }
  // Returns about how many free blocks directly follow another free block.
  [[nodiscard]] uint64_t get_adjacent_block_count() const { return free_block_count_ - run_count_; }

 private:
  // A run belongs to the last class whose length it reaches.
  static constexpr std::array<uint16_t, 14> kClassLengths{1, 2, 3, 4, 5, 6, 9, 13, 17, 25, 33, 64, 128, kGroupBlocks};

  struct Group {
    std::array<uint64_t, kGroupBlocks / 64> free_bits{};
    uint16_t class_mask = 0;  // The classes under which the group is listed.
    bool is_dirty = false;

    // Returns the first maximal free run at or after `offset`, in offsets within the group; empty if there is none.
    [[nodiscard]] BlockRun find_next_run(uint32_t offset) const;
    [[nodiscard]] uint32_t find_next_bit(uint32_t offset, bool is_free) const;
  };

  static size_t get_class(uint32_t block_count);
  // Returns false if a block was already in that state.
  bool set_blocks(BlockRun run, bool is_free);
  // Returns false if the groups already cover the region.
  bool add_group();
  void classify_dirty_groups();
  [[nodiscard]] std::optional<BlockRun> find_run_in_class(size_t class_index, uint32_t min_blocks) const;

  BlockRun region_;
  uint64_t free_block_count_;
  uint64_t run_count_ = 0;  // Counts a run once in each bitmap word.
  std::deque<Group> groups_;
  std::vector<uint32_t> dirty_groups_;
  std::array<absl::btree_set<uint32_t>, kClassLengths.size()> groups_by_class_;
};

}  // namespace fedpool::store

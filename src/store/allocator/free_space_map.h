#pragma once

#include <array>
#include <deque>
#include <optional>
#include <vector>

#include "store/allocator/index_set.h"
#include "store/index/block_bitmap.h"
#include "store/io_cost.h"

namespace fedpool::store {

// A region is divided into cells of kCellBlocks. A hole is a free block in a cell that is partly used.
enum class SpaceKind : uint8_t { kHoles, kCells };

// The free blocks of a region, searchable by the kind and the length of their run. The region is divided into groups,
// and a run never crosses a group boundary. Memory is proportional to the highest address ever used.
class FreeSpaceMap {
 public:
  static constexpr uint64_t kGroupBlocks = 256;

  // Initially all of `region` is free.
  explicit FreeSpaceMap(BlockRun region) : region_(region), free_block_count_(region.block_count) {}
  FreeSpaceMap(BlockRun region, const BlockBitmap& used_blocks);

  // Returns false if a block of `run` is already used; the map is then invalid.
  [[nodiscard]] bool mark_used(BlockRun run);
  void mark_free(BlockRun run);
  // Whether `address`, whose cell has or has had a used block, is a hole that is not withheld.
  [[nodiscard]] bool is_hole(BlockAddress address) const;
  [[nodiscard]] bool is_cell_start(BlockAddress address) const {
    return region_.contains({address, kCellBlocks}) && (address - region_.address) % kCellBlocks == 0;
  }

  // Returns a maximal free run of at least `min_blocks`, and otherwise about as short as possible.
  std::optional<BlockRun> find_shortest_run(SpaceKind kind, uint64_t min_blocks);
  // Returns a maximal free run that is about as long as possible.
  std::optional<BlockRun> find_longest_run(SpaceKind kind);
  // Marks the first `max_blocks` at most of the free `run` as used, and returns them.
  BlockRun take_prefix(BlockRun run, uint64_t max_blocks);
  // Marks `block_count` free blocks as used, and appends them to `runs`. Uses the other kind than `preferred_kind` if
  // that saves a run; if `is_kind_required`, only once no preferred block is left.
  void take_fewest_runs(uint64_t block_count, RunList& runs, SpaceKind preferred_kind = SpaceKind::kHoles,
                        bool is_kind_required = false);

  // Excludes the holes of `zone`, which consists of whole groups, from searches and from the free blocks. Replaces the
  // last zone.
  void withhold_zone(BlockRun zone);
  // Returns the next zone in cyclic order. It has about half as many blocks as there are holes.
  BlockRun take_next_zone();
  // Whether `zone` has at least the average density of holes.
  [[nodiscard]] bool is_fragmented(BlockRun zone) const;

  [[nodiscard]] uint64_t get_free_block_count() const { return free_block_count_ - withheld_hole_count_; }
  [[nodiscard]] BlockRun get_region() const { return region_; }
  [[nodiscard]] uint64_t get_hole_count() const { return hole_count_; }
  // Returns the size of the free cells.
  [[nodiscard]] uint64_t get_cell_block_count() const { return free_block_count_ - hole_count_; }

 private:
  // A run belongs to the last class whose length it reaches.
  static constexpr std::array<uint16_t, 14> kClassLengths{1, 2, 3, 4, 5, 6, 9, 13, 16, 17, 33, 64, 128, kGroupBlocks};
  static constexpr uint64_t kSectionGroups = 256;
  // Bounds the work that a search finds undone.
  static constexpr size_t kMaxDirtyGroups = 64;

  struct Bits : std::array<uint64_t, kGroupBlocks / 64> {
    // Returns the first maximal run at or after `offset`, in offsets within the group; empty if there is none.
    [[nodiscard]] BlockRun find_next_run(uint64_t offset) const;
    [[nodiscard]] uint64_t find_next_bit(uint64_t offset, bool is_set) const;
    [[nodiscard]] uint32_t compute_class_mask() const;
  };

  struct Group {
    Bits free_bits{};
    uint32_t list_mask = 0;  // The lists in which the group is.
    bool is_dirty = false;

    [[nodiscard]] Bits get_bits(SpaceKind kind) const;
  };

  static size_t get_class(uint64_t block_count);
  static size_t get_list_index(SpaceKind kind, size_t class_index) {
    return static_cast<size_t>(kind) * kClassLengths.size() + class_index;
  }
  [[nodiscard]] bool is_withheld(uint64_t group_index) const;
  // Returns the first and the end index of the groups in `zone` that exist so far.
  [[nodiscard]] std::pair<uint64_t, uint64_t> find_groups(BlockRun zone) const;
  [[nodiscard]] uint64_t count_holes(BlockRun zone) const;
  void mark_dirty(uint64_t group_index);
  void flip_bits(uint64_t offset, uint64_t mask);
  // Returns false if a block was already in that state.
  bool set_blocks(BlockRun run, bool is_free);
  // Returns false if the groups already cover the region.
  bool add_group();
  // Returns false if `end_address` is beyond the region.
  bool add_groups(uint64_t end_address);
  void classify_dirty_groups();
  [[nodiscard]] std::optional<BlockRun> find_run_in_class(SpaceKind kind, size_t class_index,
                                                          uint64_t min_blocks) const;

  BlockRun region_;
  uint64_t free_block_count_;
  uint64_t hole_count_ = 0;
  BlockRun withheld_zone_;
  uint64_t withheld_hole_count_ = 0;
  uint64_t next_zone_offset_ = 0;
  std::deque<Group> groups_;
  std::vector<uint64_t> section_hole_counts_;  // For each kSectionGroups groups.
  std::vector<uint32_t> dirty_groups_;
  std::array<IndexSet, 2 * kClassLengths.size()> group_lists_;  // By kind and class.
};

}  // namespace fedpool::store

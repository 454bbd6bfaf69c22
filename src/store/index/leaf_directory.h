#pragma once

#include "store/index/leaf.h"

namespace fedpool::store {

// The leaves of an object in a tree of two levels, with a summary for each subtree. A leaf extends to the begin of the
// next one, and the last one to the end of kAllBlocks. Performs no I/O.
//
// Copies share their branches and leaves until one of them changes.
class LeafDirectory {
 public:
  struct Slot {
    uint32_t begin;
    std::shared_ptr<Leaf> leaf;
  };
  using SlotList = std::vector<Slot>;
  // The only branch of a small object is inline, and so are its slots: each pointer is a miss of the CPU cache.
  using BranchSlots = absl::InlinedVector<Slot, 4>;
  using LeafVisitor = absl::FunctionRef<bool(LeafView)>;

  // Returns false unless slot.begin is after that of every leaf.
  [[nodiscard]] bool append_leaf(Slot slot);
  void remove_last_leaf();
  [[nodiscard]] LeafView get_last_leaf() const { return find_leaf(kAllBlocks.end - 1); }
  [[nodiscard]] bool empty() const { return branches_.empty(); }
  [[nodiscard]] const ExtentSummary& get_summary() const { return summary_; }
  // Returns the leaves in groups that later changes do not affect.
  [[nodiscard]] std::vector<std::shared_ptr<const BranchSlots>> list_branches() const;

  // The remaining functions require a leaf at block 0.

  [[nodiscard]] LeafView find_leaf(uint64_t block_index) const;
  // As Leaf::prefetch_extent(), for the pointers up to the leaf.
  static constexpr int kPrefetchDepth = 2;
  void prefetch_slots(uint64_t block_index, int depth) const;
  // Whether `blocks` consists of whole leaves.
  [[nodiscard]] bool is_aligned(BlockRange blocks) const;
  // Visits in order the leaves that overlap `blocks`. Returns false if `visitor` did.
  template <typename Visitor>
  bool visit_leaves(BlockRange blocks, Visitor visitor) const {
    for (blocks = blocks.intersect(kAllBlocks); !blocks.empty();) {
      const LeafView view = find_leaf(blocks.begin);
      if (!visitor(view)) return false;
      blocks.begin = view.blocks.end;
    }
    return true;
  }
  // The same, but only those that may have a version above `after`.
  bool visit_leaves_above(BlockRange blocks, Version after, LeafVisitor visitor) const;
  // The leaves that `blocks` covers in part must have their pages.
  [[nodiscard]] ExtentSummary compute_summary(BlockRange blocks) const;

  // Calls `update` with each leaf that overlaps `blocks`, and with the blocks of that leaf.
  void update_leaves(BlockRange blocks, absl::FunctionRef<void(Leaf&, BlockRange)> update);
  // Returns the former leaves of the aligned `blocks`. The first of `slots` begins at blocks.begin.
  SlotList replace_leaves(BlockRange blocks, const SlotList& slots);

 private:
  struct Branch {
    uint32_t begin;
    ExtentSummary summary;
    std::shared_ptr<BranchSlots> slots;  // Not empty.
  };

  struct Position {
    size_t branch_index;
    size_t slot_index;
  };

  static Branch make_branch(std::span<Slot> slots);
  [[nodiscard]] Position find_position(uint64_t block_index) const;
  [[nodiscard]] BlockRange get_branch_blocks(size_t branch_index) const;
  [[nodiscard]] LeafView get_view(Position position) const;
  // Skips the branches for which `is_branch_needed` is false.
  bool visit_branches(BlockRange blocks, absl::FunctionRef<bool(size_t)> is_branch_needed, LeafVisitor visitor) const;

  absl::InlinedVector<Branch, 1> branches_;
  ExtentSummary summary_;
};

// Returns `*pointer` for a change, after copying it if it is shared.
template <typename Value>
Value& copy_if_shared(std::shared_ptr<Value>& pointer) {
  if (pointer.use_count() > 1) pointer = std::make_shared<Value>(*pointer);
  return *pointer;
}

}  // namespace fedpool::store

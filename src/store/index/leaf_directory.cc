#include "store/index/leaf_directory.h"

#include "store/prefetch.h"

namespace fedpool::store {
namespace {

constexpr size_t kMaxBranchLeaves = 32;

// Returns the index of the last element that begins at or before `block_index`.
size_t find_element(const auto& container, uint64_t block_index) {
  const std::span elements(container);
  // Unlike std::upper_bound, this compiles to code without unpredictable branches.
  size_t index = 0;
  for (size_t count = elements.size(); count > 1; count -= count / 2) {
    index += count / 2 * size_t{elements[index + count / 2].begin <= block_index};
  }
  return index;
}

}  // namespace

LeafDirectory::Branch LeafDirectory::make_branch(std::span<Slot> slots) {
  Branch branch{slots.front().begin};
  for (const Slot& slot : slots) branch.summary += slot.leaf->summary;
  branch.slots = std::make_shared<BranchSlots>(std::move_iterator(slots.begin()), std::move_iterator(slots.end()));
  return branch;
}

bool LeafDirectory::append_leaf(Slot slot) {
  if (!empty() && slot.begin <= branches_.back().slots->back().begin) return false;
  summary_ += slot.leaf->summary;
  if (empty() || branches_.back().slots->size() == kMaxBranchLeaves) {
    branches_.push_back(make_branch({&slot, 1}));
  } else {
    branches_.back().summary += slot.leaf->summary;
    copy_if_shared(branches_.back().slots).push_back(std::move(slot));
  }
  return true;
}

void LeafDirectory::remove_last_leaf() {
  BranchSlots& slots = copy_if_shared(branches_.back().slots);
  summary_ -= slots.back().leaf->summary;
  branches_.back().summary -= slots.back().leaf->summary;
  slots.pop_back();
  if (slots.empty()) branches_.pop_back();
}

std::vector<std::shared_ptr<const LeafDirectory::BranchSlots>> LeafDirectory::list_branches() const {
  std::vector<std::shared_ptr<const BranchSlots>> lists(branches_.size());
  std::ranges::transform(branches_, lists.begin(), &Branch::slots);
  return lists;
}

LeafDirectory::Position LeafDirectory::find_position(uint64_t block_index) const {
  const size_t branch_index = find_element(branches_, block_index);
  return {branch_index, find_element(*branches_[branch_index].slots, block_index)};
}

BlockRange LeafDirectory::get_branch_blocks(size_t branch_index) const {
  const bool is_last = branch_index + 1 == branches_.size();
  return {branches_[branch_index].begin, is_last ? kAllBlocks.end : branches_[branch_index + 1].begin};
}

LeafView LeafDirectory::get_view(Position position) const {
  const BranchSlots& slots = *branches_[position.branch_index].slots;
  const bool is_last = position.slot_index + 1 == slots.size();
  const uint64_t end = is_last ? get_branch_blocks(position.branch_index).end : slots[position.slot_index + 1].begin;
  return {{slots[position.slot_index].begin, end}, slots[position.slot_index].leaf.get()};
}

LeafView LeafDirectory::find_leaf(uint64_t block_index) const { return get_view(find_position(block_index)); }

void LeafDirectory::prefetch_slots(uint64_t block_index, int depth) const {
  const BranchSlots& slots = *branches_[find_element(branches_, block_index)].slots;
  depth == 0 ? prefetch_values(std::span(&slots, 1)) : prefetch_values(std::span(slots));
}

bool LeafDirectory::is_aligned(BlockRange blocks) const {
  return find_leaf(blocks.begin).blocks.begin == blocks.begin && find_leaf(blocks.end - 1).blocks.end == blocks.end;
}

bool LeafDirectory::visit_branches(BlockRange blocks, absl::FunctionRef<bool(size_t)> is_branch_needed,
                                   LeafVisitor visitor) const {
  if (!blocks.overlaps(kAllBlocks)) return true;
  for (auto [branch_index, slot_index] = find_position(blocks.begin);
       branch_index < branches_.size() && branches_[branch_index].begin < blocks.end; ++branch_index, slot_index = 0) {
    if (!is_branch_needed(branch_index)) continue;
    const BranchSlots& slots = *branches_[branch_index].slots;
    for (; slot_index < slots.size() && slots[slot_index].begin < blocks.end; ++slot_index) {
      if (!visitor(get_view({branch_index, slot_index}))) return false;
    }
  }
  return true;
}

bool LeafDirectory::visit_leaves_above(BlockRange blocks, Version after, LeafVisitor visitor) const {
  if (summary_.version_bound <= after) return true;
  return visit_branches(
      blocks, [&](size_t branch_index) { return branches_[branch_index].summary.version_bound > after; },
      [&](LeafView view) { return view.leaf->summary.version_bound <= after || visitor(view); });
}

ExtentSummary LeafDirectory::compute_summary(BlockRange blocks) const {
  ExtentSummary total;
  const auto add_if_covered = [&](BlockRange part, const ExtentSummary& summary) {
    const bool is_covered = part.intersect(blocks) == part;
    if (is_covered) total += summary;
    return is_covered;
  };
  const auto add_extent = [&](const StoredExtent& extent) {
    total.index_charge += kExtentChargeBytes;
    return add_if_covered(extent.blocks, ExtentSummary::from_extent(extent));
  };
  visit_branches(
      blocks, [&](size_t index) { return !add_if_covered(get_branch_blocks(index), branches_[index].summary); },
      [&](LeafView view) {
        return add_if_covered(view.blocks, view.leaf->summary) ||
               view.leaf->visit_extents(view.blocks.intersect(blocks), Version{}, add_extent);
      });
  return total;
}

void LeafDirectory::update_leaves(BlockRange blocks, absl::FunctionRef<void(Leaf&, BlockRange)> update) {
  while (!blocks.empty()) {
    const Position position = find_position(blocks.begin);
    const BlockRange leaf_blocks = get_view(position).blocks;
    Branch& branch = branches_[position.branch_index];
    std::shared_ptr<Leaf>& leaf = copy_if_shared(branch.slots)[position.slot_index].leaf;
    if (leaf.use_count() > 1) leaf->candidate.unlink();
    summary_ -= leaf->summary;
    branch.summary -= leaf->summary;
    update(copy_if_shared(leaf), leaf_blocks);
    summary_ += leaf->summary;
    branch.summary += leaf->summary;
    blocks.begin = leaf_blocks.end;
  }
}

LeafDirectory::SlotList LeafDirectory::replace_leaves(BlockRange blocks, const SlotList& slots) {
  const auto [first_index, first_slot_index] = find_position(blocks.begin);
  const size_t old_count = find_element(branches_, blocks.end - 1) + 1 - first_index;
  SlotList merged;
  SlotList removed;
  for (Branch& branch : std::span(branches_).subspan(first_index, old_count)) {
    summary_ -= branch.summary;
    for (Slot& slot : copy_if_shared(branch.slots)) {
      SlotList& destination = blocks.begin <= slot.begin && slot.begin < blocks.end ? removed : merged;
      destination.push_back(std::move(slot));
    }
  }
  merged.insert(merged.begin() + first_slot_index, slots.begin(), slots.end());

  const size_t new_count = divide_rounding_up(merged.size(), kMaxBranchLeaves);
  auto* const first = branches_.begin() + first_index;
  if (new_count > old_count) {
    branches_.insert(first, new_count - old_count, Branch{});
  } else {
    branches_.erase(first + new_count, first + old_count);
  }
  std::span remainder(merged);
  for (size_t index = 0; index < new_count; ++index) {
    const size_t slot_count = remainder.size() / (new_count - index);
    summary_ += (branches_[first_index + index] = make_branch(remainder.first(slot_count))).summary;
    remainder = remainder.subspan(slot_count);
  }
  return removed;
}

}  // namespace fedpool::store

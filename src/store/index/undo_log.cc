#include "store/index/undo_log.h"

#include <bitset>

namespace fedpool::store {
namespace {

using Kind = UndoRecord::Kind;

struct RetainedBlock {
  StoredExtent extent;
  Kind kind;
};

void visit_leaves(const UndoEntry& entry, BlockRange blocks, absl::FunctionRef<void(const Leaf&)> visitor) {
  for (size_t index = 0; index < entry.leaves.size(); ++index) {
    const uint64_t end = index + 1 < entry.leaves.size() ? entry.leaves[index + 1].begin : entry.blocks.end;
    if (blocks.overlaps({entry.leaves[index].begin, end})) visitor(*entry.leaves[index].leaf);
  }
}

Version get_version(const RetainedBlock& block) { return block.extent.version; }

// Both require `retained` to be sorted by version.
bool has_version(std::span<const RetainedBlock> retained, Version version, Kind kind) {
  return std::ranges::count(std::ranges::equal_range(retained, version, {}, get_version), kind, &RetainedBlock::kind) >
         0;
}

// Returns an erasure if `retained` has no lower version. Of equal versions, the last may be a repair.
StoredExtent find_predecessor(std::span<const RetainedBlock> retained, const StoredExtent& block) {
  const auto next = std::ranges::lower_bound(retained, block.version, {}, get_version);
  return next == retained.begin() ? StoredExtent{block.blocks} : std::prev(next)->extent;
}

}  // namespace

uint64_t UndoEntry::count_data_blocks() const {
  uint64_t block_count = extents.get_data_block_count();
  for (const LeafDirectory::Slot& slot : leaves) block_count += slot.leaf->summary.data_block_count;
  return block_count;
}

std::span<const UndoEntry> UndoLog::get_entries(VersionRange versions) const {
  // Most writes repeat the watermark of the previous one, and have the highest version.
  if (entries_.empty() || entries_.front().version > versions.through) return {entries_.begin(), entries_.begin()};
  const auto first = std::ranges::upper_bound(entries_, versions.after, {}, &UndoEntry::version);
  return {first, std::ranges::upper_bound(first, entries_.end(), versions.through, {}, &UndoEntry::version)};
}

UndoEntry& UndoLog::add_entry(UndoEntry entry) {
  if (entries_.empty() || entries_.back().version <= entry.version) return entries_.emplace_back(std::move(entry));
  const auto position = std::ranges::upper_bound(entries_, entry.version, {}, &UndoEntry::version);
  return *entries_.insert(position, std::move(entry));
}

void UndoLog::remove_entries(VersionRange versions) {
  const std::span<const UndoEntry> removed = get_entries(versions);
  const auto first = entries_.begin() + (removed.data() - entries_.data());
  entries_.erase(first, first + std::ssize(removed));
}

void UndoLog::expect_duplicates(Version version) {
  link_bound_ = std::max({link_bound_, version, entries_.empty() ? Version{} : entries_.back().version});
}

uint64_t UndoLog::count_duplicates(const StoredExtent& extent,
                                   absl::FunctionRef<bool(const UndoEntry&)> is_selected) const {
  if (!extent.has_data()) return 0;
  std::bitset<kMaxTransferBlocks> duplicates;
  for (const UndoEntry& entry : entries_) {
    if (!entry.blocks.overlaps(extent.blocks) || !is_selected(entry)) continue;
    entry.extents.visit_extents(extent.blocks, [&](const StoredExtent& other) {
      if (other.address != extent.clip_to(other.blocks).address) return true;
      for (uint64_t index = other.blocks.begin; index < other.blocks.end; ++index)
        duplicates.set(index - extent.blocks.begin);
      return true;
    });
  }
  return duplicates.count();
}

bool UndoLog::has_replacement(Version version, BlockRange blocks) const {
  const auto first = std::ranges::lower_bound(entries_, version, {}, &UndoEntry::version);
  return std::any_of(
      first, std::ranges::upper_bound(entries_, version, {}, &UndoEntry::version),
      [&](const UndoEntry& entry) { return entry.kind == Kind::kReplaced && entry.blocks.overlaps(blocks); });
}

std::vector<VersionedRange> UndoLog::list_reversible_writes() const {
  std::vector<VersionedRange> writes;
  for (const UndoEntry& entry : entries_) {
    if (entry.kind == Kind::kReplaced) writes.push_back({entry.version, entry.blocks});
    if (entry.kind != Kind::kLateReversible) continue;
    entry.extents.visit_extents(kAllBlocks, [&](const StoredExtent& extent) {
      writes.push_back({extent.version, extent.blocks});
      return true;
    });
  }
  std::ranges::sort(writes);
  return writes;
}

void UndoLog::pin_pages(BlockRange blocks, PinnedPages& pages) const {
  for (const UndoEntry& entry : entries_) {
    visit_leaves(entry, blocks, [&](const Leaf& leaf) { pages.add_page(leaf.page); });
  }
}

BlockRange UndoLog::find_uniform_prefix(BlockRange blocks, LeafView leaf) const {
  const auto add_boundary = [&](uint64_t block_index) {
    if (block_index > blocks.begin) blocks.end = std::min(blocks.end, block_index);
  };
  const auto add_first_extent = [&](const StoredExtent& extent) {
    add_boundary(extent.blocks.begin);
    add_boundary(extent.blocks.end);
    return false;
  };
  add_boundary(leaf.blocks.end);
  leaf.leaf->visit_extents(blocks, Version{}, add_first_extent);
  for (const UndoEntry& entry : entries_) {
    add_first_extent({entry.blocks});
    if (!entry.blocks.overlaps(blocks)) continue;
    entry.extents.visit_extents(blocks, add_first_extent);
    for (const LeafDirectory::Slot& slot : entry.leaves) add_boundary(slot.begin);
    visit_leaves(entry, blocks, [&](const Leaf& other) { other.visit_extents(blocks, Version{}, add_first_extent); });
  }
  return blocks;
}

StoredExtentList UndoLog::skip_writes(BlockRange blocks, const StoredExtentList& extents,
                                      const WriteFilter& filter) const {
  std::vector<absl::InlinedVector<RetainedBlock, 1>> retained_by_block(blocks.size());
  for (const UndoEntry& entry : entries_) {
    if (!entry.blocks.overlaps(blocks)) continue;
    const auto add_blocks = [&](const StoredExtent& extent) {
      for (uint64_t index = extent.blocks.begin; index < extent.blocks.end; ++index) {
        auto& retained = retained_by_block[index - blocks.begin];
        retained.insert(std::ranges::upper_bound(retained, extent.version, {}, get_version),
                        {extent.clip_to({index, index + 1}), entry.kind});
      }
      return true;
    };
    entry.extents.visit_extents(blocks, add_blocks);
    visit_leaves(entry, blocks, [&](const Leaf& leaf) { leaf.visit_extents(blocks, Version{}, add_blocks); });
  }
  const auto is_reversible = [&](std::span<const RetainedBlock> retained, const StoredExtent& block) {
    if (has_version(retained, block.version, Kind::kLateIrreversible)) return false;
    if (has_replacement(block.version, block.blocks)) return true;
    // A late duplicate of an irreversible write does not restore what that write has replaced.
    return has_version(retained, block.version, Kind::kLateReversible) &&
           !has_version(retained, block.version, Kind::kReplaced);
  };
  StoredExtentList prior_extents;
  for (const StoredExtent& extent : extents) {
    for (uint64_t index = extent.blocks.begin; index < extent.blocks.end; ++index) {
      const auto& retained = retained_by_block[index - blocks.begin];
      StoredExtent block = extent.clip_to({index, index + 1});
      while (!block.is_erasure()) {
        const WriteVisibility visibility = filter(block.version, index);
        if (visibility == WriteVisibility::kVisible || !is_reversible(retained, block)) {
          if (visibility == WriteVisibility::kAborted) block = extent.clip_to(block.blocks);
          break;
        }
        block = find_predecessor(retained, block);
      }
      if (!block.is_erasure()) prior_extents.push_back(block);
    }
  }
  return prior_extents;
}

}  // namespace fedpool::store

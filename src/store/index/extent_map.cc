#include "store/index/extent_map.h"

namespace fedpool::store {
namespace {

constexpr size_t kMinLeafExtents = 24;
// Leaves room for some insertions before the first split.
constexpr size_t kLoadedLeafExtents = ExtentLeaf::kMaxExtents * 5 / 6;

}  // namespace

ExtentMap::ExtentMap() { leaves_.emplace(0, std::make_unique<ExtentLeaf>()); }

ExtentMap::LeafMap::const_iterator ExtentMap::find_leaf(uint64_t block_index) const {
  return std::prev(leaves_.upper_bound(std::min<uint64_t>(block_index, UINT32_MAX)));
}

void ExtentMap::assign_extent(const StoredExtent& extent) { replace_range(extent.blocks, &extent); }

void ExtentMap::erase_range(BlockRange blocks) { replace_range(blocks, nullptr); }

bool ExtentMap::append_extent(const StoredExtent& extent) {
  const auto last = std::prev(leaves_.end());
  ExtentLeaf* leaf = last->second.get();
  if (extent.blocks.begin < std::max<uint64_t>(last->first, leaf->get_end())) return false;
  if (leaf->size() >= kLoadedLeafExtents) {
    leaf = leaves_.emplace_hint(leaves_.end(), extent.blocks.begin, std::make_unique<ExtentLeaf>())->second.get();
    leaf->reserve(kLoadedLeafExtents);
  }
  leaf->append_extent(extent);
  ++extent_count_;
  return true;
}

void ExtentMap::replace_range(BlockRange blocks, const StoredExtent* replacement) {
  auto first = find_leaf(blocks.begin);
  // Moves the next key to blocks.end or beyond, so that `blocks` lies within the first leaf.
  while (std::next(first) != leaves_.end() && std::next(first)->first < blocks.end) {
    std::unique_ptr<ExtentLeaf> leaf = std::move(leaves_.extract(std::next(first)->first).mapped());
    replace_in_leaf(*leaf, blocks, nullptr);
    if (!leaf->empty()) leaves_.emplace(blocks.end, std::move(leaf));
    first = find_leaf(blocks.begin);
  }
  replace_in_leaf(*first->second, blocks, replacement);
  rebalance_leaf(first);
}

void ExtentMap::replace_in_leaf(ExtentLeaf& leaf, BlockRange blocks, const StoredExtent* replacement) {
  extent_count_ -= leaf.size();
  leaf.replace_range(blocks, replacement);
  extent_count_ += leaf.size();
}

void ExtentMap::rebalance_leaf(LeafMap::const_iterator position) {
  const uint32_t key = position->first;
  ExtentLeaf& leaf = *position->second;
  if (leaf.size() > ExtentLeaf::kMaxExtents) {
    auto upper_half = std::make_unique<ExtentLeaf>();
    leaf.move_suffix(leaf.size() / 2, *upper_half);
    const uint32_t upper_key = upper_half->get_begin();
    leaves_.emplace(upper_key, std::move(upper_half));
  } else if (leaf.size() < kMinLeafExtents && key != 0) {
    ExtentLeaf& previous = *std::prev(position)->second;
    if (previous.size() + leaf.size() > ExtentLeaf::kMaxExtents) return;
    leaf.move_suffix(0, previous);
    leaves_.erase(key);
  }
}

void ExtentMap::visit_extents(BlockRange blocks, Version after, ExtentVisitor visitor) const {
  if (blocks.empty()) return;
  for (auto leaf = find_leaf(blocks.begin); leaf != leaves_.end() && leaf->first < blocks.end; ++leaf) {
    if (!leaf->second->visit_extents(blocks, after, visitor)) return;
  }
}

uint64_t ExtentMap::get_digest(BlockRange blocks) const {
  if (blocks.empty()) return 0;
  uint64_t digest = 0;
  for (auto leaf = find_leaf(blocks.begin); leaf != leaves_.end() && leaf->first < blocks.end; ++leaf) {
    digest += leaf->second->get_digest(blocks);
  }
  return digest;
}

ExtentMap::Prefix ExtentMap::find_prefix(BlockRange blocks, size_t extent_count) const {
  Prefix prefix{.end = blocks.end};
  for (auto leaf = find_leaf(blocks.begin); leaf != leaves_.end() && leaf->first < blocks.end; ++leaf) {
    if (prefix.max_extent_count >= extent_count) {
      prefix.end = leaf->first;
      break;
    }
    prefix.max_extent_count += leaf->second->size();
  }
  return prefix;
}

}  // namespace fedpool::store

#pragma once

#include <absl/container/btree_map.h>
#include <absl/functional/function_ref.h>

#include <memory>

#include "store/index/extent_leaf.h"

namespace fedpool::store {

// The extents of one object, by block index. Performs no I/O.
class ExtentMap {
 public:
  ExtentMap();

  // Replaces whatever is in extent.blocks.
  void assign_extent(const StoredExtent& extent);
  void erase_range(BlockRange blocks);
  // A faster assign_extent() for loading in order. Returns false if an extent ends after extent.blocks.begin.
  [[nodiscard]] bool append_extent(const StoredExtent& extent);

  // Calls `visitor` in order, until it returns false, with each extent above version `after`, clipped to `blocks`.
  // The visitor must not change the map.
  void visit_extents(BlockRange blocks, Version after, ExtentVisitor visitor) const;
  // See BlockStore::get_digest.
  [[nodiscard]] uint64_t get_digest(BlockRange blocks) const;
  // The result is valid until the map changes.
  [[nodiscard]] const ExtentLeaf& get_leaf(uint64_t block_index) const { return *find_leaf(block_index)->second; }

  struct Prefix {
    uint64_t end = 0;
    size_t max_extent_count = 0;
  };
  // Returns a non-empty prefix of `blocks` that has about `extent_count` extents at most.
  [[nodiscard]] Prefix find_prefix(BlockRange blocks, size_t extent_count) const;
  [[nodiscard]] size_t get_extent_count() const { return extent_count_; }

 private:
  // Invariant: key 0 exists, and the extents of a leaf lie between its key and the next key.
  using LeafMap = absl::btree_map<uint32_t, std::unique_ptr<ExtentLeaf>>;

  [[nodiscard]] LeafMap::const_iterator find_leaf(uint64_t block_index) const;
  void replace_range(BlockRange blocks, const StoredExtent* replacement);
  void replace_in_leaf(ExtentLeaf& leaf, BlockRange blocks, const StoredExtent* replacement);
  void rebalance_leaf(LeafMap::const_iterator position);

  LeafMap leaves_;
  size_t extent_count_ = 0;
};

}  // namespace fedpool::store

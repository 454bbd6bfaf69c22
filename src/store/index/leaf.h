#pragma once

#include "store/block_store.h"
#include "store/format/extent_buffer.h"
#include "store/index/page_cache.h"

namespace fedpool::store {

// An entry in the lists from which leaves are chosen for a flush. A copy is not listed.
struct FlushCandidate : ListHook {
  ObjectId object_id;
  uint32_t begin = 0;
};

// The extents of consecutive blocks of an object: a page, and the changes since it was written.
struct Leaf {
  ExtentSummary summary;
  std::shared_ptr<IndexPage> page;  // If it is null, `recent` has all extents and no erasure.
  ExtentBuffer recent;
  mutable FlushCandidate candidate;

  // Call after each change of `page` or `recent`.
  void update_index_charge();
  // Whether visit_extents() reads the page, and whether it would fail because the page is not in memory.
  [[nodiscard]] bool needs_page(Version after) const { return page && page->get_version_bound() > after; }
  [[nodiscard]] bool lacks_page(Version after = {}) const { return needs_page(after) && !page->is_loaded(); }
  // A lookup follows this many pointers to memory that is rarely in the CPU cache.
  static constexpr int kPrefetchDepth = 3;
  // Starts loading the target of the pointer at `depth`. It reads those before, so they should be loaded already.
  void prefetch_extent(uint64_t block_index, int depth) const;
  // Visits the extents above version `after` in order, clipped to `blocks`. Returns false if `visitor` did.
  bool visit_extents(BlockRange blocks, Version after, ExtentVisitor visitor) const;
};

// Valid until the index changes.
struct LeafView {
  BlockRange blocks;
  const Leaf* leaf;
};

}  // namespace fedpool::store

#include "store/index/index_reader.h"

namespace fedpool::store {
namespace {

// A scan lets other work run after it has examined this much of the index, which takes about 100 us.
constexpr uint64_t kMaxStepBytes = 128 * kKiB;
// Finding a leaf costs about as much as examining this many bytes.
constexpr uint64_t kLeafSearchBytes = kKiB;
constexpr Duration kStepPause = 20us;

uint64_t count_examined_bytes(const Leaf& leaf, Version after) {
  return kLeafSearchBytes + leaf.recent.get_size_bytes() +
         (leaf.needs_page(after) ? leaf.page->get_location().byte_count : 0);
}

}  // namespace

Task<Result<ExtentList>> IndexReader::read_extents(ObjectId object_id, BlockRange blocks, VersionRange versions,
                                                   size_t max_count) {
  ExtentList extents;
  const auto add_extent = [&](const StoredExtent& extent) {
    __builtin_prefetch(extent.checksum_bytes);  // A read of the data usually follows.
    return !versions.contains(extent.version) || append_extent(extent, max_count, extents);
  };
  if (blocks.size() <= kMaxTransferBlocks) {
    while (!index_.try_visit_extents({object_id, blocks}, add_extent)) {
      extents.clear();
      FEDPOOL_CO_RETURN_IF_ERROR(co_await loader_.load_range({object_id, blocks}));
    }
    co_return extents;
  }
  for (uint64_t step_bytes = 0;;) {
    PinnedPages missing_pages;
    bool is_finished = true;
    index_.get_object(object_id).leaves.visit_leaves_above(blocks, versions.after, [&](LeafView view) {
      if (view.leaf->lacks_page(versions.after)) missing_pages.add_page(view.leaf->page);
      is_finished = missing_pages.empty() && step_bytes < kMaxStepBytes;
      if (!is_finished) return false;
      step_bytes += count_examined_bytes(*view.leaf, versions.after);
      const BlockRange part = view.blocks.intersect(blocks);
      blocks.begin = part.end;
      return view.leaf->visit_extents(part, versions.after, add_extent);
    });
    if (is_finished) co_return extents;
    FEDPOOL_CO_RETURN_IF_ERROR(co_await loader_.load_pages(missing_pages));
    if (step_bytes < kMaxStepBytes) continue;
    step_bytes = 0;
    co_await sleep_for(scheduler_, kStepPause);
  }
}

Task<Result<ExtentList>> IndexReader::read_prior_extents(ObjectRange range, WriteFilter filter) {
  FEDPOOL_CHECK(range.blocks.size() <= kDigestRegionBlocks, "block_count={} is too large", range.blocks.size());
  FEDPOOL_CO_RETURN_IF_ERROR(co_await loader_.load_prior_range(range));
  ExtentList extents;
  for (const StoredExtent& extent : index_.list_prior_extents(range, filter)) append_extent(extent, SIZE_MAX, extents);
  co_return extents;
}

Task<Result<Extent>> IndexReader::read_first_prior_extent(ObjectRange range, WriteFilter filter) {
  const ObjectRange first_block{range.object_id, {range.blocks.begin, range.blocks.begin + 1}};
  FEDPOOL_CO_RETURN_IF_ERROR(co_await loader_.load_prior_range(first_block));
  const BlockIndex::Object& object = index_.get_object(range.object_id);
  const BlockRange blocks =
      object.undo_log.find_uniform_prefix(range.blocks, object.leaves.find_leaf(range.blocks.begin));
  const StoredExtentList prior = index_.list_prior_extents(first_block, filter);
  co_return prior.empty() ? Extent{blocks, {}, true} : Extent{blocks, prior.front().version, !prior.front().has_data()};
}

Task<Result<ExtentSummary>> IndexReader::read_summary(ObjectId object_id, BlockRange blocks) {
  blocks = blocks.intersect(kAllBlocks);
  if (blocks.empty()) co_return ExtentSummary();
  while (true) {
    const LeafDirectory& leaves = index_.get_object(object_id).leaves;
    PinnedPages pages;
    for (const LeafView view : {leaves.find_leaf(blocks.begin), leaves.find_leaf(blocks.end - 1)}) {
      if (view.blocks.intersect(blocks) != view.blocks) pages.add_page(view.leaf->page);
    }
    if (std::ranges::all_of(pages, &IndexPage::is_loaded)) co_return leaves.compute_summary(blocks);
    FEDPOOL_CO_RETURN_IF_ERROR(co_await loader_.load_pages(pages));
  }
}

bool append_extent(const StoredExtent& stored, size_t max_count, ExtentList& extents) {
  const Extent extent{stored.blocks, stored.version, !stored.has_data()};
  if (!extents.empty()) {
    Extent& last = extents.back();
    if (last.blocks.end == extent.blocks.begin && last.version == extent.version && last.is_zero == extent.is_zero) {
      last.blocks.end = extent.blocks.end;
      return true;
    }
  }
  if (extents.size() >= max_count) return false;
  extents.push_back(extent);
  return true;
}

}  // namespace fedpool::store

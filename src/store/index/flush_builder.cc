#include "store/index/flush_builder.h"

namespace fedpool::store {
namespace {

// Leaves room for growth, so that merged leaves do not soon split again.
constexpr uint64_t kMaxMergedBytes = ExtentPage::kMaxBytes * 7 / 8;
// Bounds the reads for one flush.
constexpr int kMaxMergedLeaves = 16;

// Returns how many of `extents` the next page gets. It is full, unless that would leave less than a block for the last.
size_t count_page_extents(std::span<const StoredExtent> extents) {
  const size_t extent_count = ExtentPage::count_fitting_extents(extents, ExtentPage::kMaxBytes);
  const std::span remainder = extents.subspan(extent_count);
  if (remainder.empty() || ExtentPage::count_fitting_extents(remainder, kBlockBytes) < remainder.size()) {
    return extent_count;
  }
  return ExtentPage::count_fitting_extents(extents, ExtentPage::kMaxBytes - kBlockBytes);
}

}  // namespace

// An extent in a page takes about half of its size in a buffer; its checksums take the same.
uint64_t estimate_page_bytes(const Leaf& leaf) {
  return (leaf.page ? leaf.page->get_location().get_page_bytes() : 0) + leaf.recent.get_size_bytes() -
         leaf.recent.get_extent_count() * kEncodedExtentBytes / 2;
}

BlockRange plan_flush(const LeafDirectory& leaves, BlockRange leaf_blocks,
                      absl::FunctionRef<bool(BlockRange)> is_eligible) {
  BlockRange blocks = leaf_blocks;
  uint64_t byte_count = estimate_page_bytes(*leaves.find_leaf(blocks.begin).leaf);
  int leaf_count = 1;
  const auto try_add_leaf = [&](uint64_t block_index) {
    const LeafView view = leaves.find_leaf(block_index);
    const uint64_t merged_bytes = byte_count + estimate_page_bytes(*view.leaf);
    if (leaf_count == kMaxMergedLeaves || merged_bytes > kMaxMergedBytes || !is_eligible(view.blocks)) return false;
    ++leaf_count;
    byte_count = merged_bytes;
    blocks = {std::min(blocks.begin, view.blocks.begin), std::max(blocks.end, view.blocks.end)};
    return true;
  };
  while (blocks.begin > 0 && try_add_leaf(blocks.begin - 1)) {
  }
  while (blocks.end < kAllBlocks.end && try_add_leaf(blocks.end)) {
  }
  return blocks;
}

size_t bound_page_count(std::span<const StoredExtent> extents) {
  uint64_t byte_count = 0;
  for (const StoredExtent& extent : extents) byte_count += kEncodedExtentBytes + extent.get_checksum_bytes().size();
  return divide_rounding_up(byte_count, kBlockBytes);
}

void encode_pages(std::span<const StoredExtent> extents, FlushRecord& record) {
  while (!extents.empty()) {
    const std::span part = extents.first(count_page_extents(extents));
    extents = extents.subspan(part.size());
    const uint64_t begin = record.pages.empty() ? record.blocks.begin : part.front().blocks.begin;
    FlushRecord::Page& page = record.pages.emplace_back(begin);
    for (const StoredExtent& extent : part) page.summary += ExtentSummary::from_extent(extent);
    page.location.byte_count = page.contents.emplace(ExtentPage::encode(part)).get_bytes().size();
  }
}

bool build_pages(std::span<const StoredExtent> extents, FreeSpaceMap& free_space, FlushRecord& record,
                 std::vector<DeviceWrite>& writes, uint32_t reserve_blocks) {
  encode_pages(extents, record);
  uint64_t block_count = 0;
  for (const FlushRecord::Page& page : record.pages) block_count += page.location.get_block_count();
  if (block_count > 0 && block_count + reserve_blocks > free_space.get_free_block_count()) return false;
  for (FlushRecord::Page& page : record.pages) {
    free_space.take_fewest_runs(page.location.get_block_count(), page.location.runs);
    append_writes(page.location.runs, encode_page_blocks(page.contents.value().get_bytes(), page.location), writes);
  }
  return true;
}

}  // namespace fedpool::store

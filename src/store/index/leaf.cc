#include "store/index/leaf.h"

#include "base/check.h"
#include "store/prefetch.h"

namespace fedpool::store {

void Leaf::update_index_charge() {
  // The pages have room for the extent of each block of the device, which takes up to 16 bytes.
  constexpr uint64_t kChargePerPageByte = kBlockBytes / 16;
  // The resident index has room for one leaf per 64 KiB.
  constexpr uint64_t kLeafChargeBytes = 64 * kKiB;
  const uint64_t page_bytes = page ? page->get_location().get_page_bytes() : 0;
  summary.index_charge = summary.empty() ? 0
                                         : kLeafChargeBytes + page_bytes * kChargePerPageByte +
                                               recent.get_size_bytes() * (kExtentChargeBytes / kEncodedExtentBytes);
}

void Leaf::prefetch_extent(uint64_t block_index, int depth) const {
  if (depth == 0) {
    recent.prefetch_entry(block_index);
    __builtin_prefetch(page.get());
  } else if (const ExtentPage* contents = page ? page->find_contents() : nullptr) {
    depth == 1 ? prefetch_values(std::span(contents, 1)) : contents->prefetch_row(block_index);
  }
}

bool Leaf::visit_extents(BlockRange blocks, Version after, ExtentVisitor visitor) const {
  FEDPOOL_CHECK(!lacks_page(after), "the index page of block_index={} is not loaded", blocks.begin);
  const ExtentPage* contents = needs_page(after) ? page->find_contents() : nullptr;
  uint64_t next_block = blocks.begin;
  const auto visit_page = [&](uint64_t end) {
    return contents == nullptr || next_block == end || contents->visit_extents({next_block, end}, after, visitor);
  };
  const auto visit_recent = [&](const StoredExtent& extent) {
    if (!visit_page(extent.blocks.begin)) return false;
    next_block = extent.blocks.end;
    return extent.version <= after || visitor(extent);
  };
  return recent.visit_extents(blocks, visit_recent) && visit_page(blocks.end);
}

}  // namespace fedpool::store

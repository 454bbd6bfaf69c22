#pragma once

#include "store/allocator/free_space_map.h"
#include "store/device_io.h"
#include "store/index/block_index.h"

namespace fedpool::store {

// Returns about the size of a page with the extents of `leaf`.
uint64_t estimate_page_bytes(const Leaf& leaf);

// Extends the blocks of one leaf by the neighboring leaves that fit in the same page and for which `is_eligible` is
// true. This is how small leaves merge.
BlockRange plan_flush(const LeafDirectory& leaves, BlockRange leaf_blocks,
                      absl::FunctionRef<bool(BlockRange)> is_eligible);

// Returns an upper bound of the number of pages that build_pages() makes.
size_t bound_page_count(std::span<const StoredExtent> extents);

// Sets record.pages to hold `extents`. They have no blocks.
void encode_pages(std::span<const StoredExtent> extents, FlushRecord& record);
// As encode_pages(), and allocates their blocks from `free_space`, and appends their writes to `writes`.
// Returns false, and changes neither of these two, if fewer than `reserve_blocks` would stay free.
[[nodiscard]] bool build_pages(std::span<const StoredExtent> extents, FreeSpaceMap& free_space, FlushRecord& record,
                               std::vector<DeviceWrite>& writes, uint32_t reserve_blocks = 0);

}  // namespace fedpool::store

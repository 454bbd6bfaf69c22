#pragma once

#include "store/allocator/free_space_map.h"
#include "store/device_io.h"
#include "store/index/block_index.h"

// A page of its own takes two blocks, however small its object is. Compaction moves the pages of sparse groups into
// shared blocks, so that their region holds the index of a full device with any size of objects.

namespace fedpool::store {

inline constexpr uint32_t kMaxPageBlocks = ExtentPage::kMaxBytes / kBlockBytes + 1;

// Returns how many blocks of the region of the pages a flush must leave free, so that a compaction can start.
uint32_t get_compaction_reserve_blocks(const Geometry& geometry);

// Returns a record without a location or contents, whose pages fit in `max_blocks`, and pins them in that order.
// Returns nullopt unless it would free blocks, or replace sparse groups with as many blocks that are not sparse.
std::optional<PageMoveRecord> plan_compaction(const BlockIndex& index, const Geometry& geometry, uint32_t max_blocks,
                                              PinnedPages& pages);

uint32_t count_shared_blocks(const PageMoveRecord& record);
// Allocates the location of `record` from `free_space`, and appends its writes to `writes`. The pages must have their
// contents. Returns false, and changes nothing, if too few blocks are free.
[[nodiscard]] bool build_shared_pages(FreeSpaceMap& free_space, PageMoveRecord& record,
                                      std::vector<DeviceWrite>& writes);

}  // namespace fedpool::store

#include "store/allocator/cell_layout.h"

namespace fedpool::store {

CellLayout::CellLayout(const BlockIndex& index, const WriteBackCache& cache, ObjectRange required_blocks)
    : object_id(required_blocks.object_id), blocks(get_cell_blocks(required_blocks.blocks.begin)) {
  const ObjectRange cell{object_id, blocks};
  std::array<Version, kCellBlocks> versions;
  index.visit_extents(index.is_loaded(cell) ? cell : required_blocks, [&](const StoredExtent& extent) {
    for (uint64_t step = 0; step < extent.get_run().block_count; ++step) {
      const uint64_t offset = extent.blocks.begin + step - blocks.begin;
      addresses[offset] = extent.address + step;
      versions[offset] = extent.version;
    }
    return true;
  });
  cache.visit_homes(object_id, blocks, [&](uint64_t block_index, Version version, BlockAddress home) {
    if (versions[block_index - blocks.begin] == version) addresses[block_index - blocks.begin] = home;
  });
  // The majority vote algorithm of Boyer and Moore.
  for (uint64_t offset = 0, lead = 0; offset < kCellBlocks; ++offset) {
    if (addresses[offset] == kNoAddress) continue;
    ++data_block_count;
    if (lead == 0) base = addresses[offset] - offset;
    addresses[offset] - offset == base ? ++lead : --lead;
  }
  for (uint64_t offset = 0; offset < kCellBlocks; ++offset) {
    if (addresses[offset] != kNoAddress && addresses[offset] == base + offset) ++home_block_count;
  }
}

}  // namespace fedpool::store

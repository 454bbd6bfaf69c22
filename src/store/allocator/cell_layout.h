#pragma once

#include "store/write_back_cache.h"

namespace fedpool::store {

// Where the blocks of one cell of an object are, or will be after their write-back.
struct CellLayout {
  // Covers only `required_blocks`, which must be loaded, unless the whole cell is.
  CellLayout(const BlockIndex& index, const WriteBackCache& cache, ObjectRange required_blocks);

  // Whether most blocks are at their offset from `base`.
  [[nodiscard]] bool has_home() const { return 2 * home_block_count > data_block_count; }
  [[nodiscard]] bool is_dense() const { return 2 * data_block_count > kCellBlocks; }
  [[nodiscard]] bool is_contiguous() const { return home_block_count == data_block_count; }

  ObjectId object_id;
  BlockRange blocks;
  std::array<BlockAddress, kCellBlocks> addresses{};
  uint64_t data_block_count = 0;
  BlockAddress base = kNoAddress;
  uint64_t home_block_count = 0;  // At their offset from `base`.
};

inline BlockRange get_cell_blocks(uint64_t block_index) {
  const uint64_t begin = block_index - block_index % kCellBlocks;
  return {begin, begin + kCellBlocks};
}

}  // namespace fedpool::store

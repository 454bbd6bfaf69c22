#pragma once

#include "store/allocator/zeroed_array.h"
#include "store/format/checkpoint_records.h"

namespace fedpool::store {

// The device blocks that the index refers to. A checkpoint stores it, so that a restart finds the free blocks without
// reading the index pages.
class BlockBitmap {
 public:
  explicit BlockBitmap(uint64_t address_count)
      : words_(make_zeroed_array<uint64_t>(round_up(address_count, BitmapRecord::kBlockCount) / 64 + 1)) {}

  // Returns false if a block of `run` already had that state.
  bool set_blocks(BlockRun run, bool is_used);
  // Returns the bits of the 64 blocks from `address` on.
  [[nodiscard]] uint64_t get_word(BlockAddress address) const;
  void prefetch_word(BlockAddress address) const { __builtin_prefetch(&words_[address / 64]); }

  // No block after these chunks is used.
  [[nodiscard]] uint64_t get_chunk_count() const { return chunk_count_; }
  [[nodiscard]] uint64_t get_end_address() const { return chunk_count_ * BitmapRecord::kBlockCount; }
  [[nodiscard]] BitmapRecord get_chunk(uint64_t chunk_index) const;
  void set_chunk(const BitmapRecord& chunk);

 private:
  ZeroedArray<uint64_t> words_;
  uint64_t chunk_count_ = 0;
};

}  // namespace fedpool::store

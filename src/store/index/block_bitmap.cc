#include "store/index/block_bitmap.h"

namespace fedpool::store {

bool BlockBitmap::set_blocks(BlockRun run, bool is_used) {
  chunk_count_ = std::max(chunk_count_, divide_rounding_up(run.get_end(), BitmapRecord::kBlockCount));
  bool has_changed_all = true;
  for (uint64_t address = run.address; address < run.get_end();) {
    const uint64_t bit_count = std::min(run.get_end() - address, 64 - address % 64);
    const uint64_t mask = UINT64_MAX >> (64 - bit_count) << (address % 64);
    uint64_t& word = words_[address / 64];
    has_changed_all &= (word & mask) == (is_used ? 0 : mask);
    word = is_used ? word | mask : word & ~mask;
    address += bit_count;
  }
  return has_changed_all;
}

uint64_t BlockBitmap::get_word(BlockAddress address) const {
  const uint64_t low_bits = words_[address / 64] >> (address % 64);
  return address % 64 == 0 ? low_bits : low_bits | words_[address / 64 + 1] << (64 - address % 64);
}

BitmapRecord BlockBitmap::get_chunk(uint64_t chunk_index) const {
  BitmapRecord chunk{chunk_index};
  std::copy_n(&words_[chunk_index * BitmapRecord::kWordCount], BitmapRecord::kWordCount, chunk.words.begin());
  return chunk;
}

void BlockBitmap::set_chunk(const BitmapRecord& chunk) {
  chunk_count_ = std::max(chunk_count_, chunk.chunk_index + 1);
  std::ranges::copy(chunk.words, &words_[chunk.chunk_index * BitmapRecord::kWordCount]);
}

}  // namespace fedpool::store

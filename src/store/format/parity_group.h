#pragma once

#include <optional>

#include "base/buffer.h"
#include "base/units.h"

namespace fedpool::store {

void apply_xor(ByteSpan input, uint8_t* output);

// The redundancy that restores any one corrupt block of a group: a block with their XOR, and one with their checksums.
class ParityGroup {
 public:
  static constexpr uint32_t kMaxDataBlocks = 256;
  static constexpr uint32_t kParityBlocks = 2;

  void add_blocks(ByteSpan blocks);
  [[nodiscard]] uint32_t get_block_count() const { return block_count_; }
  [[nodiscard]] const Buffer& get_parity() const { return parity_; }

 private:
  Buffer parity_ = Buffer::allocate_zeroed(kParityBlocks * kBlockBytes);
  uint32_t block_count_ = 0;
};

// If exactly one of `blocks` differs from the group that gave `parity`, restores it and returns its index.
std::optional<uint32_t> repair_block(Buffer& blocks, ByteSpan parity);

}  // namespace fedpool::store

#pragma once

#include "store/format/extent_page.h"

// On the device, an ExtentPage is padded to whole blocks and followed by their XOR, which restores any one of them.
// Small pages may share their blocks, one after the other.

namespace fedpool::store {

struct PageLocation {
  RunList runs;
  uint64_t checksum = 0;    // Of all blocks.
  uint32_t byte_count = 0;  // Of all pages in the blocks.
  // Where the page is among these bytes. The count is 0 unless the blocks are shared.
  uint16_t shared_offset = 0;
  uint16_t shared_byte_count = 0;

  [[nodiscard]] bool is_shared() const { return shared_byte_count > 0; }
  [[nodiscard]] uint32_t get_page_bytes() const { return is_shared() ? shared_byte_count : byte_count; }
  [[nodiscard]] uint32_t get_block_count() const { return divide_rounding_up(byte_count, kBlockBytes) + 1; }
};

// Returns the blocks that hold the `bytes` of one or more pages, and sets the checksum and the byte count of
// `location`.
Buffer encode_page_blocks(ByteSpan bytes, PageLocation& location);
bool are_page_blocks_intact(ByteSpan blocks, const PageLocation& location);
// If exactly one of `blocks` is corrupt, restores it.
void repair_page_blocks(Buffer& blocks, const PageLocation& location);

}  // namespace fedpool::store

#include "store/format/page_blocks.h"

#include <xxhash.h>

#include "store/format/parity_group.h"

namespace fedpool::store {
namespace {

uint64_t compute_checksum(ByteSpan blocks) { return XXH3_64bits(blocks.data(), blocks.size()); }

std::array<uint8_t, kBlockBytes> compute_xor(ByteSpan blocks) {
  std::array<uint8_t, kBlockBytes> result{};
  for (; !blocks.empty(); blocks = blocks.subspan(kBlockBytes)) apply_xor(blocks.first(kBlockBytes), result.data());
  return result;
}

}  // namespace

Buffer encode_page_blocks(ByteSpan bytes, PageLocation& location) {
  location.byte_count = bytes.size();
  Buffer blocks = Buffer::allocate_zeroed(to_byte_count(location.get_block_count()));
  std::ranges::copy(bytes, blocks.begin());
  std::ranges::copy(compute_xor(blocks), blocks.end() - kBlockBytes);
  location.checksum = compute_checksum(blocks);
  return blocks;
}

bool are_page_blocks_intact(ByteSpan blocks, const PageLocation& location) {
  return compute_checksum(blocks) == location.checksum;
}

void repair_page_blocks(Buffer& blocks, const PageLocation& location) {
  const std::array<uint8_t, kBlockBytes> difference = compute_xor(blocks);
  for (uint32_t index = 0; index < location.get_block_count(); ++index) {
    apply_xor(difference, blocks.data() + to_byte_count(index));
    if (are_page_blocks_intact(blocks, location)) return;
    apply_xor(difference, blocks.data() + to_byte_count(index));
  }
}

}  // namespace fedpool::store

#include "store/format/parity_group.h"

#include <algorithm>
#include <cstring>
#include <functional>

#include "base/checksum.h"

namespace fedpool::store {
namespace {

size_t get_checksum_offset(uint32_t block_index) { return kBlockBytes + block_index * sizeof(uint32_t); }

}  // namespace

void apply_xor(ByteSpan input, uint8_t* output) {
  std::transform(input.begin(), input.end(), output, output, std::bit_xor<uint8_t>());
}

void ParityGroup::add_blocks(ByteSpan blocks) {
  for (; !blocks.empty(); blocks = blocks.subspan(kBlockBytes)) {
    const ByteSpan block = blocks.first(kBlockBytes);
    apply_xor(block, parity_.data());
    std::ranges::copy(get_object_bytes(compute_crc32c(block)), parity_.data() + get_checksum_offset(block_count_++));
  }
}

std::optional<uint32_t> repair_block(Buffer& blocks, ByteSpan parity) {
  ParityGroup group;
  group.add_blocks(blocks);
  Buffer difference = Buffer::copy_from(parity);
  apply_xor(group.get_parity(), difference.data());
  std::optional<uint32_t> corrupt_index;
  for (uint32_t index = 0; index < group.get_block_count(); ++index) {
    uint32_t checksum_difference = 0;
    std::memcpy(&checksum_difference, difference.data() + get_checksum_offset(index), sizeof(uint32_t));
    if (checksum_difference == 0) continue;
    if (corrupt_index) return std::nullopt;
    corrupt_index = index;
  }
  if (corrupt_index) apply_xor(ByteSpan(difference).first(kBlockBytes), blocks.data() + *corrupt_index * kBlockBytes);
  return corrupt_index;
}

}  // namespace fedpool::store

#include "simulation/runtime/disk_image.h"

#include <algorithm>
#include <cstring>

#include "base/random.h"

namespace fedpool::simulation {
namespace {

constexpr std::array<uint8_t, kBlockBytes> kZeroBlock{};

const std::shared_ptr<std::array<uint8_t, kBlockBytes>>& get_shared_block() {
  static const auto block = [] {
    auto bytes = std::make_shared<std::array<uint8_t, kBlockBytes>>();
    std::ranges::generate(*bytes, Random(1));
    return bytes;
  }();
  return block;
}

// Calls `visit(block_index, offset_in_block, piece)` for each piece of `bytes` that lies within one block.
template <typename Byte, typename Visitor>
void split_at_blocks(uint64_t offset, std::span<Byte> bytes, Visitor visit) {
  while (!bytes.empty()) {
    const size_t size = std::min(bytes.size(), kBlockBytes - offset % kBlockBytes);
    visit(offset / kBlockBytes, offset % kBlockBytes, bytes.first(size));
    offset += size;
    bytes = bytes.subspan(size);
  }
}

}  // namespace

ByteSpan get_incompressible_block() { return *get_shared_block(); }

void DiskImage::read_bytes(uint64_t offset, std::span<uint8_t> output) const {
  split_at_blocks(offset, output, [&](uint64_t block_index, size_t block_offset, std::span<uint8_t> piece) {
    const auto position = blocks_.find(block_index);
    const Block& block = position == blocks_.end() ? kZeroBlock : *position->second;
    std::memcpy(piece.data(), block.data() + block_offset, piece.size());
  });
}

void DiskImage::write_bytes(uint64_t offset, ByteSpan data) {
  split_at_blocks(offset, data, [&](uint64_t block_index, size_t block_offset, ByteSpan piece) {
    if (piece.size() == kBlockBytes && std::memcmp(piece.data(), kZeroBlock.data(), kBlockBytes) == 0) {
      blocks_.erase(block_index);
      return;
    }
    std::shared_ptr<Block>& block = blocks_[block_index];
    if (piece.size() == kBlockBytes && std::memcmp(piece.data(), get_shared_block()->data(), kBlockBytes) == 0) {
      block = get_shared_block();
      return;
    }
    if (block.use_count() != 1) block = std::make_shared<Block>(block ? *block : kZeroBlock);
    std::memcpy(block->data() + block_offset, piece.data(), piece.size());
  });
}

std::vector<uint64_t> DiskImage::list_nonzero_blocks() const {
  std::vector<uint64_t> block_indices;
  for (const auto& [block_index, block] : blocks_) {
    if (*block != kZeroBlock) block_indices.push_back(block_index);
  }
  return block_indices;
}

}  // namespace fedpool::simulation

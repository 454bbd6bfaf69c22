#pragma once

#include "simulation/runtime/disk_image.h"
#include "store/scrambled_device.h"

namespace fedpool::store {

// Returns the image of a data device with its scrambled blocks plain, for tests that search it. It is its own inverse.
inline simulation::DiskImage toggle_scrambling(simulation::DiskImage image) {
  Superblock superblock;
  for (BlockAddress address = 0; address < kSuperblockCount; ++address) {
    Buffer block = Buffer::allocate(kBlockBytes);
    image.read_bytes(to_byte_count(address), block);
    Superblock copy;
    std::memcpy(&copy, block.data(), sizeof(copy));
    if (to_text(encode_superblock(copy)) == to_text(block)) superblock = copy;
  }
  const BlockScrambler scrambler(superblock);
  for (const uint64_t address : image.list_nonzero_blocks()) {
    if (!scrambler.has_scrambled_block({address, 1})) continue;
    std::array<uint8_t, kBlockBytes> block{};
    image.read_bytes(to_byte_count(address), block);
    image.write_bytes(to_byte_count(address), scrambler.scramble_blocks(address, block));
  }
  return image;
}

}  // namespace fedpool::store

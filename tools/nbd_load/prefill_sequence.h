#pragma once

#include <algorithm>
#include <cstdint>
#include <random>
#include <vector>

namespace fedpool::nbd_load {

struct BlockSpan {
  uint32_t first_block;
  uint32_t block_count;
};

// Returns the writes that fill the 4 KiB blocks [0, block_count), a multiple of 16, before a scenario's load starts.
//
// Without aging they are sequential writes of 64 KiB, which leave a store in its best state. With aging, the blocks are
// first written one by one in a random order. Each of the `aging_pass_count` passes then overwrites as many blocks
// again, at uniform addresses, in requests of 4 to 64 KiB. Aging uses only tenant requests, so it applies to any disk
// format, and to real processes as to simulated ones.
inline std::vector<BlockSpan> make_prefill_sequence(uint32_t block_count, uint32_t aging_pass_count, uint64_t seed) {
  constexpr uint32_t kMaxSizeExponent = 4;
  std::vector<BlockSpan> writes;
  const uint32_t fill_blocks = aging_pass_count == 0 ? 1U << kMaxSizeExponent : 1;
  for (uint32_t block = 0; block < block_count; block += fill_blocks) writes.push_back({block, fill_blocks});
  if (aging_pass_count == 0) return writes;

  std::mt19937_64 random(seed);
  std::ranges::shuffle(writes, random);
  for (uint64_t overwritten_count = 0; overwritten_count < uint64_t{aging_pass_count} * block_count;) {
    const uint32_t request_blocks = 1U << random() % (kMaxSizeExponent + 1);
    writes.push_back({static_cast<uint32_t>(random() % (block_count - request_blocks + 1)), request_blocks});
    overwritten_count += request_blocks;
  }
  return writes;
}

}  // namespace fedpool::nbd_load

#include "store/format/extent_buffer.h"

#include <gtest/gtest.h>

#include <map>
#include <random>

namespace fedpool::store {
namespace {

// The version, address and checksum of each block that has an extent.
using BlockMap = std::map<uint64_t, std::tuple<Version, BlockAddress, uint32_t>>;

void add_blocks(const StoredExtent& extent, BlockMap& blocks) {
  for (uint64_t index = extent.blocks.begin; index < extent.blocks.end; ++index) {
    blocks[index] = {extent.version, extent.clip_to({index, index + 1}).address,
                     extent.has_data() ? extent.get_checksum(index) : 0};
  }
}

BlockMap list_blocks(const ExtentBuffer& buffer, BlockRange range) {
  BlockMap blocks;
  buffer.visit_extents(range, [&](const StoredExtent& extent) {
    add_blocks(extent, blocks);
    return true;
  });
  return blocks;
}

// The clusters at both ends of the address space make the estimated indices wrong.
TEST(ExtentBufferTest, MatchesAMapOfBlocks) {
  std::mt19937 random(1);
  const auto draw_range = [&](uint64_t max_blocks) -> BlockRange {
    const uint64_t offset = random() % 300;
    const uint64_t block_count = 1 + random() % max_blocks;
    const uint64_t begin = random() % 4 == 0 ? kAllBlocks.end - block_count - offset : offset;
    return {begin, begin + block_count};
  };
  ExtentBuffer buffer;
  BlockMap expected;
  for (uint64_t step = 1; step <= 5000; ++step) {
    const BlockRange blocks = draw_range(random() % 2 == 0 ? 2 : 20);
    std::vector<uint32_t> checksums(blocks.size());
    std::ranges::generate(checksums, std::ref(random));
    StoredExtent extent{blocks, {1, step}};
    if (random() % 4 != 0) {
      extent.address = step << 20;
      extent.checksum_bytes = get_object_bytes(checksums.front()).data();
    }
    if (random() % 8 == 0) {
      buffer.remove_range(blocks);
      expected.erase(expected.lower_bound(blocks.begin), expected.lower_bound(blocks.end));
    } else {
      buffer.assign_extent(extent);
      add_blocks(extent, expected);
    }
    const BlockRange query = draw_range(30);
    ASSERT_EQ(list_blocks(buffer, query), BlockMap(expected.lower_bound(query.begin), expected.lower_bound(query.end)));
    ASSERT_EQ(list_blocks(buffer, kAllBlocks), expected);
    ASSERT_EQ(buffer.get_data_block_count(), std::ranges::count_if(expected, [](const auto& block) {
                return std::get<BlockAddress>(block.second) != kNoAddress;
              }));
  }
}

}  // namespace
}  // namespace fedpool::store

#include "replication/hot_block_cache.h"

#include <gtest/gtest.h>

#include "base/units.h"

namespace fedpool::replication {
namespace {

constexpr store::ObjectId kObjectId{GrantId{1}, VolumeId{1}};
constexpr BlockRange kHotBlocks{10, 12};

store::BlockData make_contents(BlockRange blocks, uint64_t sequence) {
  Buffer data = Buffer::allocate(blocks.size() * kBlockBytes);
  for (size_t index = 0; index < data.size(); ++index) data.data()[index] = sequence + index / kBlockBytes;
  return {.extents = {{blocks, {1, sequence}}}, .data = data, .checksums = compute_block_checksums(data)};
}

TEST(HotBlockCache, ServesRepeatedReadsOfTheSameObjectAndVersionOnly) {
  HotBlockCache cache;
  const store::BlockData expected = make_contents(kHotBlocks, 1);
  for (int count = 0; count < 2; ++count) {
    EXPECT_FALSE(cache.find_blocks(kObjectId, kHotBlocks, expected.extents));
    cache.record_read(kObjectId, kHotBlocks, expected);
  }
  const store::BlockData actual = cache.find_blocks(kObjectId, kHotBlocks, expected.extents).value();
  EXPECT_TRUE(std::ranges::equal(actual.data, expected.data));
  EXPECT_EQ(actual.checksums, expected.checksums);
  EXPECT_FALSE(cache.find_blocks(kObjectId, kHotBlocks, {{{10, 11}, {1, 1}}, {{11, 12}, {1, 2}}}));
  EXPECT_FALSE(cache.find_blocks({GrantId{2}, VolumeId{0}}, kHotBlocks, expected.extents));
}

TEST(HotBlockCache, ScanDoesNotEvictAHotBlock) {
  HotBlockCache cache;
  const store::BlockData hot = make_contents(kHotBlocks, 1);
  for (int count = 0; count < 2; ++count) cache.record_read(kObjectId, kHotBlocks, hot);
  for (uint64_t block = 100; block < 10000; ++block) {
    if (block % 100 == 0) ASSERT_TRUE(cache.find_blocks(kObjectId, kHotBlocks, hot.extents));
    cache.record_read(kObjectId, {block, block + 1}, make_contents({block, block + 1}, 1));
  }
}

}  // namespace
}  // namespace fedpool::replication

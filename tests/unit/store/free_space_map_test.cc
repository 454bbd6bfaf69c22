#include "store/allocator/free_space_map.h"

#include <gtest/gtest.h>

namespace fedpool::store {
namespace {

TEST(FreeSpaceMapTest, FindsARunOfAnyLengthAtAnyOffset) {
  constexpr BlockRun kRegion{100, FreeSpaceMap::kGroupBlocks};
  FreeSpaceMap map(kRegion);
  ASSERT_TRUE(map.mark_used(kRegion));
  for (BlockAddress address = kRegion.address; address < kRegion.get_end(); ++address) {
    for (BlockRun run{address, 1}; kRegion.contains(run); ++run.block_count) {
      map.mark_free(run);
      ASSERT_EQ(map.find_shortest_run(1), run);
      ASSERT_EQ(map.find_shortest_run(run.block_count), run);
      ASSERT_EQ(map.find_shortest_run(run.block_count + 1), std::nullopt);
      ASSERT_TRUE(map.mark_used(run));
    }
  }
}

TEST(FreeSpaceMapTest, SearchesAndCountsSkipTheWithheldZone) {
  constexpr uint32_t kGroupBlocks = FreeSpaceMap::kGroupBlocks;
  constexpr BlockRun kRegion{100, 10000 * kGroupBlocks};
  BlockBitmap used_blocks(kRegion.get_end());
  used_blocks.set_blocks(kRegion, /*is_used=*/true);
  const auto get_free_run = [&](uint32_t group_index) {
    return BlockRun{kRegion.address + group_index * kGroupBlocks + 7, 2};
  };
  for (const uint32_t index : {3, 300, 700, 9000}) used_blocks.set_blocks(get_free_run(index), /*is_used=*/false);
  FreeSpaceMap map(kRegion, used_blocks);

  map.withhold_zone({kRegion.address + kGroupBlocks, 700 * kGroupBlocks});
  EXPECT_EQ(map.get_free_block_count(), 2);
  EXPECT_EQ(map.take_prefix(map.find_longest_run(), 2), get_free_run(9000));
  EXPECT_EQ(map.find_first_run(1), std::nullopt);
  map.withhold_zone({});
  EXPECT_EQ(map.get_free_block_count(), 6);
  EXPECT_EQ(map.find_first_run(1), get_free_run(3));
}

}  // namespace
}  // namespace fedpool::store

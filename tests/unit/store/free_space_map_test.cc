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
      const uint64_t cell_begin = kRegion.address + round_up(address - kRegion.address, kCellBlocks);
      const uint64_t cell_end = run.get_end() - (run.get_end() - kRegion.address) % kCellBlocks;
      const bool has_cell = cell_begin < cell_end;
      const SpaceKind kind = has_cell ? SpaceKind::kCells : SpaceKind::kHoles;
      const BlockRun expected = has_cell ? BlockRun{cell_begin, cell_end - cell_begin} : run;
      ASSERT_EQ(map.find_shortest_run(kind, 1), expected);
      ASSERT_EQ(map.find_shortest_run(kind, expected.block_count), expected);
      ASSERT_EQ(map.find_shortest_run(kind, expected.block_count + 1), std::nullopt);
      ASSERT_EQ(map.get_hole_count(), run.block_count - (has_cell ? expected.block_count : 0));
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
  EXPECT_EQ(map.take_prefix(map.find_longest_run(SpaceKind::kHoles).value(), 2), get_free_run(9000));
  EXPECT_EQ(map.find_shortest_run(SpaceKind::kHoles, 1), std::nullopt);
  map.withhold_zone({});
  EXPECT_EQ(map.get_free_block_count(), 6);
  EXPECT_EQ(map.find_shortest_run(SpaceKind::kHoles, 1), get_free_run(3));
}

}  // namespace
}  // namespace fedpool::store

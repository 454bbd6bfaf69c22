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

}  // namespace
}  // namespace fedpool::store

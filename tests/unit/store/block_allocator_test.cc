#include "store/allocator/block_allocator.h"

#include <gtest/gtest.h>

namespace fedpool::store {
namespace {

// The first segment turns the remainder of the cell into holes, which the zone withholds.
TEST(BlockAllocatorTest, PlacesAPreparedCommitWhoseOnlyFreeCellIsInTheWithheldZone) {
  const Geometry geometry = compute_geometry(kMinDeviceBytes);
  const BlockIndex index(geometry.data.get_end(), kMiB);
  const StoreOptions options;
  BlockAllocator allocator(geometry, index, options);
  const BlockRun cell{geometry.data.address, kCellBlocks};
  ASSERT_TRUE(allocator.get_data_space().mark_used(geometry.data));
  allocator.free_run(cell);
  allocator.get_data_space().withhold_zone({cell.address, FreeSpaceMap::kGroupBlocks});

  ASSERT_TRUE(allocator.prepare_blocks(2));
  WriteRecord logged;
  WriteRecord stray;
  const std::array segments{Segment{&logged, 1, BlockUse::kLog}, Segment{&stray, 1, BlockUse::kStray}};
  allocator.allocate_commit(segments);
  EXPECT_EQ(logged.runs, (RunList{{cell.address, 1}}));
  EXPECT_EQ(stray.runs, (RunList{{cell.address + 1, 1}}));
}

}  // namespace
}  // namespace fedpool::store

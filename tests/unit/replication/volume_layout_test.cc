#include "replication/volume_layout.h"

#include <gtest/gtest.h>

namespace fedpool::replication {
namespace {

TEST(VolumeLayout, CompactionKeepsTheOrderOfShards) {
  const std::vector<std::pair<std::vector<uint32_t>, bool>> cases = {
      {{0, 1, 7, 8, 15}, true}, {{2, 1, 0}, false}, {{1, 1, 2}, false}, {{5, 1000}, false}};
  for (const auto& [indices, expects_bitmap] : cases) {
    proto::PoolLayout layout;
    proto::VolumeLayout& volume = *layout.add_volumes();
    volume.add_segments()->set_row_count(3);
    volume.mutable_segments(0)->mutable_shard_indices()->Assign(indices.begin(), indices.end());
    compact_volume(volume);
    EXPECT_EQ(volume.segments(0).shard_indices().empty(), expects_bitmap);
    EXPECT_EQ(list_shard_indices(volume.segments(0)), indices);
  }
}

}  // namespace
}  // namespace fedpool::replication

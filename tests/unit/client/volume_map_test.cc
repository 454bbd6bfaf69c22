#include "client/volume/volume_map.h"

#include <gtest/gtest.h>

#include <map>
#include <set>

#include "base/units.h"
#include "replication/control_block.h"

namespace fedpool::client {
namespace {

constexpr uint64_t kBlockCount = (3 * 3 + 2 * 2) * 4;

proto::VolumeLayout make_layout() {
  proto::VolumeLayout layout;
  layout.set_size_bytes(kBlockCount * kBlockBytes);
  layout.set_stripe_blocks(4);
  for (const std::vector<uint32_t>& shard_indices : {std::vector<uint32_t>{0, 1, 2}, {7, 1}}) {
    proto::VolumeSegment& segment = *layout.add_segments();
    segment.set_row_count(shard_indices.size());
    segment.mutable_shard_indices()->Assign(shard_indices.begin(), shard_indices.end());
  }
  return layout;
}

TEST(VolumeMap, EveryRangeMapsToExactlyTheBlocksOfItsStripes) {
  const VolumeMap map = *VolumeMap::create(make_layout());
  for (uint64_t begin = 0; begin < kBlockCount; ++begin) {
    std::set<std::pair<uint32_t, uint64_t>> expected;
    for (uint64_t end = begin + 1; end <= kBlockCount; ++end) {
      const ShardRange last = map.map_stripe({end - 1, end});
      ASSERT_TRUE(expected.emplace(last.shard_index, last.blocks.begin).second);
      std::set<std::pair<uint32_t, uint64_t>> actual;
      for (const auto& [shard_index, blocks] : map.map_range({begin, end})) {
        for (uint64_t block = blocks.begin; block < blocks.end; ++block) actual.emplace(shard_index, block);
      }
      ASSERT_EQ(actual, expected) << "begin=" << begin << " end=" << end;
    }
  }
}

TEST(VolumeMap, ServesWhatHasAddressesOfAVolumeWithOver16TiBInOneShard) {
  proto::VolumeLayout layout = make_layout();
  const VolumeMap earlier_map = *VolumeMap::create(layout);
  proto::VolumeSegment& segment = *layout.add_segments();
  segment.set_row_count(kAllBlocks.end / layout.stripe_blocks());
  segment.add_shard_indices(1);
  layout.set_size_bytes(layout.size_bytes() + kAllBlocks.end * kBlockBytes);

  const VolumeMap map = VolumeMap::create(layout).value();
  EXPECT_TRUE(earlier_map.is_prefix_of(map));
  const uint64_t end_block = map.get_size_bytes() / kBlockBytes;
  EXPECT_EQ(map.map_stripe({end_block - 1, end_block}).blocks.end, replication::kControlBlockIndex);
  layout.mutable_source()->set_size_bytes(layout.size_bytes());
  EXPECT_FALSE(VolumeMap::create(layout).ok());
}

TEST(VolumeMap, RefusesSizeBeyondItsSegments) {
  proto::VolumeLayout layout = make_layout();
  layout.set_size_bytes((kBlockCount + 1) * kBlockBytes);
  EXPECT_FALSE(VolumeMap::create(layout).ok());
}

}  // namespace
}  // namespace fedpool::client

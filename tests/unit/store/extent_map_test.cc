#include "store/index/extent_map.h"

#include <gtest/gtest.h>

#include "base/random.h"

namespace fedpool::store {
namespace {

using Block = std::pair<Version, BlockAddress>;

void store_blocks(const StoredExtent& extent, std::vector<Block>& blocks) {
  for (uint64_t index = extent.blocks.begin; index < extent.blocks.end; ++index) {
    blocks.at(index) = {extent.version, extent.clip_to({index, index + 1}).address};
  }
}

void check_range(const ExtentMap& map, const std::vector<Block>& model, BlockRange range, Version after) {
  std::vector<Block> expected(model.size());
  ExtentMap single_blocks;
  for (uint64_t index = range.begin; index < range.end; ++index) {
    const Version version = model[index].first;
    if (version > after) expected[index] = model[index];
    if (version != Version{}) ASSERT_TRUE(single_blocks.append_extent({{index, index + 1}, version}));
  }
  std::vector<Block> actual(model.size());
  map.visit_extents(range, after, [&](const StoredExtent& extent) {
    store_blocks(extent, actual);
    return true;
  });
  ASSERT_TRUE(actual == expected);
  ASSERT_EQ(map.get_digest(range), single_blocks.get_digest(kAllBlocks));
}

TEST(ExtentMapTest, MatchesBlockByBlockModel) {
  constexpr uint64_t kBlockCount = 5000;
  for (const uint64_t epoch_count : {1, 20, 1000000}) {
    Random random(epoch_count);
    const auto draw_range = [&](uint64_t max_blocks) {
      const uint64_t begin = random.draw_below(kBlockCount);
      return BlockRange{begin, std::min(kBlockCount, begin + 1 + random.draw_below(max_blocks))};
    };
    ExtentMap map;
    std::vector<Block> model(kBlockCount);
    for (uint64_t step = 1; step <= 100000; ++step) {
      StoredExtent extent{draw_range(random.draw_bool(0.003) ? 600 : 3)};
      if (random.draw_bool(0.1)) {
        map.erase_range(extent.blocks);
      } else {
        extent.version = {random.draw_below(epoch_count), step};
        if (extent.blocks.size() <= 256 && random.draw_bool(0.8)) extent.address = 1 + random.draw_below(1000000);
        map.assign_extent(extent);
      }
      store_blocks(extent, model);
      if (step % 200 != 0) continue;
      const Version after = random.draw_bool(0.5) ? Version{} : Version{epoch_count - 1, step - 50};
      ASSERT_NO_FATAL_FAILURE(check_range(map, model, draw_range(kBlockCount), after));
    }
    map.erase_range(kAllBlocks);
    EXPECT_EQ(map.get_extent_count(), 0);
    EXPECT_EQ(map.get_digest(kAllBlocks), 0);
  }
}

TEST(ExtentMapTest, DigestDependsOnWhichBlockHasWhichVersion) {
  const auto compute_digest = [](Version first, Version second) {
    ExtentMap map;
    map.assign_extent({{0, 1}, first});
    map.assign_extent({{1, 2}, second});
    return map.get_digest(kAllBlocks);
  };
  EXPECT_NE(compute_digest({1, 1}, {1, 2}), compute_digest({1, 2}, {1, 1}));
  EXPECT_NE(compute_digest({1, 1}, {1, 2}), compute_digest({1, 1}, {2, 1}));
}

}  // namespace
}  // namespace fedpool::store

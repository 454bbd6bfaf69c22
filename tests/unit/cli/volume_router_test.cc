#include "cli/volume_router.h"

#include <gtest/gtest.h>

#include <set>

namespace fedpool::cli {
namespace {

TEST(VolumeRouter, KeepsTheThreadOfEachVolumeBeyondItsTable) {
  constexpr size_t kVolumeCount = 150'000;
  VolumeRouter router(/*thread_count=*/3, /*pool_thread_count=*/3);
  const auto get_thread_index = [&](size_t index) { return router.get_thread_index({"db", std::to_string(index)}); };
  std::vector<size_t> thread_indices(kVolumeCount);
  for (size_t index = 0; index < kVolumeCount; ++index) thread_indices[index] = get_thread_index(index);
  for (size_t index = kVolumeCount; index-- > 0;) ASSERT_EQ(get_thread_index(index), thread_indices[index]) << index;
}

TEST(VolumeRouter, GivesEachPoolItsOwnThreadsWhileThereAreEnough) {
  for (const size_t volume_count : {1, 100}) {
    VolumeRouter router(/*thread_count=*/16, /*pool_thread_count=*/4);
    const size_t expected_count = std::min<size_t>(volume_count, 4);
    std::set<size_t> all_indices;
    for (size_t pool_index = 0; pool_index < 16 / expected_count; ++pool_index) {
      std::set<size_t> indices;
      for (size_t index = 0; index < volume_count; ++index)
        indices.insert(router.get_thread_index({std::to_string(pool_index), std::to_string(index)}));
      EXPECT_EQ(indices.size(), expected_count);
      all_indices.merge(indices);
    }
    EXPECT_EQ(all_indices.size(), 16) << "volume_count=" << volume_count;
  }
}

}  // namespace
}  // namespace fedpool::cli

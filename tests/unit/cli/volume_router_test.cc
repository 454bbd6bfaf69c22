#include "cli/volume_router.h"

#include <gtest/gtest.h>

namespace fedpool::cli {
namespace {

TEST(VolumeRouter, KeepsTheThreadOfEachVolumeBeyondItsTable) {
  constexpr size_t kVolumeCount = 150'000;
  VolumeRouter router(/*thread_count=*/3);
  const auto get_thread_index = [&](size_t index) { return router.get_thread_index({"db", std::to_string(index)}); };
  std::vector<size_t> thread_indices(kVolumeCount);
  for (size_t index = 0; index < kVolumeCount; ++index) thread_indices[index] = get_thread_index(index);
  for (size_t index = kVolumeCount; index-- > 0;) ASSERT_EQ(get_thread_index(index), thread_indices[index]) << index;
}

}  // namespace
}  // namespace fedpool::cli

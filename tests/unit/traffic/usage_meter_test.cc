#include "traffic/usage_meter.h"

#include <gtest/gtest.h>

#include <algorithm>
#include <array>
#include <numeric>

#include "base/random.h"

namespace fedpool::traffic {
namespace {

TEST(UsageMeter, SessionsThatStartTogetherSpreadTheirBatches) {
  Random random(1);
  std::array<int, 21> batch_counts{};  // By second.
  for (int session = 0; session < 100; ++session) {
    UsageMeter meter(random());
    for (size_t second = 0; second < batch_counts.size(); ++second) {
      meter.record_request(VolumeId{1}, /*is_write=*/true, kBlockBytes, 1ms);
      if (const proto::UsageBatch* batch = meter.get_batch(TimePoint() + static_cast<int>(second) * 1s)) {
        ++batch_counts[second];
        ASSERT_TRUE(meter.confirm_batch(batch->sequence()));
      }
    }
  }
  EXPECT_LE(std::ranges::max(batch_counts), 20);
  EXPECT_EQ(std::accumulate(batch_counts.begin(), batch_counts.end(), 0), 200);
}

}  // namespace
}  // namespace fedpool::traffic

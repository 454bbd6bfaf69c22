#include "runtime/linux/polling_policy.h"

#include <gtest/gtest.h>

namespace fedpool {
namespace {

TEST(PollingPolicy, PollsOnlyBrieflyAndUnderDenseTraffic) {
  PollingPolicy policy(100us);
  TimePoint now;
  for (const Duration gap : {10'000us, 50us, 10'000us}) {
    for (int count = 0; count < 100; ++count) policy.record_input(now += gap);
    EXPECT_EQ(policy.should_poll(now + 99us), gap == 50us);
    EXPECT_FALSE(policy.should_poll(now + 100us));
  }
}

}  // namespace
}  // namespace fedpool

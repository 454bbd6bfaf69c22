#include "runtime/linux/polling_policy.h"

#include <gtest/gtest.h>

namespace fedpool {
namespace {

class PollingPolicyTest : public testing::Test {
 protected:
  void record_waits(Duration wait_time) {
    for (int count = 0; count < 500; ++count) {
      policy.should_poll(now);
      policy.record_input(now += wait_time);
    }
  }

  PollingPolicy policy{100us};
  TimePoint now;
};

TEST_F(PollingPolicyTest, PollsOnlyBrieflyAndUnderDenseTraffic) {
  EXPECT_FALSE(policy.should_poll(now));
  for (const Duration wait_time : {10'000us, 40us, 60us}) {
    record_waits(wait_time);
    EXPECT_EQ(policy.should_poll(now), wait_time == 40us);
    EXPECT_EQ(policy.should_poll(now += 99us), wait_time == 40us);
    EXPECT_FALSE(policy.should_poll(now += 1us));
  }
}

TEST_F(PollingPolicyTest, NeverPollsWithZeroDuration) {
  policy = PollingPolicy(0us);
  record_waits(0us);
  EXPECT_FALSE(policy.should_poll(now));
}

TEST_F(PollingPolicyTest, SuspendsPollingAfterLongYields) {
  for (const Duration yield_time : {100us, 3000us}) {
    for (int count = 0; count < 4; ++count, now += yield_time) policy.record_yield(now, now + yield_time);
    record_waits(10us);
    EXPECT_EQ(policy.should_poll(now), yield_time == 100us);
  }
  now += 1s;
  record_waits(10us);
  EXPECT_TRUE(policy.should_poll(now));
}

}  // namespace
}  // namespace fedpool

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

  PollingPolicy policy{300us};
  TimePoint now;
};

TEST_F(PollingPolicyTest, PollsOnlyBrieflyAndUnderDenseTraffic) {
  EXPECT_FALSE(policy.should_poll(now));
  for (const Duration wait_time : {10'000us, 40us, 60us}) {
    record_waits(wait_time);
    EXPECT_EQ(policy.should_poll(now), wait_time == 40us);
    EXPECT_EQ(policy.should_poll(now += 299us), wait_time == 40us);
    EXPECT_FALSE(policy.should_poll(now += 1us));
  }
}

TEST_F(PollingPolicyTest, NeverPollsWithZeroDuration) {
  policy = PollingPolicy(0us);
  record_waits(0us);
  EXPECT_FALSE(policy.should_poll(now));
}

TEST_F(PollingPolicyTest, PollsOnRequestUntilTheDeadline) {
  policy = PollingPolicy(0us);
  policy.request_polling(now + 1ms);
  EXPECT_TRUE(policy.should_poll(now += 999us));
  EXPECT_FALSE(policy.should_poll(now += 1us));
}

TEST_F(PollingPolicyTest, PollsForFrequentPolledRequestsUnlessDisabled) {
  for (const Duration max_duration : {0us, 300us}) {
    policy = PollingPolicy(max_duration, [] { return 0; });
    policy.set_device_busy(true);
    for (const Duration interval : {800us, 1200us}) {
      for (int count = 0; count < 100; ++count) policy.record_polled_request(now += interval);
      EXPECT_EQ(policy.should_poll(now + interval), max_duration > 0us && interval == 800us);
      EXPECT_FALSE(policy.should_poll(now + 2ms));
    }
  }
}

TEST_F(PollingPolicyTest, ServersOfOneHostPollOnAtMostHalfOfItsProcessors) {
  constexpr int kServerCount = 12;
  std::vector<PollingPolicy> servers;
  size_t current_index = 0;
  int processor_count = 0;
  const auto count_polling = [&] {
    return std::ranges::count_if(servers, [&](const PollingPolicy& server) { return server.is_requested(now); });
  };
  const auto read_load = [&] {
    return static_cast<double>(count_polling() + (servers[current_index].is_requested(now) ? 0 : 1)) / processor_count;
  };
  servers.resize(kServerCount, PollingPolicy(300us, read_load));
  for (const int count : {8, 32, 16}) {
    processor_count = count;
    for (const TimePoint end_time = now + 1s; now < end_time; current_index = (current_index + 1) % kServerCount)
      servers[current_index].record_polled_request(now += 50us);
    EXPECT_LE(count_polling(), processor_count / 2);
    EXPECT_GE(count_polling(), std::min(kServerCount, processor_count / 2));
  }
}

TEST_F(PollingPolicyTest, PipelinedLoopPollsBrieflyAndOnlyOnASpareCore) {
  for (const double load : {0.5, 0.6}) {
    policy = PollingPolicy(0us, [load] { return load; });
    EXPECT_FALSE(policy.should_poll(now));
    policy.set_pipelined(true);
    EXPECT_EQ(policy.should_poll(now += 499us), load == 0.5);
    EXPECT_FALSE(policy.should_poll(now += 1us));
  }
}

TEST(HostLoad, CountsTheCallingThread) { EXPECT_GT(read_host_load(), 0); }

TEST_F(PollingPolicyTest, IgnoresARequestAfterALongYield) {
  policy.record_yield(now, now + 20ms);
  policy.request_polling(now + 21ms);
  EXPECT_FALSE(policy.should_poll(now + 20ms));
}

TEST_F(PollingPolicyTest, SleepsWhileTheDeviceIsBusy) {
  record_waits(10us);
  for (const bool is_busy : {true, false}) {
    policy.set_device_busy(is_busy);
    EXPECT_EQ(policy.should_poll(now), !is_busy);
  }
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

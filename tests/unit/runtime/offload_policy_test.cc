#include "runtime/linux/offload_policy.h"

#include <gtest/gtest.h>

namespace fedpool {
namespace {

struct OffloadPolicyTest : testing::Test {
  // Runs a workload with the given rates in MiB/s for `duration`, and returns the offloaded fraction of that time.
  double run_workload(Duration duration, uint64_t local_rate, uint64_t offloaded_rate, double wait_fraction = 0) {
    constexpr Duration kInterval = 20ms;
    Duration offloaded_time{};
    for (const TimePoint end_time = now + duration; now < end_time;) {
      if (policy.should_offload()) offloaded_time += kInterval;
      const uint64_t loop_rate = policy.should_offload() ? offloaded_rate : local_rate;
      policy.record_interval({now += kInterval, kInterval, from_seconds(wait_fraction * to_seconds(kInterval)),
                              loop_rate * kMiB / (1s / kInterval),
                              process_rate.value_or(loop_rate) * kMiB / (1s / kInterval)});
    }
    return to_seconds(offloaded_time) / to_seconds(duration);
  }

  OffloadPolicy policy;
  TimePoint now;
  std::optional<uint64_t> process_rate;  // Null if there is no other loop.
};

TEST_F(OffloadPolicyTest, RequiresALoopThatPayloadsSaturate) {
  EXPECT_EQ(run_workload(10s, 1000, 2000, 0.5), 0);
  EXPECT_EQ(run_workload(10s, 100, 2000), 0);
  EXPECT_GT(run_workload(60s, 1000, 2000), 0.97);
}

TEST_F(OffloadPolicyTest, StopsWhenTheLoadFalls) {
  run_workload(1s, 1000, 2000);
  run_workload(400ms, 500, 500, 0.5);
  EXPECT_FALSE(policy.should_offload());
}

TEST_F(OffloadPolicyTest, CorrectsAnUnderestimateOfTheLoop) {
  run_workload(100ms, 500, 1000);
  EXPECT_TRUE(policy.should_offload());
  EXPECT_LT(run_workload(60s, 1000, 1000), 0.07);
}

TEST_F(OffloadPolicyTest, RetriesRarelyWithoutAGain) {
  EXPECT_LT(run_workload(60s, 1000, 1100), 0.07);
  EXPECT_GT(run_workload(60s, 1000, 2000), 0.85);
}

TEST_F(OffloadPolicyTest, RetriesAtOnceForANewLoad) {
  run_workload(60s, 1000, 1000);
  run_workload(400ms, 0, 0, 1);
  EXPECT_GT(run_workload(500ms, 1000, 2000), 0.8);
}

TEST_F(OffloadPolicyTest, RequiresALargeShareOfTheProcessRate) {
  process_rate = 4000;
  EXPECT_EQ(run_workload(10s, 1000, 2000), 0);
}

TEST_F(OffloadPolicyTest, IgnoresAGainThatOtherLoopsLose) {
  process_rate = 2000;
  EXPECT_LT(run_workload(60s, 1000, 2000), 0.07);
}

}  // namespace
}  // namespace fedpool

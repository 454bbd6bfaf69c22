#include "rpc/round_trip_median.h"

#include <gtest/gtest.h>

namespace fedpool::rpc {
namespace {

TEST(RoundTripMedian, IgnoresAMinorityOfLateCalls) {
  RoundTripMedian median;
  for (int index = 0; index < 100; ++index) {
    median.add_sample(index % 3 == 0 ? 2s : 1ms);
    EXPECT_EQ(median.extend_delay(25ms, kTimeoutRoundTripCount), 25ms);
  }
}

TEST(RoundTripMedian, ExtendsDelaysDuringAnOverloadOnly) {
  RoundTripMedian median;
  for (int index = 0; index < 20; ++index) median.add_sample(100ms);
  EXPECT_TRUE(median.is_overloaded());
  EXPECT_GT(median.extend_delay(25ms, kHedgeRoundTripCount), 200ms);
  for (int index = 0; index < 20; ++index) median.add_sample(1ms);
  EXPECT_FALSE(median.is_overloaded());
  EXPECT_EQ(median.extend_delay(25ms, kHedgeRoundTripCount), 25ms);
}

}  // namespace
}  // namespace fedpool::rpc

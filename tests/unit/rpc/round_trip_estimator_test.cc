#include "rpc/round_trip_estimator.h"

#include <gtest/gtest.h>

namespace fedpool::rpc {
namespace {

TEST(RoundTripEstimator, IgnoresAMinorityOfLateCalls) {
  RoundTripEstimator estimator;
  for (int index = 0; index < 100; ++index) {
    estimator.add_sample(std::to_string(index), index % 3 == 0 ? 2s : 1ms, {});
    EXPECT_EQ(estimator.extend_delay(25ms, kTimeoutRoundTripCount), 25ms);
  }
}

TEST(RoundTripEstimator, IgnoresASlowPeerThatSuppliesEverySample) {
  RoundTripEstimator estimator;
  for (int index = 0; index < 100; ++index) estimator.add_sample("manager", 1s, {});
  EXPECT_EQ(estimator.get_median(), 0s);
}

TEST(RoundTripEstimator, ExtendsDelaysDuringAnOverloadOnly) {
  RoundTripEstimator estimator;
  for (int index = 0; index < 20; ++index) estimator.add_sample(std::to_string(index), 100ms, {});
  EXPECT_TRUE(estimator.is_overloaded());
  EXPECT_GT(estimator.extend_delay(25ms, kHedgeRoundTripCount), 200ms);
  for (int index = 0; index < 20; ++index) estimator.add_sample("manager", 1ms, {});
  EXPECT_FALSE(estimator.is_overloaded());
  EXPECT_EQ(estimator.extend_delay(25ms, kHedgeRoundTripCount), 25ms);
}

TEST(RoundTripEstimator, PeakRisesAtOnceUpToItsLimitAndDecays) {
  RoundTripEstimator estimator;
  estimator.add_sample("first", 1min, TimePoint(0s));
  estimator.add_sample("second", 1ms, TimePoint(0s));
  EXPECT_EQ(estimator.get_peak(TimePoint(0s)), 1s);
  EXPECT_EQ(estimator.get_peak(TimePoint(30s)), 250ms);
}

}  // namespace
}  // namespace fedpool::rpc

#include "rpc/round_trip_estimator.h"

#include <gtest/gtest.h>

#include "rpc/connection_budget.h"

namespace fedpool::rpc {
namespace {

TEST(RoundTripEstimator, IgnoresAMinorityOfLateCalls) {
  RoundTripEstimator estimator;
  for (int index = 0; index < 100; ++index) {
    estimator.add_sample(std::to_string(index), index % 3 == 0 ? 2s : 1ms);
    EXPECT_EQ(estimator.extend_delay(25ms, kTimeoutRoundTripCount), 25ms);
  }
}

TEST(RoundTripEstimator, IgnoresASlowPeerThatSuppliesEverySample) {
  RoundTripEstimator estimator;
  for (int index = 0; index < 100; ++index) estimator.add_sample("manager", 1s);
  EXPECT_EQ(estimator.get_median(), 0s);
}

TEST(RoundTripEstimator, ExtendsDelaysDuringAnOverloadOnly) {
  RoundTripEstimator estimator;
  for (int index = 0; index < 20; ++index) estimator.add_sample(std::to_string(index), 100ms);
  EXPECT_TRUE(estimator.is_overloaded());
  EXPECT_GT(estimator.extend_delay(25ms, kHedgeRoundTripCount), 200ms);
  for (int index = 0; index < 20; ++index) estimator.add_sample("manager", 1ms);
  EXPECT_FALSE(estimator.is_overloaded());
  EXPECT_EQ(estimator.extend_delay(25ms, kHedgeRoundTripCount), 25ms);
}

TEST(ConnectionBudget, AdmitsABurstAndThenFollowsTheRoundTrips) {
  RoundTripEstimator estimator;
  ConnectionBudget budget;
  const auto count_connections = [&](TimePoint now, Duration timeout) {
    int connection_count = 0;
    while (budget.reserve_connection(estimator, now, now + timeout)) ++connection_count;
    return connection_count;
  };
  EXPECT_EQ(count_connections(TimePoint(0s), 1us), 64);
  EXPECT_EQ(count_connections(TimePoint(0s), 1s), 999);
  for (int index = 0; index < 20; ++index) estimator.add_sample(std::to_string(index), 1s);
  EXPECT_EQ(count_connections(TimePoint(1min), 10s), 2);
}

}  // namespace
}  // namespace fedpool::rpc

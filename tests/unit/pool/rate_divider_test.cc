#include "pool/manager/rate_divider.h"

#include <gtest/gtest.h>

#include "pool/manager/rate_excess.h"

namespace fedpool::pool {
namespace {

constexpr double kUnlimited = RateDivider::kUnlimited;
constexpr TimePoint kStartTime = TimePoint() + 1h;

TEST(FairLevel, CapsOnlyTheLargestDemands) {
  EXPECT_EQ(compute_fair_level({10, kUnlimited, 500}, 100), 45);
  EXPECT_EQ(compute_fair_level({10, 20, 30}, 100), 70);
  EXPECT_EQ(compute_fair_level({}, 100), 100);
}

TEST(RateDivider, VolumeGetsNoMoreThroughSeveralSessions) {
  RateDivider divider;
  const RateDivider::Usage usage{.interval = 1s, .is_throttled = true};
  divider.record_usage(kStartTime, {VolumeId{1}, 1}, usage);
  for (const uint64_t session_id : {1, 2}) divider.record_usage(kStartTime, {VolumeId{2}, session_id}, usage);
  EXPECT_EQ(divider.compute_share(kStartTime, {VolumeId{1}, 1}, 100).fair_rate, 50);
  EXPECT_EQ(divider.compute_share(kStartTime, {VolumeId{2}, 1}, 100).fair_rate, 25);
}

TEST(RateDivider, SilentSessionLosesItsPart) {
  RateDivider divider;
  const RateDivider::Usage usage{.interval = 1s, .is_throttled = true};
  divider.record_usage(kStartTime, {VolumeId{1}, 1}, usage);
  divider.record_usage(kStartTime + 3s, {VolumeId{2}, 2}, usage);
  EXPECT_EQ(divider.compute_share(kStartTime + 3s, {VolumeId{2}, 2}, 100).fair_rate, 100);
}

// Two gateways report half a second apart. The whole rate moves from the first to the second at 5 s.
TEST(RateExcess, MovingDemandIsNoExcess) {
  RateExcess excess(4s);
  for (int index = 1; index <= 20; ++index) {
    const double end_s = index / 2.0;
    const double first_usage = std::clamp(6 - end_s, 0.0, 1.0);
    const TimePoint now = kStartTime + from_seconds(end_s);
    excess.add_usage(now, 1s, index % 2 == 0 ? first_usage : 1 - first_usage);
    EXPECT_LE(excess.get_peak_excess(now), 260ms) << "index=" << index;
  }
}

TEST(RateExcess, AccumulatesUpToItsBoundAndDrainsAtTheRate) {
  RateExcess excess(4s);
  excess.add_usage(kStartTime, 1s, 3);
  EXPECT_NEAR(to_seconds(excess.get_peak_excess(kStartTime)), 2, 0.01);
  EXPECT_EQ(excess.get_final_excess(kStartTime), 0s);
  EXPECT_NEAR(to_seconds(excess.get_final_excess(kStartTime + RateExcess::kReportLag + 1500ms)), 0.5, 0.01);
  excess.add_usage(kStartTime + 10s, 1s, 100);
  EXPECT_EQ(excess.get_peak_excess(kStartTime + 10s), 4s);
}

}  // namespace
}  // namespace fedpool::pool

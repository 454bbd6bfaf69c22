#include "pool/reconciler/late_server_tracker.h"

#include <gmock/gmock.h>

namespace fedpool::pool {
namespace {

constexpr ServerId kServerId{7};

struct LateServerTrackerTest : testing::Test {
  // Three gateways report once a second, and the first `late_count` of them name the server.
  void add_reports(Duration duration, uint64_t late_count, const std::set<ServerId>& silent_ids = {}) {
    for (const TimePoint end_time = now + duration; now < end_time; now += 1s) {
      for (uint64_t gateway_id = 0; gateway_id < 3; ++gateway_id) {
        tracker.add_report(gateway_id, gateway_id < late_count ? std::set{kServerId} : std::set<ServerId>(), silent_ids,
                           now);
      }
    }
  }

  LateServerTracker tracker;
  TimePoint now;
};

TEST_F(LateServerTrackerTest, NeedsMostGateways) {
  add_reports(1min, 1);
  EXPECT_FALSE(tracker.is_late(kServerId, now));
  add_reports(20s, 2);
  EXPECT_TRUE(tracker.is_late(kServerId, now));
}

TEST_F(LateServerTrackerTest, IgnoresSilenceAndInterruptedReports) {
  add_reports(1min, 3, {kServerId});
  add_reports(10s, 3);
  add_reports(1s, 0);
  add_reports(10s, 3);
  EXPECT_THAT(tracker.list_excluded_servers(now), testing::IsEmpty());
}

TEST_F(LateServerTrackerTest, ExcludesAServerForSomeTimeAfterItsLastReport) {
  add_reports(20s, 3);
  add_reports(1min, 0);
  EXPECT_FALSE(tracker.is_late(kServerId, now));
  EXPECT_THAT(tracker.list_excluded_servers(now), testing::ElementsAre(kServerId));
  EXPECT_THAT(tracker.list_excluded_servers(now + 10min), testing::IsEmpty());
}

TEST_F(LateServerTrackerTest, ExcludesAServerFromMissingStandbysForHalfAsLongAsItWasLate) {
  add_reports(20s, 3);
  add_reports(1min, 0);
  EXPECT_THAT(tracker.list_excluded_servers(now, /*is_for_missing_standby=*/true), testing::IsEmpty());
  add_reports(20s, 3);
  EXPECT_THAT(tracker.list_excluded_servers(now + 45s, true), testing::ElementsAre(kServerId));
  EXPECT_THAT(tracker.list_excluded_servers(now + 55s, true), testing::IsEmpty());
}

}  // namespace
}  // namespace fedpool::pool

#include "pool/manager/traffic_monitor.h"

#include <gmock/gmock.h>

namespace fedpool::pool {
namespace {

constexpr TimePoint kStart{};

proto::ReportTrafficRequest make_report(uint64_t gateway_id, uint64_t request_count, uint64_t late_count) {
  proto::ReportTrafficRequest report;
  report.set_gateway_id(gateway_id);
  report.set_interval_us(1'000'000);
  report.set_read_units(static_cast<double>(request_count));
  report.set_within_budget_count(request_count);
  report.set_late_count(late_count);
  return report;
}

TEST(TrafficMonitor, FewLateRequestsAreNoMissedP99) {
  EXPECT_FALSE((TrafficSummary{.within_budget_count = 30, .late_count = 8}).has_missed_p99());
  EXPECT_FALSE((TrafficSummary{.within_budget_count = 100'000, .late_count = 1050}).has_missed_p99());
  EXPECT_TRUE((TrafficSummary{.within_budget_count = 100'000, .late_count = 1200}).has_missed_p99());
}

TEST(TrafficMonitor, SumsGatewaysAndExpiresTheirReports) {
  TrafficMonitor monitor;
  monitor.add_report(kStart, make_report(1, 1000, 500), 1);
  monitor.add_report(kStart, make_report(2, 200, 0), 1);
  EXPECT_EQ(monitor.get_summary(kStart + 1s).iops, 1200);
  EXPECT_EQ(monitor.get_summary(kStart + 10s).iops, 0);
  EXPECT_TRUE(monitor.get_summary(kStart + 29s).has_missed_p99());
  EXPECT_FALSE(monitor.get_summary(kStart + 31s).has_missed_p99());
}

TEST(TrafficMonitor, CombinesShortReportsIntoARate) {
  TrafficMonitor monitor;
  proto::ReportTrafficRequest report = make_report(1, 20, 0);
  report.set_interval_us(100'000);
  report.set_p99_us(700);
  for (int index = 0; index < 100; ++index) monitor.add_report(kStart + index * 100ms, report, 1);
  EXPECT_DOUBLE_EQ(monitor.get_summary(kStart + 10s).iops, 200);
  EXPECT_EQ(monitor.get_summary(kStart + 10s).p99_us, 700);
}

TEST(TrafficMonitor, SkewLastsOnlyIfTwoPeriodsAgree) {
  TrafficMonitor monitor;
  const auto run_period = [&](uint32_t busy_shard_index, float units) {
    proto::ReportTrafficRequest report;
    (*report.mutable_shard_units())[busy_shard_index] = units;
    (*report.mutable_shard_units())[99] = units;
    monitor.add_report(kStart, report, 2);
    return monitor.take_lasting_distribution(100);
  };
  EXPECT_FALSE(run_period(0, 500));
  EXPECT_FALSE(run_period(1, 500));
  EXPECT_THAT(run_period(1, 500), testing::Optional(testing::ElementsAre(0, 1000)));
  EXPECT_FALSE(run_period(1, 50));
}

TEST(TrafficMonitor, RaisedTargetDiscardsTheLateCounts) {
  TrafficMonitor monitor;
  monitor.set_target_p99(kStart, 50);
  monitor.add_report(kStart, make_report(1, 1000, 500), 1);
  monitor.set_target_p99(kStart + 1s, 10'000);
  monitor.add_report(kStart + 2s, make_report(1, 1000, 500), 1);
  EXPECT_FALSE(monitor.get_summary(kStart + 2s).has_missed_p99());
  monitor.add_report(kStart + 5s, make_report(1, 1000, 500), 1);
  EXPECT_TRUE(monitor.get_summary(kStart + 5s).has_missed_p99());
}

TEST(TrafficMonitor, FewRequestsMissTheP99IfTheyStayLate) {
  TrafficMonitor monitor;
  for (int index = 0; index < 4; ++index) {
    EXPECT_FALSE(monitor.get_summary(kStart + index * 5s).has_missed_p99());
    monitor.add_report(kStart + index * 5s, make_report(1, 1, 1), 1);
  }
  EXPECT_TRUE(monitor.get_summary(kStart + 15s).has_missed_p99());
  EXPECT_EQ(monitor.get_miss_end_time(), kStart + kLatencyWindow);
}

TEST(TrafficMonitor, TimeoutCountsAsRecurringUntilARequestSucceeds) {
  TrafficMonitor monitor;
  proto::ReportTrafficRequest report;
  report.set_write_count(1);
  report.set_error_count(1);
  report.set_latency_sum_us(25s / 1us);
  monitor.add_report(kStart, report, 1);
  EXPECT_TRUE(monitor.get_summary(kStart + 26s).has_recurring_errors());
  EXPECT_FALSE(monitor.get_summary(kStart + 31s).has_recurring_errors());
  report.clear_error_count();
  monitor.add_report(kStart + 27s, report, 1);
  EXPECT_FALSE(monitor.get_summary(kStart + 27s).has_recurring_errors());
}

}  // namespace
}  // namespace fedpool::pool

#include "traffic/traffic_meter.h"

#include <gtest/gtest.h>

#include "pool/state/slo_history.h"

namespace fedpool::traffic {
namespace {

TEST(TrafficMeter, P99IsPerIoUnitAndHistogramIsPerRequest) {
  TrafficMeter meter;
  meter.record_request({.io_units = 100, .latency = 100ms, .is_within_budget = true}, 10ms);
  const proto::ReportTrafficRequest report = meter.take_report();
  EXPECT_EQ(report.late_count(), 0);
  EXPECT_NEAR(report.p99_us(), 1000, 100);
  // The last bucket ends at 2^17 us.
  EXPECT_EQ(report.latency_counts_size() - 1 + pool::kFirstLatencyExponent, 17);
}

TEST(TrafficMeter, PendingRequestCountsOnlyInTheP99) {
  TrafficMeter meter;
  for (int index = 0; index < 50; ++index) meter.record_request({.io_units = 1, .latency = 1ms}, 10ms);
  meter.record_pending_request(1, 4s);
  const proto::ReportTrafficRequest report = meter.take_report();
  EXPECT_EQ(report.read_count(), 50);
  EXPECT_NEAR(report.p99_us(), 4e6, 4e5);
  EXPECT_EQ(meter.take_report().p99_us(), 0);
}

}  // namespace
}  // namespace fedpool::traffic

#pragma once

#include <absl/functional/function_ref.h>

#include <deque>
#include <map>
#include <optional>
#include <vector>

#include "base/units.h"
#include "pool/pool.pb.h"

namespace fedpool::pool {

inline constexpr Duration kLatencyWindow = 30s;
// This many separate periods with late or failed requests in one window degrade a pool.
inline constexpr uint32_t kRecurringPeriodCount = 4;
inline constexpr double kPermittedLateFraction = 0.01;

inline bool has_requests(const proto::ReportTrafficRequest& report) {
  return report.read_count() + report.write_count() + report.late_count() > 0;
}

struct TrafficSummary {
  // Of the last seconds.
  double iops = 0;
  uint64_t p99_us = 0;
  // Of the last kLatencyWindow.
  uint64_t within_budget_count = 0;
  uint64_t late_count = 0;
  uint64_t error_count = 0;
  // Of the seconds in which most requests were late, or one failed, the number that no single stall explains.
  uint32_t late_period_count = 0;
  uint32_t error_period_count = 0;
  bool has_unresolved_timeout = false;  // No request has succeeded since one timed out.

  // Whether more than 1% of the requests were late, by a margin or for a time that chance does not explain.
  [[nodiscard]] bool has_missed_p99() const;
  [[nodiscard]] bool has_recurring_errors() const;
};

// Aggregates the gateways' reports for one pool. Performs no I/O.
class TrafficMonitor {
 public:
  // A raise discards the late counts, which refer to the former target. Returns whether this is one.
  bool set_target_p99(TimePoint now, uint64_t p99_us);
  // `late` replaces the report's late_requests.
  void add_report(TimePoint now, const proto::ReportTrafficRequest& report, size_t shard_count,
                  const proto::LateRequests& late = {});
  // Covers the last kLatencyWindow.
  [[nodiscard]] proto::LateRequests get_late_requests(TimePoint now) const;
  [[nodiscard]] TrafficSummary get_summary(TimePoint now) const;
  // Returns until when the summary can show a missed p99 if no further request is late, or TimePoint::min().
  [[nodiscard]] TimePoint get_miss_end_time() const;

  // Ends a sampling period. Returns the I/O units by shard_index if this period and the previous one both had at least
  // `min_units`, and had a similar distribution.
  std::optional<std::vector<double>> take_lasting_distribution(double min_units);

 private:
  struct Sample {
    TimePoint time;
    TrafficSummary traffic;
    proto::LateRequests late_requests;
  };

  struct GatewayRate : Sample {
    // Of the reports that `traffic` does not include yet.
    double pending_units = 0;
    Duration pending_interval{};
    uint64_t pending_p99_us = 0;
  };

  // Sums the counts since `start_time`, newest first, and ends with the sample after which `is_complete` is true.
  [[nodiscard]] Sample sum_counts(TimePoint start_time,
                                  absl::FunctionRef<bool(const TrafficSummary&)> is_complete) const;

  uint64_t target_p99_us_ = 0;
  std::optional<TimePoint> timeout_time_;  // Reset by a successful request.
  TimePoint raise_time_ = TimePoint::min();
  std::map<uint64_t, GatewayRate> rates_by_gateway_;
  std::deque<Sample> counts_by_second_;
  std::vector<double> shard_units_;
  std::vector<double> previous_shard_units_;
};

}  // namespace fedpool::pool

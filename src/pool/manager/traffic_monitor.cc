#include "pool/manager/traffic_monitor.h"

#include <cmath>
#include <numeric>
#include <ranges>
#include <utility>

namespace fedpool::pool {
namespace {

constexpr Duration kRateLifetime = 3s;
// A report of stalled writes covers too short an interval for a rate.
constexpr Duration kMinRateInterval = 200ms;
constexpr double kStandardDeviationCount = 4;
// Late requests are not independent: one short stall delays every request in flight.
constexpr double kIgnoredLateCount = 20;
// The total variation distance up to which two distributions count as similar.
constexpr double kMaxDistributionDistance = 0.2;

}  // namespace

bool TrafficSummary::has_missed_p99() const {
  const double permitted_count = kPermittedLateFraction * static_cast<double>(within_budget_count);
  return static_cast<double>(late_count) >
         permitted_count + kStandardDeviationCount * std::sqrt(permitted_count) + kIgnoredLateCount;
}

bool TrafficMonitor::set_target_p99(TimePoint now, uint64_t p99_us) {
  const uint64_t previous_us = std::exchange(target_p99_us_, p99_us);
  if (previous_us == 0 || p99_us <= previous_us) return false;
  for (Sample& sample : counts_by_second_) sample.traffic.late_count = sample.traffic.within_budget_count = 0;
  raise_time_ = now;
  return true;
}

void TrafficMonitor::add_report(TimePoint now, const proto::ReportTrafficRequest& report, size_t shard_count) {
  std::erase_if(rates_by_gateway_, [&](const auto& entry) { return now > entry.second.time + kRateLifetime; });
  if (const double interval_s = static_cast<double>(report.interval_us()) / 1e6;
      interval_s >= to_seconds(kMinRateInterval)) {
    rates_by_gateway_[report.gateway_id()] = {
        now, {.iops = (report.read_units() + report.write_units()) / interval_s, .p99_us = report.p99_us()}};
  }

  while (!counts_by_second_.empty() && now > counts_by_second_.front().time + kLatencyWindow) {
    counts_by_second_.pop_front();
  }
  if (counts_by_second_.empty() || now >= counts_by_second_.back().time + 1s) counts_by_second_.push_back({now});
  TrafficSummary& counts = counts_by_second_.back().traffic;
  counts.within_budget_count += report.within_budget_count();
  // A gateway learns of a raise only from the response to a report.
  if (now > raise_time_ + kRateLifetime || report.max_latency_us() > target_p99_us_)
    counts.late_count += report.late_count();
  counts.error_count += report.error_count();

  shard_units_.resize(shard_count);
  for (const auto& [shard_index, units] : report.shard_units()) {
    if (shard_index < shard_count && std::isfinite(units) && units > 0) shard_units_[shard_index] += units;
  }
}

TrafficSummary TrafficMonitor::get_summary(TimePoint now) const {
  TrafficSummary summary;
  for (const auto& [gateway_id, sample] : rates_by_gateway_) {
    if (now > sample.time + kRateLifetime) continue;
    summary.iops += sample.traffic.iops;
    summary.p99_us = std::max(summary.p99_us, sample.traffic.p99_us);
  }
  for (const Sample& sample : counts_by_second_) {
    if (now > sample.time + kLatencyWindow) continue;
    summary.within_budget_count += sample.traffic.within_budget_count;
    summary.late_count += sample.traffic.late_count;
    summary.error_count += sample.traffic.error_count;
  }
  return summary;
}

TimePoint TrafficMonitor::get_miss_end_time() const {
  TrafficSummary remainder;
  for (const Sample& sample : std::views::reverse(counts_by_second_)) {
    remainder.within_budget_count += sample.traffic.within_budget_count;
    remainder.late_count += sample.traffic.late_count;
    if (remainder.has_missed_p99()) return sample.time + kLatencyWindow;
  }
  return TimePoint::min();
}

std::optional<std::vector<double>> TrafficMonitor::take_lasting_distribution(double min_units) {
  std::vector<double> earlier = std::exchange(previous_shard_units_, std::exchange(shard_units_, {}));
  const std::vector<double>& later = previous_shard_units_;
  const double earlier_total = std::reduce(earlier.begin(), earlier.end());
  const double later_total = std::reduce(later.begin(), later.end());
  if (std::min(earlier_total, later_total) < min_units || earlier.size() != later.size()) return std::nullopt;
  double distance = 0;
  for (size_t index = 0; index < later.size(); ++index) {
    distance += std::abs(earlier[index] / earlier_total - later[index] / later_total) / 2;
    earlier[index] += later[index];
  }
  if (distance > kMaxDistributionDistance) return std::nullopt;
  return earlier;
}

}  // namespace fedpool::pool

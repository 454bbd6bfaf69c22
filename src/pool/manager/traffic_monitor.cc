#include "pool/manager/traffic_monitor.h"

#include <cmath>
#include <numeric>
#include <ranges>
#include <utility>

#include "pool/state/late_requests.h"

namespace fedpool::pool {
namespace {

constexpr Duration kRateLifetime = 3s;
// A report of stalled writes covers too short an interval for a rate, so several are combined.
constexpr Duration kMinRateInterval = 800ms;
constexpr double kStandardDeviationCount = 4;
// Late requests are not independent: one short stall delays every request in flight.
constexpr double kIgnoredLateCount = 20;
// With few requests, the margin exceeds their number. A gateway reports a waiting request every 5 s.
constexpr Duration kMinPeriodDistance = 4s;
// A serial client that fails this slowly fails too rarely for kRecurringPeriodCount.
constexpr uint64_t kMinTimeoutUs = kLatencyWindow / kRecurringPeriodCount / 1us;
// The total variation distance up to which two distributions count as similar.
constexpr double kMaxDistributionDistance = 0.2;

}  // namespace

bool TrafficSummary::has_missed_p99() const {
  const double permitted_count = kPermittedLateFraction * static_cast<double>(within_budget_count);
  const double margin = late_period_count >= kRecurringPeriodCount
                            ? 0
                            : kStandardDeviationCount * std::sqrt(permitted_count) + kIgnoredLateCount;
  return static_cast<double>(late_count) > permitted_count + margin;
}

bool TrafficSummary::has_recurring_errors() const {
  return has_unresolved_timeout || error_period_count >= kRecurringPeriodCount;
}

bool TrafficMonitor::set_target_p99(TimePoint now, uint64_t p99_us) {
  const uint64_t previous_us = std::exchange(target_p99_us_, p99_us);
  if (previous_us == 0 || p99_us <= previous_us) return false;
  for (Sample& sample : counts_by_second_) {
    sample.traffic.late_count = sample.traffic.within_budget_count = 0;
    sample.late_requests.Clear();
  }
  raise_time_ = now;
  return true;
}

void TrafficMonitor::add_report(TimePoint now, const proto::ReportTrafficRequest& report, size_t shard_count,
                                const proto::LateRequests& late) {
  std::erase_if(rates_by_gateway_, [&](const auto& entry) { return now > entry.second.time + kRateLifetime; });
  GatewayRate& rate = rates_by_gateway_.try_emplace(report.gateway_id(), GatewayRate{{now}}).first->second;
  rate.pending_units += report.read_units() + report.write_units();
  rate.pending_interval += std::chrono::microseconds(report.interval_us());
  rate.pending_p99_us = std::max(rate.pending_p99_us, report.p99_us());
  if (rate.pending_interval >= kMinRateInterval) {
    rate = {{now, {.iops = rate.pending_units / to_seconds(rate.pending_interval), .p99_us = rate.pending_p99_us}}};
  }

  while (!counts_by_second_.empty() && now > counts_by_second_.front().time + kLatencyWindow) {
    counts_by_second_.pop_front();
  }
  if (counts_by_second_.empty() || now >= counts_by_second_.back().time + 1s) counts_by_second_.push_back({now});
  TrafficSummary& counts = counts_by_second_.back().traffic;
  counts.within_budget_count += report.within_budget_count();
  // A gateway learns of a raise only from the response to a report.
  if (now > raise_time_ + kRateLifetime || report.max_latency_us() > target_p99_us_) {
    counts.late_count += report.late_count();
    if (!late.counts().empty())
      add_late_requests(counts_by_second_.back().late_requests, late, kMaxReportedSourceCount);
  }
  counts.error_count += report.error_count();
  if (report.read_count() + report.write_count() > report.error_count()) {
    timeout_time_.reset();
  } else if (report.error_count() > 0 && report.latency_sum_us() / report.error_count() >= kMinTimeoutUs) {
    timeout_time_ = now;
  }

  shard_units_.resize(shard_count);
  for (const auto& [shard_index, units] : report.shard_units()) {
    if (shard_index < shard_count && std::isfinite(units) && units > 0) shard_units_[shard_index] += units;
  }
}

TrafficMonitor::Sample TrafficMonitor::sum_counts(TimePoint start_time,
                                                  absl::FunctionRef<bool(const TrafficSummary&)> is_complete) const {
  Sample sum;
  TimePoint late_time = TimePoint::max();
  TimePoint error_time = TimePoint::max();
  const auto count_period = [&](TimePoint& period_time, uint32_t& period_count) {
    if (sum.time + kMinPeriodDistance > period_time) return;
    period_time = sum.time;
    ++period_count;
  };
  for (const auto& [time, counts, late_requests] : std::views::reverse(counts_by_second_)) {
    if (time < start_time || is_complete(sum.traffic)) break;
    sum.time = time;
    sum.traffic.within_budget_count += counts.within_budget_count;
    sum.traffic.late_count += counts.late_count;
    sum.traffic.error_count += counts.error_count;
    if (2 * counts.late_count > counts.within_budget_count) count_period(late_time, sum.traffic.late_period_count);
    if (counts.error_count > 0) count_period(error_time, sum.traffic.error_period_count);
  }
  return sum;
}

TrafficSummary TrafficMonitor::get_summary(TimePoint now) const {
  TrafficSummary summary = sum_counts(now - kLatencyWindow, [](const TrafficSummary&) { return false; }).traffic;
  summary.has_unresolved_timeout = timeout_time_ && now <= *timeout_time_ + kLatencyWindow;
  for (const auto& [gateway_id, sample] : rates_by_gateway_) {
    if (now > sample.time + kRateLifetime) continue;
    summary.iops += sample.traffic.iops;
    summary.p99_us = std::max(summary.p99_us, sample.traffic.p99_us);
  }
  return summary;
}

proto::LateRequests TrafficMonitor::get_late_requests(TimePoint now) const {
  proto::LateRequests all;
  for (const Sample& sample : counts_by_second_) {
    if (sample.time < now - kLatencyWindow) continue;
    add_counts(*all.mutable_counts(), sample.late_requests.counts(), proto::LateCause_ARRAYSIZE);
    all.mutable_sources()->MergeFrom(sample.late_requests.sources());
  }
  proto::LateRequests late;
  add_late_requests(late, all, kMaxShownSourceCount);
  return late;
}

TimePoint TrafficMonitor::get_miss_end_time() const {
  const Sample remainder = sum_counts(TimePoint::min(), [](const TrafficSummary& sum) { return sum.has_missed_p99(); });
  return remainder.traffic.has_missed_p99() ? remainder.time + kLatencyWindow : TimePoint::min();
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

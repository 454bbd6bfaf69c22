#include "pool/manager/slo_recorder.h"

#include <algorithm>
#include <utility>

#include "pool/manager/traffic_monitor.h"
#include "pool/state/late_requests.h"

namespace fedpool::pool {
namespace {

// Bounds the work for one report.
constexpr uint64_t kMaxReportedUs = 1h / 1us;

Duration to_duration(uint64_t reported_us) {
  return std::chrono::microseconds(std::clamp<uint64_t>(reported_us, 1, kMaxReportedUs));
}

proto::SloTotals make_totals(const proto::ReportTrafficRequest& report) {
  proto::SloTotals totals;
  totals.set_read_count(report.read_count());
  totals.set_write_count(report.write_count());
  totals.set_error_count(report.error_count());
  totals.set_latency_sum_us(report.latency_sum_us());
  *totals.mutable_latency_counts() = report.latency_counts();
  return totals;
}

}  // namespace

SloRecorder::SloRecorder(const proto::SloHistory& recorded)
    : first_open_index_(get_end_time(recorded) / kSloWindow), first_own_index_(first_open_index_) {}

void SloRecorder::add_report(const proto::ReportTrafficRequest& report, Duration end_time, uint32_t causes,
                             const proto::LateRequests& late) {
  if (!has_requests(report)) return;
  const Duration interval = to_duration(report.interval_us());
  const Duration start_time = end_time - interval;
  for (int64_t index = start_time / kSloWindow; index * kSloWindow < end_time; ++index) {
    if (report.was_received() && index < first_own_index_) continue;
    const Duration overlap = std::min(end_time, (index + 1) * kSloWindow) - std::max(start_time, index * kSloWindow);
    const double share = to_seconds(overlap) / to_seconds(interval);
    Window& window = windows_[std::max(index, first_open_index_)];
    if (end_time <= (index + 1) * kSloWindow) add_slo_totals(window.totals, make_totals(report));
    if (index == (end_time - interval / 2) / kSloWindow && !late.counts().empty())
      add_late_requests(window.late_requests, late, kMaxReportedSourceCount);
    window.request_count += share * static_cast<double>(report.within_budget_count());
    window.late_count += share * static_cast<double>(report.late_count());
    window.has_error |= report.error_count() > 0;
    window.causes |= causes;
  }
  if (report.late_count() == 0) return;
  // A request is late in each earlier window through which it waited, although nothing may have completed then.
  const int64_t arrival_index = (end_time - to_duration(report.max_latency_us())) / kSloWindow;
  for (int64_t index = std::max(arrival_index + 1, first_open_index_); index < start_time / kSloWindow; ++index) {
    Window& window = windows_[index];
    ++window.request_count;
    ++window.late_count;
    window.causes |= causes;
  }
}

void SloRecorder::add_gateway_outage(Duration start_time, Duration end_time) {
  for (int64_t index = start_time / kSloWindow; index * kSloWindow < end_time; ++index) {
    Window& window = windows_[std::max(index, first_open_index_)];
    window.has_error = true;
    window.causes |= proto::MISS_CAUSE_GATEWAY_STALL;
  }
}

proto::SloHistory SloRecorder::take_windows(Duration time) {
  proto::SloHistory history;
  for (; !windows_.empty() && windows_.begin()->first < time / kSloWindow; windows_.erase(windows_.begin())) {
    auto& [index, window] = *windows_.begin();
    first_open_index_ = index + 1;
    proto::SloPeriod& period = *history.add_periods();
    period.set_start_s(index * kSloWindow / 1s);
    period.set_end_s(first_open_index_ * kSloWindow / 1s);
    const bool is_late = window.late_count > kPermittedLateFraction * window.request_count;
    if (is_late || window.has_error) {
      period.set_missed_count(1);
      period.set_causes(window.causes | (is_late ? proto::MISS_CAUSE_LATENCY : 0) |
                        (window.has_error ? proto::MISS_CAUSE_ERRORS : 0));
    } else {
      period.set_met_count(1);
    }
    if (!window.late_requests.counts().empty())
      add_late_requests(*period.mutable_late_requests(), window.late_requests,
                        period.missed_count() > 0 ? kMaxShownSourceCount : 0);
    *window.totals.mutable_late_counts() = window.late_requests.counts();
    window.totals.set_met_count(period.met_count());
    window.totals.set_missed_count(period.missed_count());
    add_slo_totals(*history.mutable_totals(), window.totals);
  }
  return history;
}

}  // namespace fedpool::pool

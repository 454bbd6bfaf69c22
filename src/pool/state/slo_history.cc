#include "pool/state/slo_history.h"

#include <algorithm>
#include <ranges>

#include "pool/state/late_requests.h"

namespace fedpool::pool {
namespace {

// Keeps the times of misses exact for longer than those of met windows.
constexpr double kMixedMergePenalty = 16;
// For about 30 periods with one cause, or at least one with all causes and the longest names.
constexpr size_t kMaxSourceBytes = 4 * kKiB;

double compute_merge_cost(const proto::SloPeriod& earlier, const proto::SloPeriod& later, uint64_t now_s) {
  const double cost =
      static_cast<double>(later.end_s() - earlier.start_s()) / static_cast<double>(now_s - earlier.start_s());
  return (earlier.missed_count() == 0) == (later.missed_count() == 0) ? cost : kMixedMergePenalty * cost;
}

}  // namespace

void add_slo_totals(proto::SloTotals& totals, const proto::SloTotals& added) {
  totals.set_met_count(totals.met_count() + added.met_count());
  totals.set_missed_count(totals.missed_count() + added.missed_count());
  totals.set_read_count(totals.read_count() + added.read_count());
  totals.set_write_count(totals.write_count() + added.write_count());
  totals.set_error_count(totals.error_count() + added.error_count());
  totals.set_latency_sum_us(totals.latency_sum_us() + added.latency_sum_us());
  add_counts(*totals.mutable_latency_counts(), added.latency_counts(), kLatencyBucketCount);
  add_counts(*totals.mutable_late_counts(), added.late_counts(), proto::LateCause_ARRAYSIZE);
}

void merge_slo_period(proto::SloPeriod& period, const proto::SloPeriod& added) {
  period.set_end_s(added.end_s());
  period.set_met_count(period.met_count() + added.met_count());
  period.set_missed_count(period.missed_count() + added.missed_count());
  period.set_causes(period.causes() | added.causes());
  if (added.has_late_requests())
    add_late_requests(*period.mutable_late_requests(), added.late_requests(), kMaxShownSourceCount);
}

void append_slo_history(proto::SloHistory& history, const proto::SloHistory& added) {
  add_slo_totals(*history.mutable_totals(), added.totals());
  auto& periods = *history.mutable_periods();
  periods.MergeFrom(added.periods());
  while (periods.size() > kMaxSloPeriodCount) {
    const int index = std::ranges::min(std::views::iota(1, periods.size()), {}, [&](int later_index) {
      return compute_merge_cost(periods[later_index - 1], periods[later_index], periods.rbegin()->end_s());
    });
    merge_slo_period(periods[index - 1], periods[index]);
    periods.DeleteSubrange(index, 1);
  }
  trim_late_sources(history, kMaxSourceBytes);
}

void trim_late_sources(proto::SloHistory& history, size_t max_bytes) {
  size_t byte_count = 0;
  for (proto::SloPeriod& period : std::views::reverse(*history.mutable_periods())) {
    if (period.late_requests().sources().empty()) continue;
    byte_count += period.late_requests().ByteSizeLong();
    if (byte_count > max_bytes) period.mutable_late_requests()->clear_sources();
  }
}

}  // namespace fedpool::pool

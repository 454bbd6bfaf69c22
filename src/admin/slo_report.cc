#include "admin/slo_report.h"

#include <array>

#include "pool/state/slo_history.h"

namespace fedpool::admin {

std::optional<double> SloReport::get_attainment() const {
  const uint32_t window_count = total.met_count() + total.missed_count();
  return window_count == 0 ? std::nullopt : std::optional(static_cast<double>(total.met_count()) / window_count);
}

SloReport make_slo_report(const proto::SloHistory& history, uint64_t start_s) {
  SloReport report;
  report.total.set_start_s(start_s);
  for (const proto::SloPeriod& period : history.periods()) {
    if (period.end_s() <= start_s) continue;
    report.total.set_start_s(std::min(report.total.start_s(), period.start_s()));
    pool::merge_slo_period(report.total, period);
    if (period.missed_count() == 0) continue;
    if (!report.misses.empty() && report.misses.back().end_s() == period.start_s()) {
      pool::merge_slo_period(report.misses.back(), period);
    } else {
      report.misses.push_back(period);
    }
  }
  return report;
}

std::vector<std::string> list_cause_names(uint32_t causes) {
  static constexpr auto kNames = std::to_array<std::pair<proto::MissCause, const char*>>(
      {{proto::MISS_CAUSE_LATENCY, "latency"},
       {proto::MISS_CAUSE_ERRORS, "errors"},
       {proto::MISS_CAUSE_GATEWAY_STALL, "gateway_stall"},
       {proto::MISS_CAUSE_UNREACHABLE_SERVER, "unreachable_server"},
       {proto::MISS_CAUSE_SLOW_SERVER, "slow_server"},
       {proto::MISS_CAUSE_MOVE, "move"},
       {proto::MISS_CAUSE_NO_MANAGER, "no_manager"}});
  std::vector<std::string> names;
  for (const auto& [cause, name] : kNames) {
    if ((causes & cause) != 0) names.emplace_back(name);
  }
  return names;
}

}  // namespace fedpool::admin

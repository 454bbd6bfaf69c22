#include "pool/reconciler/late_server_tracker.h"

#include <algorithm>
#include <utility>

namespace fedpool::pool {
namespace {

constexpr Duration kReportLifetime = 5s;
constexpr Duration kExclusionTime = 10min;
constexpr Duration kMaxEvacuationDelay = 10min;

}  // namespace

void LateServerTracker::add_report(uint64_t gateway_id, const std::set<ServerId>& late_ids,
                                   const std::set<ServerId>& silent_ids, TimePoint now) {
  std::erase_if(gateways_, [&](const auto& entry) { return now > entry.second.report_time + kReportLifetime; });
  std::erase_if(late_periods_, [&](const auto& entry) { return now > entry.second.end_time + kExclusionTime; });
  Gateway& gateway = gateways_.try_emplace(gateway_id, now).first->second;
  Gateway previous = std::exchange(gateway, {now});
  for (const ServerId server_id : late_ids) {
    gateway.late_times[server_id] =
        previous.late_times[server_id] + (silent_ids.contains(server_id) ? 0s : now - previous.report_time);
    const size_t vote_count = std::ranges::count_if(gateways_, [&](const auto& entry) {
      const auto late_time = entry.second.late_times.find(server_id);
      return late_time != entry.second.late_times.end() && late_time->second >= kMinLateTime;
    });
    if (2 * vote_count > gateways_.size())
      late_periods_.try_emplace(server_id, now - kMinLateTime).first->second.end_time = now;
  }
}

bool LateServerTracker::is_late(ServerId server_id, TimePoint now, Duration min_late_time) const {
  const auto entry = late_periods_.find(server_id);
  return entry != late_periods_.end() && now <= entry->second.end_time + kReportLifetime &&
         entry->second.end_time - entry->second.start_time >= min_late_time;
}

std::set<ServerId> LateServerTracker::list_excluded_servers(TimePoint now, bool is_for_missing_standby) const {
  std::set<ServerId> server_ids;
  for (const auto& [server_id, period] : late_periods_) {
    const Duration duration = is_for_missing_standby ? (period.end_time - period.start_time) / 2 : kExclusionTime;
    if (now <= period.end_time + std::min(duration, kExclusionTime)) server_ids.insert(server_id);
  }
  return server_ids;
}

Duration get_evacuation_delay(uint32_t host_server_count) {
  return std::min(kMaxEvacuationDelay, LateServerTracker::kMinLateTime * std::max(1U, host_server_count));
}

}  // namespace fedpool::pool

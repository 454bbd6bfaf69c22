#include "pool/reconciler/late_server_tracker.h"

#include <utility>

namespace fedpool::pool {
namespace {

constexpr Duration kReportLifetime = 5s;
constexpr Duration kExclusionTime = 10min;

}  // namespace

void LateServerTracker::add_report(uint64_t gateway_id, const std::set<ServerId>& late_ids,
                                   const std::set<ServerId>& silent_ids, TimePoint now) {
  std::erase_if(gateways_, [&](const auto& entry) { return now > entry.second.report_time + kReportLifetime; });
  std::erase_if(last_late_times_, [&](const auto& entry) { return now > entry.second + kExclusionTime; });
  Gateway& gateway = gateways_.try_emplace(gateway_id, now).first->second;
  Gateway previous = std::exchange(gateway, {now});
  for (const ServerId server_id : late_ids) {
    gateway.late_times[server_id] =
        previous.late_times[server_id] + (silent_ids.contains(server_id) ? 0s : now - previous.report_time);
    const size_t vote_count = std::ranges::count_if(gateways_, [&](const auto& entry) {
      const auto late_time = entry.second.late_times.find(server_id);
      return late_time != entry.second.late_times.end() && late_time->second >= kMinLateTime;
    });
    if (2 * vote_count > gateways_.size()) last_late_times_[server_id] = now;
  }
}

bool LateServerTracker::is_late(ServerId server_id, TimePoint now) const {
  const auto entry = last_late_times_.find(server_id);
  return entry != last_late_times_.end() && now <= entry->second + kReportLifetime;
}

std::set<ServerId> LateServerTracker::list_excluded_servers(TimePoint now) const {
  std::set<ServerId> server_ids;
  for (const auto& [server_id, late_time] : last_late_times_) {
    if (now <= late_time + kExclusionTime) server_ids.insert(server_id);
  }
  return server_ids;
}

}  // namespace fedpool::pool

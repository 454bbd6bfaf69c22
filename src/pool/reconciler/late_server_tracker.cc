#include "pool/reconciler/late_server_tracker.h"

#include <algorithm>
#include <utility>
#include <vector>

namespace fedpool::pool {
namespace {

constexpr Duration kReportLifetime = 5s;
constexpr Duration kExclusionTime = 10min;
constexpr Duration kMaxEvacuationDelay = 10min;

}  // namespace

void LateServerTracker::add_report(uint64_t gateway_id, const std::set<ServerId>& late_ids,
                                   const std::set<ServerId>& silent_ids, TimePoint now) {
  std::erase_if(gateways_, [&](const auto& entry) { return now > entry.second.report_time + kReportLifetime; });
  std::erase_if(late_servers_, [&](const auto& entry) { return now > entry.second.report_time + kExclusionTime; });
  Gateway& gateway = gateways_.try_emplace(gateway_id, now).first->second;
  Gateway previous = std::exchange(gateway, {now});
  for (const ServerId server_id : late_ids) {
    gateway.late_times[server_id] =
        previous.late_times[server_id] + (silent_ids.contains(server_id) ? 0s : now - previous.report_time);
    std::vector<Duration> durations;
    for (const auto& [other_id, other] : gateways_) {
      const auto late_time = other.late_times.find(server_id);
      durations.push_back(late_time != other.late_times.end() ? late_time->second : 0s);
    }
    const auto median = durations.begin() + (std::ssize(durations) - 1) / 2;
    std::ranges::nth_element(durations, median);
    if (*median >= kMinLateTime) late_servers_[server_id] = {now, *median};
  }
}

bool LateServerTracker::is_late(ServerId server_id, TimePoint now, Duration min_late_time) const {
  const auto entry = late_servers_.find(server_id);
  return entry != late_servers_.end() && now <= entry->second.report_time + kReportLifetime &&
         entry->second.duration >= min_late_time;
}

std::set<ServerId> LateServerTracker::list_excluded_servers(TimePoint now) const {
  std::set<ServerId> server_ids;
  for (const auto& [server_id, lateness] : late_servers_) {
    if (now <= lateness.report_time + kExclusionTime) server_ids.insert(server_id);
  }
  return server_ids;
}

Duration get_evacuation_delay(uint32_t host_server_count) {
  return std::min(kMaxEvacuationDelay, LateServerTracker::kMinLateTime * std::max(1U, host_server_count));
}

}  // namespace fedpool::pool

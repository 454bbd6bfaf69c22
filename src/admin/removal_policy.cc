#include "admin/removal_policy.h"

#include <algorithm>

#include "base/log.h"
#include "base/quantity.h"
#include "base/server_ref.h"
#include "membership/server_record.h"
#include "runtime/condition.h"

namespace fedpool::admin {
namespace {

constexpr Duration kMinCheckInterval = 1s;
constexpr Duration kMaxCheckInterval = 15min;
constexpr int kChecksPerSilence = 4;

}  // namespace

Task<> RemovalPolicy::run_checks() {
  const Duration interval = std::clamp(min_silence_ / kChecksPerSilence, kMinCheckInterval, kMaxCheckInterval);
  for (;; co_await sleep_for(scheduler_, interval)) {
    if (const Status status = co_await check_servers(); !status.ok())
      log_warning("postponing the removal of silent servers: {}", get_message(status));
  }
}

Task<Status> RemovalPolicy::check_servers() {
  const auto records = co_await admin_.list_servers(/*includes_replaced=*/true);
  FEDPOOL_CO_RETURN_IF_ERROR(records.status());
  const TimePoint now = scheduler_.get_time();
  const std::map<ServerId, Outage> previous_outages = std::exchange(outages_, {});
  std::vector<proto::ServerRef> candidates;
  for (const proto::ServerRecord& record : *records) {
    if (!membership::is_down(record) || record.maintenance_ms() > 0) continue;
    const ServerId server_id = get_server_id(record.server());
    const auto previous = previous_outages.find(server_id);
    const bool is_known = previous != previous_outages.end() && previous->second.record_version == record.version();
    const Outage& outage = outages_[server_id] = is_known ? previous->second : Outage{record.version(), now};
    if (now - outage.start_time >= min_silence_) candidates.push_back(record.server());
  }
  if (candidates.empty()) co_return absl::OkStatus();
  const auto removed = co_await admin_.remove_unused_servers(std::move(candidates));
  FEDPOOL_CO_RETURN_IF_ERROR(removed.status());
  for (const proto::ServerRef& server : *removed) {
    log_info("removed server {} ({}), which was down for {} and held nothing", server.name(), format_server_id(server),
             format_duration(min_silence_));
  }
  co_return absl::OkStatus();
}

}  // namespace fedpool::admin

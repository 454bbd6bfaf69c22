// The operations on servers.

#include <absl/strings/str_split.h>
#include <fmt/format.h>

#include "admin/admin_client.h"
#include "admin/fleet_summary.h"
#include "admin/maintenance_sender.h"
#include "base/name_list.h"
#include "base/quantity.h"
#include "base/server_ref.h"
#include "membership/server_record.h"
#include "pool/status_relay.h"
#include "runtime/parallel.h"

namespace fedpool::admin {
namespace {

using ServerRecords = std::vector<proto::ServerRecord>;

constexpr size_t kRemovalWindowSize = 8;
constexpr size_t kMaxListedNameCount = 8;
constexpr Duration kMaxMaintenanceDuration = 24h;
// Of a window that is not admitted yet, and so the longest that one outlasts an interrupted command.
constexpr Duration kProvisionalDuration = 30s;

std::set<uint64_t> list_server_ids(const ServerRecords& servers) {
  std::set<uint64_t> server_ids;
  for (const proto::ServerRecord& record : servers) server_ids.insert(record.server().server_id());
  return server_ids;
}

// Summarizes the servers that are neither in `stopped_ids` nor in maintenance.
std::vector<proto::RackSummary> summarize_other_servers(const ServerRecords& servers,
                                                        const std::set<uint64_t>& stopped_ids) {
  std::map<std::string, membership::RecordPointers> records_by_rack;
  for (const proto::ServerRecord& record : servers) {
    if (!stopped_ids.contains(record.server().server_id()) && record.maintenance_ms() == 0)
      records_by_rack[record.server().rack()].push_back(&record);
  }
  std::vector<proto::RackSummary> racks;
  racks.reserve(records_by_rack.size());
  for (const auto& [rack, records] : records_by_rack) racks.push_back(membership::summarize_rack(rack, records));
  return racks;
}

// Includes the identities of replaced disks.
Task<Result<ServerRecords>> list_group(membership::FleetClient& fleet, ServerSelection selection) {
  const Result<ServerRecords> servers = co_await fleet.list_servers(/*includes_replaced=*/true);
  if (!servers.ok()) co_return servers.status();
  selection.names.clear();
  co_return select_servers(*servers, selection);
}

// Returns an empty string unless the pool would lose its manager. set_maintenance() also passes the servers of other
// windows as `stopped_ids`, because gossip may still show a cancelled one.
std::string describe_voter_loss(const proto::PoolStatus& pool, const std::set<uint64_t>& stopped_ids,
                                const std::set<uint64_t>& running_ids) {
  const auto is_stopped = [&](const proto::ServerRef& voter) { return stopped_ids.contains(voter.server_id()); };
  const auto remaining_count = std::ranges::count_if(pool.voters(), [&](const proto::ServerRef& voter) {
    return running_ids.contains(voter.server_id()) && !is_stopped(voter);
  });
  if (2 * remaining_count > pool.voters_size() || std::ranges::none_of(pool.voters(), is_stopped)) return "";
  return fmt::format("only {} of {} voters would remain, so writes that need a manager would fail", remaining_count,
                     pool.voters_size());
}

}  // namespace

Status validate_maintenance_duration(Duration duration) {
  if (duration <= kMaxMaintenanceDuration) return absl::OkStatus();
  return absl::InvalidArgumentError(fmt::format("--duration must be at most {}; drain the servers for a longer absence",
                                                format_duration(kMaxMaintenanceDuration)));
}

Status refuse_harmful_maintenance(const std::vector<std::string>& effects) {
  if (effects.empty()) return absl::OkStatus();
  return absl::FailedPreconditionError(
      fmt::format("the maintenance would interrupt {} pool{} ({}); --force starts it regardless", effects.size(),
                  effects.size() == 1 ? "" : "s", effects.front()));
}

Task<Result<ServerRecords>> AdminClient::list_servers(bool includes_replaced) {
  return fleet_.list_servers(includes_replaced);
}

Task<Result<ServerRecords>> AdminClient::select_servers(ServerSelection selection) {
  const Result<ServerRecords> servers = co_await fleet_.list_servers();
  if (!servers.ok()) co_return servers.status();
  co_return admin::select_servers(*servers, selection);
}

Task<Status> AdminClient::set_drain(std::string server_name, bool is_draining) {
  const Result<proto::ServerRef> server = co_await resolver_.find_running_server(server_name);
  if (!server.ok()) co_return server.status();
  FEDPOOL_CO_RETURN_IF_ERROR(co_await caller_guard_.admit_change());
  co_return co_await set_drain(*server, is_draining);
}

Task<Status> AdminClient::set_drain(proto::ServerRef server, bool is_draining) {
  proto::SetDrainRequest request;
  request.set_is_draining(is_draining);
  co_return (co_await endpoint_.call(server.address(), request, kServerTimeout)).status();
}

Task<Result<DrainStatus>> AdminClient::get_drain_status(std::string server_name) {
  const Result<proto::ServerRef> server = co_await resolver_.find_running_server(server_name);
  if (!server.ok()) co_return server.status();
  co_return co_await get_drain_status(*server);
}

Task<Result<DrainStatus>> AdminClient::get_drain_status(proto::ServerRef server) {
  return resolver_.get_drain_status(std::move(server));
}

Task<Result<std::vector<proto::ServerRef>>> AdminClient::select_drained_servers(ServerSelection selection,
                                                                                bool is_draining) {
  std::vector<proto::ServerRef> servers;
  const auto add_server = [&](const proto::ServerRef& server) {
    if (std::ranges::count(servers, server.server_id(), &proto::ServerRef::server_id) == 0) servers.push_back(server);
  };
  for (const std::string& name : selection.names) {
    const Result<proto::ServerRef> server = co_await resolver_.find_running_server(name);
    if (!server.ok()) co_return server.status();
    add_server(*server);
  }
  if (selection.has_group()) {
    Result<ServerRecords> records = co_await list_group(fleet_, selection);
    if (!records.ok()) co_return records.status();
    // A listing that closely follows another one reuses its probes.
    co_await run_in_parallel(runtime_, records->size(), records->size(), [&](size_t index) -> Task<> {
      proto::ServerRecord& record = (*records)[index];
      if (membership::is_alive(record) && !(co_await get_drain_status(record.server())).ok())
        record.set_liveness(proto::ServerRecord::DOWN);
    });
    std::set<std::string> silent_names;
    for (const proto::ServerRecord& record : *records) {
      if (membership::is_alive(record)) {
        add_server(record.server());
      } else if (record.offer().state() != (is_draining ? proto::ServerOffer::DRAINED : proto::ServerOffer::UP)) {
        const auto get_name = [](const proto::ServerRecord& other) { return other.server().name(); };
        if (std::ranges::count(*records, get_name(record), get_name) == 1) {
          silent_names.insert(get_name(record));
        } else if (co_await resolver_.is_referenced(record.server())) {
          silent_names.insert(format_server_id(record.server()));
        }
      }
    }
    if (!servers.empty() && !silent_names.empty()) {
      co_return absl::UnavailableError(
          fmt::format("these servers of {} do not answer: {}; start them, or name the others instead",
                      selection.describe_group(), format_name_list(silent_names, kMaxListedNameCount)));
    }
    if (servers.empty())
      co_return absl::UnavailableError(fmt::format("no server of {} answers", selection.describe_group()));
  }
  co_return servers;
}

Task<Result<std::vector<proto::ServerRef>>> AdminClient::set_drains(ServerSelection selection, bool is_draining) {
  const Result<std::vector<proto::ServerRef>> servers =
      co_await select_drained_servers(std::move(selection), is_draining);
  FEDPOOL_CO_RETURN_IF_ERROR(servers.status());
  FEDPOOL_CO_RETURN_IF_ERROR(co_await caller_guard_.admit_change());
  FEDPOOL_CO_RETURN_IF_ERROR(co_await run_until_failure(runtime_, servers->size(), servers->size(), [&](size_t index) {
    return set_drain((*servers)[index], is_draining);
  }));
  co_return servers;
}

Task<Result<DrainAssessment>> AdminClient::assess_drain(ServerSelection selection) {
  const Result<std::vector<proto::ServerRef>> selected = co_await select_drained_servers(std::move(selection), true);
  FEDPOOL_CO_RETURN_IF_ERROR(selected.status());
  DrainAssessment assessment;
  std::set<uint64_t> server_ids;
  for (const proto::ServerRef& server : *selected) {
    assessment.server_names.push_back(server.name());
    server_ids.insert(server.server_id());
  }
  std::ranges::sort(assessment.server_names);
  FEDPOOL_CO_RETURN_IF_ERROR(
      co_await run_until_failure(runtime_, selected->size(), selected->size(), [&](size_t index) -> Task<Status> {
        const Result<DrainStatus> status = co_await get_drain_status((*selected)[index]);
        FEDPOOL_CO_RETURN_IF_ERROR(status.status());
        for (const proto::DrainingPool& pool : status->pools()) {
          assessment.pool_names.insert(pool.pool_name());
          assessment.grant_count += pool.grant_count();
          assessment.used_bytes += pool.used_bytes();
        }
        co_return absl::OkStatus();
      }));
  const Result<ServerRecords> servers = co_await fleet_.list_servers();
  FEDPOOL_CO_RETURN_IF_ERROR(servers.status());
  Result<ClusterStatus> status = co_await get_cluster_status(PoolDetail::kSummary);
  FEDPOOL_CO_RETURN_IF_ERROR(status.status());
  std::vector<proto::RackSummary> other_racks = summarize_other_servers(*servers, server_ids);
  if (assessment.grant_count > 0) assessment.shortfalls = list_shortfalls(*status, other_racks);
  if (!assessment.shortfalls.empty() || status->pools.empty()) co_return assessment;
  status->racks = std::move(other_racks);
  if (const RackLossAssessment rack_loss = assess_rack_loss(*status); !rack_loss.shortfalls.empty()) {
    assessment.warning =
        fmt::format("afterwards, the fleet has no headroom for the loss of its largest rack ({}): short of {}",
                    rack_loss.rack, fmt::join(rack_loss.shortfalls, " and "));
  }
  co_return assessment;
}

Task<Result<std::vector<std::string>>> AdminClient::check_maintenance(ServerSelection selection) {
  const Result<ServerRecords> servers = co_await fleet_.list_servers();
  if (!servers.ok()) co_return servers.status();
  const Result<ServerRecords> selected = admin::select_servers(*servers, selection);
  if (!selected.ok()) co_return selected.status();
  co_return co_await list_outage_effects(*servers, list_server_ids(*selected));
}

Task<Result<std::vector<std::string>>> AdminClient::list_outage_effects(const ServerRecords& servers,
                                                                        std::set<uint64_t> server_ids) {
  const Result<std::vector<proto::PoolRef>> pools = co_await directory_.list_pools();
  if (!pools.ok()) co_return pools.status();
  proto::PlannedOutage outage;
  outage.mutable_server_ids()->Assign(server_ids.begin(), server_ids.end());
  std::set<uint64_t> running_ids;
  for (const proto::ServerRecord& record : servers) {
    if (membership::is_alive(record)) running_ids.insert(record.server().server_id());
  }
  std::vector<std::string> effects;
  ClusterStatus remainder{.racks = summarize_other_servers(servers, server_ids),
                          .pools = co_await pool::fetch_pool_statuses(
                              runtime_, endpoint_, *pools, {.omits_volumes = true, .planned_outage = outage})};
  for (proto::PoolStatus& pool : remainder.pools) {
    // Volumes cannot use the part of a target that has no grants.
    proto::PoolTarget& target = *pool.mutable_target();
    target.set_capacity_bytes(std::min(target.capacity_bytes(), pool.granted_bytes() / std::max(1U, target.copies())));
    std::string effect = pool.has_outage_effect() ? pool.outage_effect() : "no manager can tell the effect";
    if (effect.empty()) effect = describe_voter_loss(pool, server_ids, running_ids);
    if (!effect.empty()) effects.push_back(pool.name() + ": " + effect);
  }
  if (const uint64_t missing_bytes = compute_missing_bytes(remainder); missing_bytes > 0 && effects.empty()) {
    effects.push_back(
        fmt::format("writes would fail once the standbys are full, because the other servers are short of {}",
                    format_size(missing_bytes)));
  }
  co_return effects;
}

Task<Status> AdminClient::set_maintenance(ServerSelection selection, Duration duration, bool is_forced) {
  FEDPOOL_CO_RETURN_IF_ERROR(validate_maintenance_duration(duration));
  const Result<ServerRecords> servers = co_await fleet_.list_servers();
  if (!servers.ok()) co_return servers.status();
  const Result<ServerRecords> selected = admin::select_servers(*servers, selection);
  if (!selected.ok()) co_return selected.status();
  MaintenanceSender sender(runtime_, endpoint_, *servers, selection.host.empty() ? selection.rack : "", *selected);
  const Status query_status = co_await sender.fetch_windows();
  FEDPOOL_CO_RETURN_IF_ERROR(co_await caller_guard_.admit_change());
  if (duration == 0s) co_return co_await sender.set_windows(duration);
  FEDPOOL_CO_RETURN_IF_ERROR(query_status);

  // Of two concurrent commands, at least one sees the other's window in the responses to its own.
  std::set<uint64_t> admitted_ids = list_server_ids(sender.list_new_servers());
  const auto check_admission = [&]() -> Task<Status> {
    const std::set<uint64_t> maintained_ids = sender.list_maintained_ids();
    if (is_forced || admitted_ids.empty() || std::ranges::includes(admitted_ids, maintained_ids))
      co_return absl::OkStatus();
    admitted_ids = maintained_ids;
    const Result<std::vector<std::string>> effects = co_await list_outage_effects(*servers, maintained_ids);
    co_return effects.ok() ? refuse_harmful_maintenance(*effects) : effects.status();
  };
  Status status;
  if (!is_forced) status = co_await sender.set_new_windows(std::min(duration, kProvisionalDuration));
  if (status.ok()) status = co_await check_admission();
  if (status.ok()) status = co_await sender.set_windows(duration);
  // Another command may have been admitted after the provisional window had expired.
  if (status.ok()) status = co_await check_admission();
  if (!status.ok()) co_await sender.restore_windows();
  co_return status;
}

Task<Status> AdminClient::remove_server(std::string server_name) { return remove_servers({std::move(server_name)}); }

Task<Result<std::vector<ServerRemoval>>> AdminClient::remove_selection(ServerSelection selection) {
  std::vector<std::string> names = selection.names;
  if (selection.has_group()) {
    const Result<ServerRecords> records = co_await list_group(fleet_, selection);
    if (!records.ok()) co_return records.status();
    for (const proto::ServerRecord& record : *records) {
      // A name may also be in use on another host.
      selection.names.push_back(format_server_id(record.server()));
      names.push_back(record.server().name());
    }
  }
  Result<std::vector<ServerRemoval>> removals = co_await remove_identities(selection.names);
  FEDPOOL_CO_RETURN_IF_ERROR(removals.status());
  std::vector<ServerRemoval> merged;
  for (size_t index = 0; index < names.size(); ++index) {
    const ServerRemoval& removal = (*removals)[index];
    auto entry = std::ranges::find(merged, names[index], &ServerRemoval::name);
    if (entry == merged.end()) entry = merged.insert(entry, {names[index], {}, true});
    entry->server_ids.insert(removal.server_ids.begin(), removal.server_ids.end());
    entry->is_successor_running &= removal.is_successor_running;
  }
  co_return merged;
}

Task<Result<std::vector<proto::ServerRef>>> AdminClient::remove_unused_servers(std::vector<proto::ServerRef> servers) {
  const Result<std::vector<proto::PoolStatus>> pools = co_await list_pools(PoolDetail::kConfirmedSummary);
  FEDPOOL_CO_RETURN_IF_ERROR(pools.status());
  for (const proto::PoolStatus& pool : *pools) {
    if (!pool.is_confirmed() || pool.state() == proto::POOL_STATE_UNAVAILABLE)
      co_return absl::UnavailableError(fmt::format("pool '{}' has no manager or is unavailable", pool.name()));
    // The remedy in a reason may be the restart of a server.
    for (const std::string& reason : pool.reasons()) {
      const std::set<std::string> words = absl::StrSplit(reason, absl::ByAnyChar(" ,;:()"));
      std::erase_if(servers, [&](const proto::ServerRef& server) { return words.contains(server.name()); });
    }
  }
  if (servers.empty()) co_return servers;
  Result<std::vector<proto::ServerRef>> unused = co_await resolver_.select_unused_servers(std::move(servers));
  FEDPOOL_CO_RETURN_IF_ERROR(unused.status());
  std::vector<ServerId> server_ids;
  server_ids.reserve(unused->size());
  for (const proto::ServerRef& server : *unused) server_ids.push_back(get_server_id(server));
  if (!server_ids.empty()) FEDPOOL_CO_RETURN_IF_ERROR(co_await fleet_.remove_servers(std::move(server_ids)));
  co_return unused;
}

Task<Status> AdminClient::remove_servers(std::vector<std::string> server_names) {
  co_return (co_await remove_identities(std::move(server_names))).status();
}

Task<Result<std::vector<ServerRemoval>>> AdminClient::remove_identities(std::vector<std::string> server_names) {
  std::vector<ServerRemoval> removals(server_names.size());
  std::vector<ServerId> server_ids;
  Status status;
  co_await run_in_parallel(runtime_, server_names.size(), kRemovalWindowSize, [&](size_t index) -> Task<> {
    const Result<ServerRemoval> removal = co_await resolver_.find_removable_identities(server_names[index]);
    status.Update(removal.status());
    if (!removal.ok()) co_return;
    removals[index] = *removal;
    server_ids.insert(server_ids.end(), removal->server_ids.begin(), removal->server_ids.end());
  });
  FEDPOOL_CO_RETURN_IF_ERROR(status);
  FEDPOOL_CO_RETURN_IF_ERROR(co_await caller_guard_.admit_change());
  FEDPOOL_CO_RETURN_IF_ERROR(co_await fleet_.remove_servers(server_ids));
  co_return removals;
}

}  // namespace fedpool::admin

#include "admin/server_resolver.h"

#include <fmt/format.h>

#include <ranges>

#include "base/server_ref.h"
#include "consensus/leader_client.h"
#include "directory/cluster_record.h"
#include "membership/server_record.h"
#include "replication/config_transitions.h"
#include "runtime/paced_queries.h"

namespace fedpool::admin {
namespace {

using ServerList = std::vector<proto::ServerRef>;

constexpr Duration kServerTimeout = 5s;
constexpr int kMaxProbeAttemptCount = 3;
constexpr Duration kProbeTimeout = 1s;
// For gossip to notice that a server has stopped.
constexpr Duration kSilenceTimeout = 30s;
constexpr Duration kSilencePollInterval = 250ms;
constexpr size_t kLayoutWindowSize = 32;

ServerList list_refs(const Result<std::vector<proto::ServerRecord>>& records) {
  ServerList servers;
  if (records.ok()) std::ranges::transform(*records, std::back_inserter(servers), &proto::ServerRecord::server);
  return servers;
}

// Standbys and destinations count until the replicas have synchronized, which a manager requests when one falls silent.
bool may_hold_writes(const proto::GetPoolLayoutRequest::Response& answer, const proto::ServerRef& server) {
  const auto has_server = [&](const auto& members) {
    return std::ranges::any_of(members,
                               [&](const auto& member) { return member.server().server_id() == server.server_id(); });
  };
  return std::ranges::any_of(answer.layout().shards(), [&](const proto::ShardConfig& shard) {
    const bool is_synchronized =
        answer.is_from_manager() && answer.is_stalled_server_merged() && !replication::is_sync_pending(shard);
    return has_server(shard.replicas()) ||
           (!is_synchronized && (has_server(shard.standbys()) || has_server(shard.next_replicas())));
  });
}

// Identities with one address are successive disks of one server.
Status check_single_address(std::string_view server_name, const ServerList& servers) {
  if (std::ranges::count(servers, servers.front().address(), &proto::ServerRef::address) == std::ssize(servers)) {
    return absl::OkStatus();
  }
  std::vector<std::string> choices;
  for (const proto::ServerRef& server : servers) {
    choices.push_back(fmt::format("{} (rack {}, {})", format_server_id(server), server.rack(), server.address()));
  }
  return absl::FailedPreconditionError(fmt::format("{} servers have the name '{}'; give an ID instead of the name: {}",
                                                   servers.size(), server_name, fmt::join(choices, ", ")));
}

}  // namespace

bool ServerSelection::is_in_group(const proto::ServerRecord& record) const {
  return has_group() && (rack.empty() || record.server().rack() == rack) &&
         (host.empty() || record.offer().host() == host);
}

std::string ServerSelection::describe_group() const {
  if (host.empty()) return fmt::format("rack '{}'", rack);
  return rack.empty() ? fmt::format("host '{}'", host) : fmt::format("host '{}' in rack '{}'", host, rack);
}

Result<std::vector<proto::ServerRecord>> select_servers(const std::vector<proto::ServerRecord>& servers,
                                                        const ServerSelection& selection) {
  std::vector<proto::ServerRecord> selected;
  std::ranges::copy_if(servers, std::back_inserter(selected),
                       [&](const auto& record) { return selection.is_in_group(record); });
  if (selected.empty() && selection.has_group())
    return absl::NotFoundError(fmt::format("{} does not exist", selection.describe_group()));
  std::set<std::string> racks;
  for (const proto::ServerRecord& record : selected) racks.insert(record.server().rack());
  if (racks.size() > 1) {
    return absl::FailedPreconditionError(fmt::format("servers in the racks {} declare the host '{}'; give the rack too",
                                                     fmt::join(racks, ", "), selection.host));
  }
  for (const std::string& name : selection.names) {
    std::vector<proto::ServerRecord> matches;
    std::ranges::copy_if(servers, std::back_inserter(matches),
                         [&](const auto& record) { return has_name_or_id(record.server(), name); });
    if (matches.empty()) return absl::NotFoundError(fmt::format("server '{}' does not exist", name));
    FEDPOOL_RETURN_IF_ERROR(check_single_address(name, list_refs(matches)));
    if (!selection.is_in_group(matches.front())) selected.push_back(matches.front());
  }
  return selected;
}

Task<Result<proto::GetDrainStatusRequest::Response>> ServerResolver::get_drain_status(proto::ServerRef server) {
  auto status = co_await endpoint_.call(server.address(), proto::GetDrainStatusRequest(), kServerTimeout);
  if (!status.ok() || !status->is_disk_stalled()) co_return status;
  status->set_is_drained(true);
  co_await run_in_parallel(runtime_, status->pools_size(), kLayoutWindowSize, [&](size_t index) -> Task<> {
    const std::string& pool_name = status->pools(index).pool_name();
    directory::LayoutQuery query;
    query.set_requires_confirmation(true);
    query.set_stalled_server_id(server.server_id());
    query.set_stall_duration_s(status->stall_duration_s());
    const auto layout = co_await directory_.wait_for_current_layout(
        pool_name, directory::kLeaderTimeout, [&] { return directory_.find_layout(pool_name, query); },
        [] { return true; });
    if (layout.ok() ? may_hold_writes(*layout, server) : !absl::IsNotFound(layout.status())) status->clear_is_drained();
  });
  co_return status;
}

Task<Result<proto::ServerRef>> ServerResolver::find_running_server(std::string server_name) {
  const Result<std::vector<proto::ServerRecord>> records = co_await fleet_.find_servers_by_name(server_name);
  ServerList servers = list_refs(records);
  // After a cold start, gossip lacks the servers that have not yet joined.
  if (absl::IsNotFound(records.status())) servers = co_await find_referenced_identities(server_name, {});
  if (servers.empty()) co_return records.status();
  ServerList running;
  for (const Identity& identity : co_await probe_identities(servers)) {
    if (identity.is_running) running.push_back(identity.server);
  }
  if (running.empty()) {
    co_return absl::UnavailableError(
        fmt::format("server '{}' does not answer at {}; its pools replace it without a drain", server_name,
                    servers.front().address()));
  }
  FEDPOOL_CO_RETURN_IF_ERROR(check_single_address(server_name, running));
  co_return running.front();
}

Task<Result<ServerRemoval>> ServerResolver::find_removable_identities(std::string server_name) {
  const Result<std::vector<proto::ServerRecord>> records =
      co_await fleet_.find_servers_by_name(server_name, /*finds_replaced_disks=*/true);
  if (!records.ok() && !absl::IsNotFound(records.status())) co_return records.status();
  // Gossip may lack a running identity that a pool or the directory refers to.
  ServerList servers = list_refs(records);
  ServerList holders = co_await find_referenced_identities(server_name, servers);
  servers.insert(servers.end(), holders.begin(), holders.end());
  // The references of an unavailable pool are unknown.
  for (const proto::ServerRecord& record : records.value_or(std::vector<proto::ServerRecord>())) {
    if (record.offer().granted_capacity_bytes() > 0) holders.push_back(record.server());
    if (!record.offer().clone_address().empty())
      servers.emplace_back(record.server()).set_address(record.offer().clone_address());
  }
  ServerRemoval removal{server_name};
  bool is_draining = false;
  ServerList candidates;  // Those that the operator may mean.
  bool may_lose_data = false;
  for (const auto& [server, is_running] : co_await probe_identities(servers)) {
    if (is_running) {
      const auto drain = co_await get_drain_status(server);
      const bool is_drained = drain.ok() && drain->is_drained();
      const bool is_successor = std::ranges::all_of(servers, std::bind_front(membership::may_be_successor, server));
      const bool is_unfinished = !is_drained && drain.ok() && drain->is_draining();
      is_draining |= is_unfinished;
      removal.is_successor_running |= !is_drained;
      if (is_successor && !is_drained && !is_unfinished) continue;
      if (is_drained) {
        FEDPOOL_CO_RETURN_IF_ERROR(co_await check_single_process(server, servers));
        removal.server_ids.insert(get_server_id(server));
      }
    } else {
      FEDPOOL_CO_RETURN_IF_ERROR(co_await wait_for_silence(server));
      removal.server_ids.insert(get_server_id(server));
      may_lose_data |= std::ranges::count(holders, server.server_id(), &proto::ServerRef::server_id) > 0;
    }
    candidates.push_back(server);
  }
  if (may_lose_data) FEDPOOL_CO_RETURN_IF_ERROR(check_single_address(server_name, candidates));
  if (!removal.server_ids.empty() && !is_draining) co_return removal;
  FEDPOOL_CO_RETURN_IF_ERROR(records.status());
  co_return absl::FailedPreconditionError(
      fmt::format("server '{}' is running and not drained: drain it first", server_name));
}

Task<Status> ServerResolver::check_single_process(proto::ServerRef server, ServerList references) {
  for (const proto::ServerRef& other : references) {
    if (other.server_id() != server.server_id() || other.address() == server.address()) continue;
    if (other.name() == server.name() && !co_await probe_server(other)) continue;
    co_return absl::FailedPreconditionError(fmt::format(
        "the disk of the server at {} is also known at {}, and a removal would affect both; stop and erase the copy",
        server.address(), other.address()));
  }
  co_return absl::OkStatus();
}

Task<bool> ServerResolver::is_referenced(proto::ServerRef server) {
  co_return !(co_await find_referenced_identities(format_server_id(server), {})).empty();
}

Task<Result<ServerList>> ServerResolver::select_unused_servers(ServerList servers) {
  FEDPOOL_CO_RETURN_IF_ERROR(co_await directory_.check_complete_listing());
  Status lookup_status;
  const ServerList references = co_await find_referenced_identities("", servers, &lookup_status);
  FEDPOOL_CO_RETURN_IF_ERROR(lookup_status);
  ServerList unused;
  for (const auto& [server, is_running] : co_await probe_identities(std::move(servers))) {
    if (!is_running && std::ranges::count(references, server.server_id(), &proto::ServerRef::server_id) == 0)
      unused.push_back(server);
  }
  co_return unused;
}

Task<Status> ServerResolver::wait_for_silence(proto::ServerRef server) {
  for (const TimePoint deadline = runtime_.get_time() + kSilenceTimeout;;
       co_await sleep_for(runtime_, kSilencePollInterval)) {
    const Result<std::vector<proto::ServerRecord>> records = co_await fleet_.find_live_records(server);
    if (records.ok() && records->empty()) co_return absl::OkStatus();
    if (runtime_.get_time() < deadline) continue;
    FEDPOOL_CO_RETURN_IF_ERROR(records.status());
    const proto::ServerRef& running = records->front().server();
    co_return absl::FailedPreconditionError(fmt::format(
        "server '{}' does not answer this host, but other servers report it as running at {}; if it has just stopped, "
        "repeat the command",
        running.name(), running.address()));
  }
}

auto ServerResolver::probe_identities(ServerList servers) -> Task<std::vector<Identity>> {
  std::map<ServerId, Identity> identities;
  for (const proto::ServerRef& server : servers) identities.try_emplace(get_server_id(server), Identity{server});
  co_await run_in_parallel(runtime_, servers.size(), servers.size(), [&](size_t index) -> Task<> {
    const proto::ServerRef& server = servers[index];
    if (co_await probe_server(server)) identities[get_server_id(server)] = {.server = server, .is_running = true};
  });
  const auto values = std::views::values(identities);
  co_return std::vector(values.begin(), values.end());
}

Task<bool> ServerResolver::probe_server(proto::ServerRef server) {
  // The first call after the server's host has rebooted fails on the stale link.
  for (int attempt_count = 0; attempt_count < kMaxProbeAttemptCount; ++attempt_count) {
    const auto response = co_await endpoint_.call(server.address(), proto::GetClusterRecordRequest(), kProbeTimeout);
    if (absl::IsUnavailable(response.status())) continue;
    co_return response.ok() && response->server().server_id() == server.server_id();
  }
  co_return false;
}

Task<std::vector<proto::ServerRef>> ServerResolver::find_referenced_identities(std::string server_name,
                                                                               ServerList known_servers,
                                                                               Status* lookup_status) {
  const auto check_lookup = [&](const Status& status) {
    if (lookup_status != nullptr) lookup_status->Update(status);
    return status.ok();
  };
  ServerList references;
  std::set<std::string> serialized_references;
  const auto add_references = [&](const auto& servers) {
    for (const proto::ServerRef& server : servers) {
      if (!serialized_references.insert(server.SerializeAsString()).second) continue;
      references.push_back(server);
      if (has_name_or_id(server, server_name)) known_servers.push_back(server);
    }
  };
  std::map<consensus::GroupId, std::vector<proto::ServerRef>> voters_by_group;
  const auto add_voters = [&](consensus::GroupId group_id, const auto& voters) {
    std::ranges::copy(voters, std::back_inserter(voters_by_group[group_id]));
  };
  if (const auto record = co_await fleet_.get_cluster_record(); check_lookup(record.status())) {
    add_voters(directory::get_directory_group_id(record->cluster()), record->cluster().directory_voters());
  }
  std::vector<std::string> pool_names;
  const auto pools = co_await directory_.list_pools(/*accepts_partial_list=*/lookup_status == nullptr);
  check_lookup(pools.status());
  for (const proto::PoolRef& pool : pools.value_or(std::vector<proto::PoolRef>())) {
    pool_names.push_back(pool.name());
    add_voters(consensus::GroupId{pool.pool_id()}, pool.voters());
  }
  co_await run_paced_queries(runtime_, pool_names.size(), kLayoutWindowSize, [&](size_t index) -> Task<> {
    const Result<proto::PoolLayout> layout = co_await directory_.fetch_layout(pool_names[index]);
    // A removal is the remedy for an unavailable pool or directory, so it must not depend on them.
    if (!check_lookup(layout.status())) co_return;
    add_voters(consensus::GroupId{layout->pool_id()}, layout->voters());
    for (const proto::ShardConfig& shard : layout->shards()) {
      for (const auto* members :
           {&shard.replicas(), &shard.next_replicas(), &shard.standbys(), &shard.salvage_sources()}) {
        add_references(*members | std::views::transform(&proto::ShardMember::server));
      }
    }
  });
  auto next_group = voters_by_group.begin();
  co_await run_paced_queries(runtime_, voters_by_group.size(), kLayoutWindowSize, [&](size_t /*index*/) -> Task<> {
    const auto group = next_group++;
    add_references(co_await consensus::collect_voters(runtime_, endpoint_, group->first, group->second));
  });
  std::erase_if(references, [&](const proto::ServerRef& server) {
    return std::ranges::count(known_servers, server.server_id(), &proto::ServerRef::server_id) == 0;
  });
  co_return references;
}

}  // namespace fedpool::admin

#include "simulation/cluster/loaded_cluster.h"

#include <fmt/format.h>

#include <set>

#include "replication/quorum.h"

namespace fedpool::simulation {
namespace {

constexpr Duration kSettleCheckInterval = 200ms;

Status check_no_other_grants(server::Server& server, const std::set<GrantId>& expected_ids) {
  std::vector<GrantId> grant_ids = server.get_store().list_grants();
  for (const auto& [grant_id, grant] : server.get_ledger().get_grants()) grant_ids.push_back(grant_id);
  for (const GrantId grant_id : grant_ids) {
    if (expected_ids.contains(grant_id)) continue;
    return absl::InternalError(
        fmt::format("{} has the unused grant_id={:x}", server.get_ref().name(), to_number(grant_id)));
  }
  return absl::OkStatus();
}

}  // namespace

PoolId LoadedCluster::create_loaded_pool(const PoolOptions& options, uint64_t data_bytes) {
  const PoolId pool_id = create_pool(options);
  VerifiedTenant& tenant = add_tenant(pool_id, options.name, data_bytes);
  const Status status = run_task(tenant.write_all_blocks());
  FEDPOOL_CHECK(status.ok(), "cannot fill pool {}: {}", options.name, status.ToString());
  tenant.start_traffic();
  return pool_id;
}

VerifiedTenant& LoadedCluster::add_tenant(PoolId pool_id, const std::string& pool_name, uint64_t data_bytes) {
  return tenants_.try_emplace(pool_id, get_gateways().front(), pool_name, kDefaultVolumeName, data_bytes).first->second;
}

Status LoadedCluster::wait_until_settled(Duration timeout) {
  return wait_until([&] { return check_settled().ok(); }, timeout, kSettleCheckInterval) ? Status() : check_settled();
}

Status LoadedCluster::verify_final_state(Duration timeout) {
  FEDPOOL_RETURN_IF_ERROR(wait_until_settled(timeout));
  for (auto& [pool_id, tenant] : tenants_) {
    tenant.stop_traffic();
    FEDPOOL_RETURN_IF_ERROR(tenant.get_traffic_status());
  }
  Status status;
  TaskScope checks;
  for (auto& [pool_id, tenant] : tenants_) {
    checks.spawn([&]() -> Task<> { status.Update(co_await tenant.verify_all_blocks(get_gateways().back())); });
  }
  return wait_until([&] { return checks.is_empty(); }, timeout) ? status
                                                                : absl::DeadlineExceededError("reads are unfinished");
}

SimulatedServer& LoadedCluster::get_plain_member(PoolId pool_id) {
  const proto::ShardConfig config = get_pool_layout(pool_id).shards(0);
  SimulatedServer& first = get_server(config.replicas(0).server().name());
  return &first != find_manager(pool_id) ? first : get_server(config.replicas().at(1).server().name());
}

Status LoadedCluster::check_settled() {
  std::set<GrantId> grant_ids;
  for (const auto& [pool_id, tenant] : tenants_) {
    const proto::PoolStatus status = get_pool_status(pool_id);
    if (!is_pool_converged(pool_id)) {
      return absl::InternalError(fmt::format("pool {} has not converged: move_count={} reasons={}", status.name(),
                                             status.move_count(), fmt::join(status.reasons(), " | ")));
    }
    for (const std::string& name : status.members()) {
      const SimulatedServer& server = get_server(name);
      if (server.is_serving() && !server.get_instance()->get_ledger().is_draining()) continue;
      return absl::InternalError(fmt::format("pool {} still has a replica on {}", status.name(), name));
    }
    const proto::PoolLayout layout = get_pool_layout(pool_id);
    for (const proto::ShardConfig& config : layout.shards()) {
      const replication::ShardQuorum quorum(config);
      for (const proto::ShardMember* member : quorum.get_members()) {
        grant_ids.insert(GrantId{member->grant_id()});
        const server::Server* instance = get_server(member->server().name()).get_instance();
        if (instance == nullptr || to_number(instance->get_incarnation()) == member->incarnation()) continue;
        return absl::InternalError(fmt::format("pool {} has not admitted {}", status.name(), member->server().name()));
      }
    }
  }
  for (const SimulatedServer& server : get_servers()) {
    if (server.is_serving()) FEDPOOL_RETURN_IF_ERROR(check_no_other_grants(*server.get_instance(), grant_ids));
    if (server.get_process().is_running() && !server.is_serving()) return absl::InternalError("a server is starting");
  }
  return absl::OkStatus();
}

}  // namespace fedpool::simulation

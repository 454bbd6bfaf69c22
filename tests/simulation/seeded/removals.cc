#include "simulation/seeded/removals.h"

#include "admin/json_views.h"
#include "base/check.h"
#include "base/log.h"
#include "base/server_ref.h"
#include "base/test_hooks.h"
#include "membership/fleet_client.h"
#include "simulation/seeded/availability.h"
#include "simulation/seeded/random_choices.h"

namespace fedpool::simulation {
namespace {

// Skips the guard of the command, which cannot see behind a complete partition either.
Task<> send_removals(RunContext& context, std::vector<ServerId> server_ids) {
  std::vector<Address> addresses;
  for (SimulatedServer* server : context.list_servers()) addresses.push_back(server->get_options().listen_address);
  membership::FleetClient fleet(context.cluster.get_admin_process(), context.cluster.get_admin_endpoint(), addresses);
  const Status status = co_await fleet.remove_servers(std::move(server_ids));
  log_info("remove the running servers: {}", status.ToString());
}

bool is_removed_disk(const RunContext& context, const SimulatedServer& server) {
  return server.get_instance() != nullptr &&
         context.running_removed_ids.contains(get_server_id(server.get_instance()->get_ref()));
}

}  // namespace

Task<> remove_running_servers(Fault fault) {
  RunContext& context = fault.context;
  std::vector<SimulatedServer*> servers = context.list_servers();
  std::erase_if(servers, [&](const SimulatedServer* server) {
    return server->get_instance() == nullptr || context.running_removed_names.contains(server->get_name());
  });
  if (servers.size() < 2) co_return;
  std::ranges::shuffle(servers, context.random);
  servers.resize(draw_between(context.random, 1, servers.size() - 1));
  ProcessList side;
  std::vector<ServerId> server_ids;
  for (const SimulatedServer* server : servers) {
    log_info("removing the running {}", server->get_name());
    side.push_back(&server->get_process());
    server_ids.push_back(get_server_id(server->get_instance()->get_ref()));
    context.running_removed_names.insert(server->get_name());
    context.unreplaced_names.insert(server->get_name());
  }
  context.running_removed_ids.insert(server_ids.begin(), server_ids.end());
  for (const SimulatedGateway& gateway : context.cluster.get_gateways()) {
    if (context.random.draw_bool(0.5)) side.push_back(&gateway.get_process());
  }
  const PartitionId partition_id = context.cluster.get_network().isolate(side);
  co_await send_removals(context, std::move(server_ids));
  co_await fault.wait_for_end();
  context.cluster.get_network().heal(partition_id);
}

Status retire_removed_servers(RunContext& context) {
  SimulatedCluster& cluster = context.cluster;
  for (const std::string& name : std::exchange(context.unreplaced_names, {}))
    cluster.add_server(cluster.get_server(name).get_rack());
  std::vector<ServerId> remaining_ids;
  for (SimulatedServer* server : context.list_servers()) {
    if (!context.running_removed_names.contains(server->get_name())) continue;
    if (server->get_instance() == nullptr) return absl::UnavailableError("failed server: " + server->get_name());
    if (!is_removed_disk(context, *server)) continue;
    const auto has_exited = std::make_shared<bool>(false);
    server->get_tasks().spawn([server, has_exited]() -> Task<> {
      co_await server->get_instance()->wait_for_removal();
      *has_exited = true;
    });
    if (!*has_exited) {
      remaining_ids.push_back(get_server_id(server->get_instance()->get_ref()));
      continue;
    }
    FEDPOOL_COVER("lasting.removed_server_exited");
    log_info("the removed {} exits", server->get_name());
    cluster.retire_server(*server);
    context.removed_server_names.insert(server->get_name());
  }
  if (remaining_ids.empty()) return absl::OkStatus();
  cluster.run_task(send_removals(context, remaining_ids));
  return absl::UnavailableError(fmt::format("undrained server: {} removed ones still run", remaining_ids.size()));
}

void confirm_intact_disks(RunContext& context) {
  FEDPOOL_COVER("exception.disks_confirmed");
  SimulatedCluster& cluster = context.cluster;
  for (const SimulatedServer* server : context.list_servers()) {
    if (server == context.damaged_server || !context.is_reachable(cluster.get_admin_process(), *server)) continue;
    const Status status = cluster.run_task(cluster.get_admin().confirm_servers({server->get_name()}));
    log_info("confirm {}: {}", server->get_name(), status.ToString());
  }
}

void run_recovery(RunContext& context) {
  context.cluster.refresh_join_addresses();
  const Result<proto::RecoveryPlan> plan = context.cluster.plan_recovery();
  log_info("recovery plan: {}", plan.ok() ? admin::make_json(*plan).dump() : plan.status().ToString());
  if (!plan.ok() || plan->plan_id() == 0) return;
  for (const proto::ServerRef& lost : plan->lost_servers()) {
    const SimulatedServer& server = context.control_plane.get_server(lost);
    FEDPOOL_CHECK(!server.is_serving() || server.get_instance()->get_ref().server_id() != lost.server_id(),
                  "liveness: the recovery plan gives up the running {}", lost.name());
  }
  FEDPOOL_COVER("exception.recovery_confirmed");
  context.permitted_losses.merge(list_shards_with_lost_quorum(context));
  for (const proto::PoolRecovery& pool : plan->pools()) {
    context.recovery_times[PoolId{pool.pool_id()}].insert(context.simulation.get_time());
    for (const proto::ShardRecovery& shard : pool.shards()) {
      if (shard.may_lack_known_writes()) context.planned_losses.emplace(PoolId{pool.pool_id()}, shard.shard_index());
    }
  }
  log_info("confirm the recovery: {}", context.cluster.confirm_recovery(*plan).ToString());
}

void check_accepted_losses(RunContext& context) {
  for (const auto& [pool_id, pool] : context.pools) {
    if (!context.recovery_times.contains(pool_id)) continue;
    const auto events = context.cluster.run_task(context.cluster.get_admin().list_pool_events(pool.name));
    FEDPOOL_CHECK(events.ok(), "liveness: no events of a healthy pool: {}", events.status().ToString());
    for (const proto::PoolEvent& event : *events) {
      if (event.kind() != "loss_accepted") continue;
      FEDPOOL_COVER("lasting.accepted_loss_checked");
      const auto is_named = [&, id = pool_id](const auto& shard) {
        return shard.first == id && event.message().starts_with(fmt::format("shard {}:", shard.second));
      };
      FEDPOOL_CHECK(std::ranges::any_of(context.planned_losses, is_named), "unplanned loss in {}: {}", pool.name,
                    event.message());
      FEDPOOL_CHECK(std::ranges::any_of(context.permitted_losses, is_named), "liveness: needless loss in {}: {}",
                    pool.name, event.message());
    }
  }
}

}  // namespace fedpool::simulation

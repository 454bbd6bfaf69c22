#include "simulation/seeded/lasting_faults.h"

#include "base/log.h"
#include "base/test_hooks.h"
#include "consensus/raft_config.h"
#include "simulation/seeded/convergence.h"
#include "simulation/seeded/fault.h"
#include "simulation/seeded/random_choices.h"
#include "simulation/seeded/service_checks.h"

namespace fedpool::simulation {
namespace {

std::vector<SimulatedServer*> draw_servers(RunContext& context, size_t max_count) {
  std::vector<SimulatedServer*> servers = context.list_servers();
  std::ranges::shuffle(servers, context.random);
  servers.resize(draw_between(context.random, 1, max_count));
  return servers;
}

// Returns every voter of a pool, or none if a shard would then have no replica left.
std::vector<SimulatedServer*> choose_pool_voters(RunContext& context) {
  const proto::PoolLayout layout = context.cluster.get_pool_layout(draw_element(context.random, context.pools).first);
  const auto is_lost = [&](const proto::ServerRef& server) {
    return consensus::contains_server(layout.voters(), get_server_id(server));
  };
  for (const auto& [pool_id, pool] : context.pools) {
    for (const proto::ShardConfig& config : context.control_plane.get_layouts().at(pool_id).shards()) {
      if (std::ranges::all_of(config.replicas(), is_lost, &proto::ShardMember::server)) return {};
    }
  }
  std::vector<SimulatedServer*> servers;
  for (const proto::ServerRef& voter : layout.voters()) servers.push_back(&context.control_plane.get_server(voter));
  return servers;
}

}  // namespace

size_t get_tolerated_loss_count(const RunContext& context) {
  size_t min_copy_count = replication::kMaxCopies;
  for (const auto& [pool_id, pool] : context.pools) min_copy_count = std::min<size_t>(min_copy_count, pool.copy_count);
  // A corrupt disk, or one that has just replaced it, may have lost a copy too.
  return min_copy_count - std::min<size_t>(min_copy_count, context.damaged_server == nullptr ? 1 : 2);
}

std::optional<PartitionId> silence_server(RunContext& context, SimulatedServer& server) {
  log_info("silencing {}", server.get_name());
  if (context.random.draw_bool(0.5)) {
    server.crash(draw_value(context.random, {CrashKind::kKill, CrashKind::kPowerLoss}));
  } else if (context.random.draw_bool(0.5)) {
    server.pause();
  } else {
    return context.cluster.get_network().isolate({&server.get_process()});
  }
  return std::nullopt;
}

void check_majority_reads(RunContext& context, std::list<Workload>& workloads) {
  const std::vector<SimulatedServer*> servers = draw_servers(context, context.list_servers().size() * 2 / 3);
  for (SimulatedServer* server : servers) silence_server(context, *server);
  context.cluster.advance_time(draw_log_uniform(context.random, 100ms, 5s));
  check_required_reads(context, context.choose_gateway(), workloads);
  log_info("restoring the silenced servers");
  context.cluster.get_network().heal_all();
  for (SimulatedServer* server : servers) {
    server->resume();
    restart_server(*server);
  }
}

std::vector<SimulatedServer*> choose_lost_servers(RunContext& context) {
  const size_t max_count = get_tolerated_loss_count(context);
  if (max_count == 0 || (context.scenario.removes_all_voters && context.damaged_server != nullptr)) return {};
  return context.scenario.removes_all_voters ? choose_pool_voters(context) : draw_servers(context, max_count);
}

void restore_former_voter(RunContext& context, absl::FunctionRef<void()> wait_for_recovery) {
  if (get_tolerated_loss_count(context) == 0 || context.scenario.allows_single_copy) return;
  SimulatedCluster& cluster = context.cluster;
  const consensus::GroupId group_id =
      draw_value(context.random, {cluster.get_directory_group_id(),
                                  consensus::GroupId{to_number(draw_element(context.random, context.pools).first)}});
  const auto list_voters = [&] { return cluster.find_leader(group_id)->find_group(group_id)->get_voters(); };
  std::vector<proto::ServerRef> lost_voters = list_voters();
  std::ranges::shuffle(lost_voters, context.random);
  SimulatedServer& server = context.control_plane.get_server(lost_voters.back());
  // The fault model requires that an old disk knows one server that is not removed.
  if (!cluster.run_task(server.get_instance()->get_membership().save_known_servers()).ok()) return;
  const size_t known_count = std::ranges::count_if(context.list_servers(), [&](const SimulatedServer* other) {
    return std::ranges::count(server.get_instance()->get_membership().list_known_servers(),
                              other->get_instance()->get_ref().server_id(),
                              [](const auto& record) { return record.server().server_id(); }) > 0;
  });
  DiskSnapshot snapshot(context, server);
  lost_voters.resize(draw_between(context.random, (lost_voters.size() + 1) / 2, lost_voters.size() - 1));
  if (known_count < lost_voters.size() + 2) lost_voters.pop_back();
  for (const proto::ServerRef& voter : lost_voters) {
    replace_servers(context, {&context.control_plane.get_server(voter)});
    wait_for_recovery();
  }
  cluster.refresh_join_addresses();
  ProcessList present_voters;
  for (const proto::ServerRef& voter : list_voters()) {
    if (voter.name() != server.get_name())
      present_voters.push_back(&context.control_plane.get_server(voter).get_process());
  }
  if (!snapshot.try_restore()) return;
  FEDPOOL_COVER("lasting.former_voter_restored");
  const PartitionId partition_id = cluster.get_network().partition({&server.get_process()}, present_voters);
  server.get_options().join_addresses.push_back(cluster.get_servers().back().get_options().listen_address);
  restart_server(server);
  if (cluster.wait_until([&] { return server.is_serving(); }, 10s)) {
    // As if the operator had repeated the removals through this server.
    for (const auto& voter : lost_voters) server.get_instance()->get_membership().remove_server(get_server_id(voter));
  }
  cluster.advance_time(draw_log_uniform(context.random, 1s, 30s));
  cluster.get_network().heal(partition_id);
  wait_for_recovery();
}

void destroy_server(RunContext& context, SimulatedServer& server) {
  log_info("destroying {}", server.get_name());
  server.crash(CrashKind::kPowerLoss);
  context.removed_server_names.insert(server.get_name());
  context.durability.record_replacement(server.get_name(), false);
  context.rollbacks.push_back({&server, TimePoint(), context.simulation.get_time(), /*is_destruction=*/true});
}

void replace_servers(RunContext& context, const std::vector<SimulatedServer*>& servers) {
  context.cluster.refresh_join_addresses();
  for (SimulatedServer* server : servers) destroy_server(context, *server);
  for (SimulatedServer* server : servers) {
    context.cluster.add_server(server->get_rack());
    remove_servers(context, {server});
  }
}

void remove_servers(RunContext& context, const std::vector<SimulatedServer*>& servers) {
  constexpr Duration kRemovalTimeout = 120s;
  for (const SimulatedServer* server : servers) {
    FEDPOOL_COVER("lasting.server_removed");
    const TimePoint deadline = context.simulation.get_time() + kRemovalTimeout;
    // A server that no survivor knows of needs no removal.
    for (Status status = absl::UnavailableError(""); !status.ok() && !absl::IsNotFound(status);) {
      FEDPOOL_CHECK(context.simulation.get_time() < deadline, "liveness: failed removal: {}", status.ToString());
      context.cluster.advance_time(context.random.add_jitter(1s));
      status = context.cluster.remove_all_identities(server->get_name());
      log_info("remove {}: {}", server->get_name(), status.ToString());
    }
  }
}

}  // namespace fedpool::simulation

// Sequences of faults that are aimed at the members of one shard or the voters of one group. Independent faults rarely
// produce these histories, in which each step leaves its effect on a different bare quorum.

#include <absl/cleanup/cleanup.h>

#include "base/log.h"
#include "simulation/seeded/fault.h"
#include "simulation/seeded/random_choices.h"

namespace fedpool::simulation {
namespace {

using ServerList = std::vector<SimulatedServer*>;

ServerList list_shard_members(const Fault& fault) {
  ServerList servers;
  for (const proto::ShardMember* member : fault.get_config().get_members()) {
    servers.push_back(&fault.context.control_plane.get_server(member->server()));
  }
  return servers;
}

ServerList list_voters(const Fault& fault) {
  ServerList servers;
  for (const proto::ServerRef& voter : fault.context.control_plane.get_layouts().at(fault.get_pool_id()).voters()) {
    servers.push_back(&fault.context.control_plane.get_server(voter));
  }
  return servers;
}

// Cuts the first `count` of `servers`, other than fault.server, off from the remaining ones and the gateways, and
// sometimes from all processes. When the result is destroyed, the data in flight is lost instead of retransmitted.
auto isolate_some(const Fault& fault, ServerList servers, size_t count) {
  std::erase(servers, &fault.server);
  ProcessList isolated;
  ProcessList others{&fault.server.get_process()};
  for (const SimulatedServer* server : servers)
    (isolated.size() < count ? isolated : others).push_back(&server->get_process());
  for (const SimulatedGateway& gateway : fault.context.cluster.get_gateways()) others.push_back(&gateway.get_process());
  servers.resize(isolated.size());
  SimulatedNetwork& network = fault.context.cluster.get_network();
  const PartitionId partition_id =
      fault.context.random.draw_bool(0.3) ? network.isolate(isolated) : network.partition(isolated, others);
  return absl::Cleanup([&network, servers, partition_id] {
    for (const SimulatedServer* server : servers) network.reset_connections(server->get_process());
    network.heal(partition_id);
  });
}

Task<> send_burst(const Fault& fault, double write_probability, Duration min_duration, Duration max_duration) {
  Random& random = fault.context.random;
  const SimulatedGateway& gateway =
      random.draw_bool(0.6) ? fault.gateway : draw_element(random, fault.context.cluster.get_gateways());
  fault.workload.start_burst(gateway, draw_between(random, 4, 12), write_probability);
  co_await sleep_for(fault.context.simulation, draw_log_uniform(random, min_duration, max_duration));
}

// Moves the quorum twice, so that fault.server is in each one. In between it restarts, perhaps with an old disk.
Task<> shift_quorum(Fault fault, ServerList servers, size_t first_isolated_count) {
  Random& random = fault.context.random;
  std::ranges::shuffle(servers, random);
  DiskSnapshot snapshot(fault.context, fault.server);
  TaskScope operator_actions;
  {
    const auto isolation = isolate_some(fault, servers, first_isolated_count);
    if (random.draw_bool(0.4)) operator_actions.spawn(drain_server(fault, *draw_element(random, servers)));
    co_await send_burst(fault, 1, 30ms, 4s);
  }
  std::ranges::reverse(servers);
  {
    const auto isolation =
        isolate_some(fault, servers, draw_between(random, 1, std::max<size_t>(1, servers.size() / 2)));
    if (random.draw_bool(0.4)) operator_actions.spawn(drain_server(fault, fault.server));
    if (random.draw_bool(0.8)) {
      if (!snapshot.try_restore()) fault.server.crash();
      restart_server(fault.server);
    }
    for (int round = 0; round < 4; ++round) co_await send_burst(fault, 0, 20ms, 3s);
  }
  co_await send_burst(fault, 0, 20ms, 1s);
  while (!operator_actions.is_empty()) co_await sleep_for(fault.context.simulation, 100ms);
}

// A gateway's last writes reach only fault.server and perhaps a few others.
Task<> crash_gateway_while_writing(Fault fault) {
  RunContext& context = fault.context;
  fault.workload.start_burst(fault.gateway, 6, 0);
  co_await sleep_for(context.simulation, 20ms);
  ProcessList unreached;
  for (const SimulatedServer* server : context.list_servers()) {
    if (server != &fault.server && context.random.draw_bool(0.9)) unreached.push_back(&server->get_process());
  }
  const PartitionId partition_id = context.cluster.get_network().partition({&fault.gateway.get_process()}, unreached);
  fault.workload.start_burst(fault.gateway, 6, 1);
  co_await sleep_for(context.simulation, draw_log_uniform(context.random, 1ms, 10ms));
  fault.gateway.crash(CrashKind::kPowerLoss);
  // A gateway that starts within the partition sees several servers fail at once.
  const bool restarts_at_once = !context.scenario.is_single_failure() && context.scenario.cluster.seed % 2 == 0;
  if (restarts_at_once) restart_gateway(fault.gateway);
  context.simulation.schedule_callback(restarts_at_once ? 250ms : 30ms, [fault, partition_id] {
    fault.context.cluster.get_network().heal(partition_id);
    restart_gateway(fault.gateway);
  });
}

Task<> leave_unacknowledged_writes(Fault fault) {
  co_await crash_gateway_while_writing(fault);
  co_await send_burst(fault, 0, 50ms, 2s);
}

// Reads decide the last writes of a crashed gateway while only a majority of the replicas is reachable. One of those
// then returns with an old disk, and the other members take the place of the rest.
Task<> roll_back_bare_majority(Fault drawn) {
  Random& random = drawn.context.random;
  ServerList servers = list_shard_members(drawn);
  const size_t replica_count = drawn.get_config().get_config().replicas_size();
  std::shuffle(servers.begin(), servers.begin() + replica_count, random);
  const auto with_server = [&](SimulatedServer* server) {
    return Fault{drawn.context, drawn.workload, drawn.shard_index, *server, drawn.gateway, drawn.duration};
  };
  const Fault fault = with_server(servers[0]);
  const size_t majority_size = replica_count / 2 + 1;
  if (majority_size >= servers.size()) co_return;
  DiskSnapshot snapshot(fault.context, fault.server);
  const bool is_write_on_majority = random.draw_bool(0.6);
  if (!is_write_on_majority) co_await crash_gateway_while_writing(with_server(servers[majority_size]));
  {
    const auto isolation = isolate_some(fault, {servers.rbegin(), servers.rend()}, servers.size() - majority_size);
    if (is_write_on_majority) {
      fault.workload.start_burst(fault.gateway, 6, 1);
      co_await sleep_for(fault.context.simulation, draw_log_uniform(random, 5ms, 300ms));
      fault.gateway.crash();
      restart_gateway(fault.gateway);
    }
    for (int round = 0; round < 2; ++round) co_await send_burst(fault, 0, 100ms, 1s);
  }
  const auto isolation = isolate_some(fault, servers, majority_size - 1);
  if (snapshot.try_restore(fault.context.scenario.bare_majority_host_probability)) restart_server(fault.server);
  for (int round = 0; round < 4; ++round) co_await send_burst(fault, 0, 500ms, 5s);
}

// The gateway's writes of a whole volume reach only fault.server, and so stay above the watermark.
Task<> leave_long_tail(Fault fault) {
  if (!fault.gateway.get_process().is_running()) co_return;
  fault.workload.start_burst(fault.gateway, 6, 0);
  co_await sleep_for(fault.context.simulation, 20ms);
  {
    const auto isolation = isolate_some(fault, list_shard_members(fault), SIZE_MAX);
    if (!fault.gateway.get_process().is_running()) co_return;
    fault.gateway.get_tasks().spawn(fault.workload.write_cold_blocks(fault.gateway, 1, SIZE_MAX));
    co_await sleep_for(fault.context.simulation, draw_log_uniform(fault.context.random, 200ms, 3s));
    fault.gateway.crash(CrashKind::kPowerLoss);
  }
  restart_gateway(fault.gateway);
  co_await send_burst(fault, 0, 50ms, 2s);
}

// Each read takes the ownership from another gateway.
Task<> read_through_all_gateways(Fault fault) {
  const auto start_bursts = [&](size_t request_count) {
    for (const SimulatedGateway& gateway : fault.context.cluster.get_gateways()) {
      fault.workload.start_burst(gateway, request_count, 0);
    }
  };
  const TimePoint end_time = fault.context.simulation.get_time() + std::min<Duration>(fault.duration, 12s);
  while (fault.context.simulation.get_time() < end_time) {
    start_bursts(1);
    co_await sleep_for(fault.context.simulation, 10ms);
  }
}

// The next owner cannot see the writes that the crashed gateway left on fault.server.
Task<> hide_unacknowledged_writes(Fault fault) {
  co_await crash_gateway_while_writing(fault);
  SimulatedNetwork& network = fault.context.cluster.get_network();
  const PartitionId partition_id = network.isolate({&fault.server.get_process()});
  if (fault.context.random.draw_bool(0.3)) fault.server.crash();
  co_await send_burst(fault, 0, 500ms, 4s);
  network.heal(partition_id);
  restart_server(fault.server);
  ServerList members = list_shard_members(fault);
  std::ranges::shuffle(members, fault.context.random);
  const auto isolation =
      isolate_some(fault, members, fault.context.scenario.is_single_failure() ? 0 : fault.context.random.draw_below(3));
  for (int round = 0; round < 3; ++round) co_await send_burst(fault, 0, 20ms, 2s);
}

}  // namespace

std::vector<FaultKind> list_quorum_faults() {
  using enum FaultScope;
  return {
      {"shard_quorum_shift", kManyServers,
       [](Fault fault) { return shift_quorum(fault, list_shard_members(fault), 1); }, 6},
      {"voter_quorum_shift", kManyServers,
       [](Fault fault) { return shift_quorum(fault, list_voters(fault), list_voters(fault).size() == 5 ? 2 : 1); }, 2},
      {"bare_majority_rollback", kManyServers, roll_back_bare_majority, 2},
      {"hidden_unacknowledged_writes", kOneServer, hide_unacknowledged_writes, 5},
      {"gateway_crash_while_writing", kGateway, leave_unacknowledged_writes},
      {"long_tail", kManyServers, leave_long_tail},
      {"contending_readers", kOperator, read_through_all_gateways},
  };
}

}  // namespace fedpool::simulation

#include "simulation/seeded/fault.h"
#include "simulation/seeded/random_choices.h"
#include "simulation/seeded/removals.h"

namespace fedpool::simulation {
namespace {

// Without `other_side`, separates `side` from all other processes.
Task<> partition_network(Fault fault, ProcessList side, std::optional<ProcessList> other_side = std::nullopt) {
  using enum Direction;
  SimulatedNetwork& network = fault.context.cluster.get_network();
  const Direction direction = draw_value(fault.context.random, {kBoth, kBoth, kOutgoing, kIncoming});
  const PartitionId partition_id =
      other_side ? network.partition(side, *other_side, direction) : network.isolate(side, direction);
  co_await fault.wait_for_end();
  if (fault.context.random.draw_bool(0.3)) network.reset_connections(fault.server.get_process());
  network.heal(partition_id);
}

ProcessList draw_processes(RunContext& context) {
  ProcessList processes;
  for (const SimulatedServer& server : context.cluster.get_servers()) processes.push_back(&server.get_process());
  for (const SimulatedGateway& gateway : context.cluster.get_gateways()) processes.push_back(&gateway.get_process());
  std::ranges::shuffle(processes, context.random);
  processes.resize(draw_between(context.random, 1, processes.size() - 1));
  return processes;
}

Task<> isolate_rack(Fault fault) {
  const PartitionId partition_id = fault.context.cluster.isolate_rack(fault.server.get_rack());
  co_await fault.wait_for_end();
  fault.context.cluster.get_network().heal(partition_id);
}

Task<> reset_connections(Fault fault, SimulatedProcess& process) {
  for (uint64_t count = draw_between(fault.context.random, 1, 5); count > 0; --count) {
    fault.context.cluster.get_network().reset_connections(process);
    co_await sleep_for(fault.context.simulation, draw_log_uniform(fault.context.random, 100us, 200ms));
  }
}

// Heartbeats pass, and data does not.
Task<> lower_mtu(Fault fault) {
  SimulatedNetwork& network = fault.context.cluster.get_network();
  network.set_mtu(fault.server.get_process(), kSmallMtu);
  co_await fault.wait_for_end();
  network.set_mtu(fault.server.get_process(), SIZE_MAX);
}

Task<> degrade_network(Fault fault) {
  Random& random = fault.context.random;
  NetworkConditions& conditions = fault.context.cluster.get_network().get_conditions();
  conditions.loss_probability = draw_value(random, {0.0, 0.02, 0.2});
  conditions.duplication_probability = draw_value(random, {0.0, 0.3});
  conditions.delay_probability = draw_value(random, {0.05, 0.5});
  conditions.max_extra_delay = draw_log_uniform(random, 5ms, 2s);
  co_await fault.wait_for_end();
  conditions = fault.context.scenario.network;
}

}  // namespace

std::vector<FaultKind> list_network_faults() {
  using enum FaultScope;
  return {
      {"isolation", kOneServer, [](Fault fault) { return partition_network(fault, {&fault.server.get_process()}); }},
      {"partial_isolation", kOneServer,
       [](Fault fault) {
         return partition_network(fault, {&fault.server.get_process()}, draw_processes(fault.context));
       }},
      {"resets", kOneServer, [](Fault fault) { return reset_connections(fault, fault.server.get_process()); }},
      {"mtu_black_hole", kOneServer, lower_mtu},
      {"rack_isolation", kManyServers, isolate_rack},
      {"removal_of_running_servers", kManyServers, remove_running_servers},
      {"partition", kManyServers, [](Fault fault) { return partition_network(fault, draw_processes(fault.context)); }},
      {"gateway_partial_isolation", kManyServers,
       [](Fault fault) {
         return partition_network(fault, {&fault.gateway.get_process()}, draw_processes(fault.context));
       }},
      {"loss_duplication_reordering", kManyServers, degrade_network},
      {"gateway_isolation", kGateway,
       [](Fault fault) { return partition_network(fault, {&fault.gateway.get_process()}); }},
      {"gateway_resets", kGateway, [](Fault fault) { return reset_connections(fault, fault.gateway.get_process()); }},
  };
}

}  // namespace fedpool::simulation

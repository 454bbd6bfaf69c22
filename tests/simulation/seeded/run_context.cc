#include "simulation/seeded/run_context.h"

#include "base/log.h"
#include "base/test_hooks.h"
#include "simulation/seeded/random_choices.h"

namespace fedpool::simulation {
namespace {

ClusterOptions prepare_cluster(const Scenario& scenario, DurabilityMonitor& monitor) {
  test_hooks::get_switches().at("large_fleet") = scenario.is_large_fleet;
  test_hooks::get_switches().at("sold_out_undo_space") = scenario.has_sold_out_undo_space;
  test_hooks::get_switches().at("early_resumption") = scenario.cluster.seed % 5 == 0;
  test_hooks::get_switches().at("small_history_batches") = scenario.cluster.seed % 3 == 0;
  ClusterOptions options = scenario.cluster;
  options.configure_server = [&monitor, configure = options.configure_server](
                                 size_t index, server::ServerOptions& server_options, ServerHardware& hardware) {
    configure(index, server_options, hardware);
    monitor.attach_server(server_options);
  };
  return options;
}

}  // namespace

RunContext::RunContext(uint64_t seed, Focus focus)
    : scenario(draw_scenario(seed, focus)),
      random(std::rotl(seed, 32)),
      cluster(prepare_cluster(scenario, durability)) {
  log_info("scenario: {}", describe_scenario(scenario));
  for (const PoolOptions& pool : scenario.pools) {
    const PoolId pool_id = cluster.create_pool(pool);
    pools[pool_id] = pool;
    control_plane.add_pool(pool_id);
    copy_counts.add_pool(pool_id, pool.copy_count);
  }
  cluster.get_network().get_conditions() = scenario.network;
}

std::vector<SimulatedServer*> RunContext::list_servers() {
  std::vector<SimulatedServer*> servers;
  for (SimulatedServer& server : cluster.get_servers()) {
    if (!removed_server_names.contains(server.get_name())) servers.push_back(&server);
  }
  return servers;
}

bool RunContext::is_reachable(const SimulatedProcess& client, const SimulatedServer& server) {
  return server.is_serving() && cluster.get_network().is_reachable(client, server.get_process());
}

SimulatedGateway& RunContext::choose_gateway() {
  SimulatedGateway& gateway = draw_element(random, cluster.get_gateways());
  const bool can_join = std::ranges::any_of(list_servers(), [&](SimulatedServer* server) {
    return is_reachable(gateway.get_process(), *server) &&
           std::ranges::count(gateway.get_join_addresses(), server->get_options().listen_address) > 0;
  });
  return can_join && random.draw_bool(0.6) ? gateway : cluster.add_gateway();
}

}  // namespace fedpool::simulation

#include "simulation/seeded/fault.h"
#include "simulation/seeded/random_choices.h"

namespace fedpool::simulation {
namespace {

template <CrashKind kKind>
Task<> crash_server(Fault fault) {
  fault.server.crash(kKind);
  co_await fault.wait_for_end();
  restart_server(fault.server);
}

// The later crashes interrupt the recovery from the earlier ones.
Task<> crash_repeatedly(Fault fault) {
  Random& random = fault.context.random;
  for (uint64_t count = draw_between(random, 2, 4); count > 0; --count) {
    fault.server.crash(draw_value(random, {CrashKind::kKill, CrashKind::kPowerLoss}));
    restart_server(fault.server);
    co_await sleep_for(fault.context.simulation, draw_log_uniform(random, 200us, 500ms));
  }
}

// No gateway can start while the only server that it knows is down.
void keep_two_join_addresses(const Fault& fault, SimulatedGateway& gateway) {
  const auto is_join_server = [&](SimulatedServer* server) {
    return std::ranges::count(gateway.get_join_addresses(), server->get_options().listen_address) > 0;
  };
  if (std::ranges::count_if(fault.context.list_servers(), is_join_server) < 2) {
    gateway.add_join_address(fault.server.get_options().listen_address);
  }
}

Task<> change_address(Fault fault) {
  fault.server.crash();
  // One join address stays valid.
  if (&fault.server != &fault.context.cluster.get_servers().front()) {
    fault.server.get_options().listen_address =
        fmt::format("{}:{}", fault.server.get_name(), fault.context.cluster.get_network().allocate_port());
    for (SimulatedGateway& gateway : fault.context.cluster.get_gateways()) keep_two_join_addresses(fault, gateway);
  }
  return fault.context.random.draw_bool(0.5) ? crash_server<CrashKind::kKill>(fault)
                                             : crash_server<CrashKind::kPowerLoss>(fault);
}

Task<> shut_down_server(Fault fault) {
  if (fault.server.is_serving()) fault.server.get_tasks().spawn(fault.server.get_instance()->prepare_shutdown());
  co_await sleep_for(fault.context.simulation, draw_log_uniform(fault.context.random, 1ms, 1s));
  co_await crash_server<CrashKind::kKill>(fault);
}

Task<> cut_power(Fault fault, std::vector<SimulatedServer*> servers) {
  for (SimulatedServer* server : servers) server->crash(CrashKind::kPowerLoss);
  co_await fault.wait_for_end();
  std::ranges::shuffle(servers, fault.context.random);
  for (SimulatedServer* server : servers) {
    co_await sleep_for(fault.context.simulation, draw_log_uniform(fault.context.random, 10us, 1s));
    restart_server(*server);
  }
}

Task<> pause_process(Fault fault, SimulatedProcess& process) {
  process.pause();
  co_await fault.wait_for_end();
  process.resume();
}

Task<> disturb_clock(Fault fault, SimulatedProcess& process) {
  Random& random = fault.context.random;
  if (random.draw_bool(0.7)) process.jump_clock(draw_log_uniform(random, 10ms, 2h));
  if (random.draw_bool(0.5)) process.jump_wall_clock(draw_value(random, {-1, 1}) * draw_log_uniform(random, 1s, 999h));
  const double rate = draw_value(random, {0.5, 0.9, 1.0, 1.1, 3.0});
  fault.context.min_clock_rate = std::min(fault.context.min_clock_rate, rate);
  process.set_clock_rate(rate);
  co_await fault.wait_for_end();
  process.set_clock_rate(1);
}

Task<> crash_gateway(Fault fault) {
  fault.gateway.crash(draw_value(fault.context.random, {CrashKind::kKill, CrashKind::kPowerLoss}));
  co_await fault.wait_for_end();
  restart_gateway(fault.gateway);
}

}  // namespace

void restart_server(SimulatedServer& server) {
  if (server.get_process().is_crashed() && server.get_exit_status().ok()) server.start();
}

void restart_gateway(SimulatedGateway& gateway) {
  if (gateway.get_process().is_crashed()) gateway.start();
}

std::vector<FaultKind> list_process_faults() {
  using enum FaultScope;
  return {
      {"kill", kOneServer, crash_server<CrashKind::kKill>},
      {"power_loss", kOneServer, crash_server<CrashKind::kPowerLoss>},
      {"repeated_crashes", kOneServer, crash_repeatedly},
      {"new_address", kOneServer, change_address},
      {"shutdown", kOneServer, shut_down_server},
      {"pause", kOneServer, [](Fault fault) { return pause_process(fault, fault.server.get_process()); }},
      {"clock_jump", kOneServer, [](Fault fault) { return disturb_clock(fault, fault.server.get_process()); }},
      {"rack_power_loss", kManyServers,
       [](Fault fault) { return cut_power(fault, fault.context.cluster.list_rack_servers(fault.server.get_rack())); }},
      {"cluster_power_loss", kManyServers, [](Fault fault) { return cut_power(fault, fault.context.list_servers()); }},
      {"gateway_crash", kGateway, crash_gateway},
      {"gateway_pause", kGateway, [](Fault fault) { return pause_process(fault, fault.gateway.get_process()); }},
      {"gateway_clock_jump", kGateway, [](Fault fault) { return disturb_clock(fault, fault.gateway.get_process()); }},
  };
}

}  // namespace fedpool::simulation

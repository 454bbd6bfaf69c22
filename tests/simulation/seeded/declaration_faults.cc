// Restarts of a server with another rack, name or declared resources.

#include <fmt/format.h>

#include "base/log.h"
#include "shaper/write_cost.h"
#include "simulation/seeded/fault.h"
#include "simulation/seeded/random_choices.h"

namespace fedpool::simulation {
namespace {

void move_to_rack(RunContext& context, SimulatedServer& server, const std::string& rack) {
  if (rack == server.get_rack()) return;
  context.control_plane.record_rack_change(server);
  context.durability.record_rack_change(server.get_name(), rack);
  server.get_options().rack = rack;
}

void stop_for_change(RunContext& context, SimulatedServer& server) {
  server.crash();
  context.original_options.try_emplace(server.get_name(), server.get_options());
}

template <void (*kChange)(RunContext&, SimulatedServer&)>
Task<> change_temporarily(Fault fault) {
  kChange(fault.context, fault.server);
  co_await fault.wait_for_end();
  restore_declaration(fault.context, fault.server);
}

}  // namespace

void change_rack(RunContext& context, SimulatedServer& server) {
  stop_for_change(context, server);
  move_to_rack(context, server, draw_element(context.random, context.cluster.get_servers()).get_rack());
  log_info("{} moves to {}", server.get_name(), server.get_rack());
  restart_server(server);
}

void change_name(RunContext& context, SimulatedServer& server) {
  if (context.durability.is_disk_damaged(server.get_name())) return;
  context.renamed_server_names.insert(server.get_name());
  stop_for_change(context, server);
  server.get_options().name = context.random.draw_bool(0.5)
                                  ? draw_element(context.random, context.cluster.get_servers()).get_name()
                                  : "renamed-" + server.get_name();
  log_info("{} is now named {}", server.get_name(), server.get_options().name);
  restart_server(server);
}

void lower_resources(RunContext& context, SimulatedServer& server) {
  stop_for_change(context, server);
  const DeviceProfile& original = context.original_options.at(server.get_name()).profile;
  server::ServerOptions& options = server.get_options();
  options.profile.iops = original.iops / draw_value(context.random, {1, 2, 20, 50});
  options.profile.bandwidth_bytes_per_second = original.bandwidth_bytes_per_second / draw_value(context.random, {1, 2});
  if (context.random.draw_bool(0.3)) options.memory_limit_bytes = draw_value(context.random, {1, 16}) * kKiB;
  if (context.random.draw_bool(0.3)) options.write_cost = market::WriteCostSetting{shaper::kMaxWriteCost};
  log_info("{} declares iops={} memory_limit_bytes={}", server.get_name(), options.profile.iops,
           options.memory_limit_bytes);
  restart_server(server);
}

void restore_declaration(RunContext& context, SimulatedServer& server) {
  const auto entry = context.original_options.extract(server.get_name());
  if (entry.empty()) return;
  server.crash();
  move_to_rack(context, server, entry.mapped().rack);
  server.get_options().name = entry.mapped().name;
  server.get_options().profile = entry.mapped().profile;
  // Without a setting, the disk would keep the raised cost.
  server.get_options().write_cost = entry.mapped().write_cost.value_or(market::WriteCostSetting());
  server.get_options().memory_limit_bytes = entry.mapped().memory_limit_bytes;
  restart_server(server);
}

std::vector<FaultKind> list_declaration_faults() {
  using enum FaultScope;
  return {
      {"new_rack", kManyServers, change_temporarily<change_rack>},
      {"new_name", kManyServers, change_temporarily<change_name>},
      {"lower_resources", kManyServers, change_temporarily<lower_resources>},
  };
}

}  // namespace fedpool::simulation

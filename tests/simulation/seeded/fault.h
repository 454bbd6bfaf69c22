#pragma once

#include "simulation/seeded/run_context.h"

namespace fedpool::simulation {

// The parameters of one occurrence of a fault.
struct Fault {
  RunContext& context;
  SimulatedServer& server;
  SimulatedGateway& gateway;
  Duration duration;

  [[nodiscard]] Waiter wait_for_end() const { return sleep_for(context.simulation, duration); }
};

enum class FaultScope { kOneServer, kManyServers, kGateway, kOperator };

struct FaultKind {
  std::string_view name;
  FaultScope scope;
  // Injects the fault, and undoes it after its duration. Faults may overlap, also on one process.
  Task<> (*run)(Fault fault);
};

std::vector<FaultKind> list_process_faults();
std::vector<FaultKind> list_network_faults();
std::vector<FaultKind> list_disk_faults();
std::vector<FaultKind> list_operator_actions();

// Starts `server` if a fault has stopped it.
void restart_server(SimulatedServer& server);
// Restarts each server that has stopped by itself, with an empty disk if its disk is corrupt. Aborts if a server has
// stopped for a reason other than an injected fault.
Task<> supervise_servers(RunContext& context);
// Cancels the drains, deletes the scratch pool, and restores the targets in context.pools. Repeat it after a failure.
Task<> undo_operator_actions(RunContext& context);

}  // namespace fedpool::simulation

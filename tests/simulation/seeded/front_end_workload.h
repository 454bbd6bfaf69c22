#pragma once

#include "simulation/seeded/fault.h"

// The clients of a scenario with has_front_ends.

namespace fedpool::simulation {

// Makes each gateway listen, and issues a credential for each pool.
void start_front_ends(RunContext& context);

// Connects to any gateway, sends requests, pauses, and ends the connection with writes in flight, until it has used its
// requests or is cancelled.
Task<> run_front_end_client(RunContext& context, Workload& workload);

std::vector<FaultKind> list_front_end_faults();

// Requires a healthy pool. Checks that each front end serves it, and that no gateway keeps a closed connection.
void check_front_ends(RunContext& context, Workload& workload);

}  // namespace fedpool::simulation

#pragma once

// Checks of a cluster whose faults last. The tenants must be stopped.

#include <list>

#include "simulation/seeded/workload.h"

namespace fedpool::simulation {

// Reads each hot block for which must_serve_reads() holds.
void check_required_reads(RunContext& context, SimulatedGateway& gateway, std::list<Workload>& workloads);

// Compares the state that `pool show` reports with the results of requests to every shard, and with the disks. Also
// requires that `server list` shows each reachable server that has a grant. No fault may have started recently.
void check_reported_state(RunContext& context, SimulatedGateway& gateway, std::list<Workload>& workloads);

}  // namespace fedpool::simulation

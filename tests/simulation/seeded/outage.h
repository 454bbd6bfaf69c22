#pragma once

#include <list>

#include "simulation/seeded/workload.h"

namespace fedpool::simulation {

// Runs a random sequence of faults that all last, with writes between them, and then checks the reads and the reported
// state. Finally it restores or replaces every server. May add to `workloads`. Requires a recovered cluster.
void run_outage(RunContext& context, std::list<Workload>& workloads);

}  // namespace fedpool::simulation

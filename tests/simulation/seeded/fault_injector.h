#pragma once

#include "simulation/seeded/fault.h"

namespace fedpool::simulation {

// Injects faults and operator actions of a random subset of all kinds for the duration of the scenario's fault phase.
// Returns once all of them have ended.
Task<> inject_faults(RunContext& context, std::list<Workload>& workloads);

// Adds a coverage counter for each kind of fault.
void register_fault_counters();

}  // namespace fedpool::simulation

#pragma once

#include "simulation/runtime/process.h"

namespace fedpool::simulation {

// Returns the view that `process` has of the simulated network.
std::unique_ptr<Network> make_process_network(SimulatedProcess& process);

}  // namespace fedpool::simulation

#pragma once

#include "simulation/seeded/workload.h"

namespace fedpool::simulation {

// Corrupts every copy of one hot block, which exceeds the fault model, and drains its replicas. The drains must end.
// A read of the block may fail until it is overwritten, but is recorded as any other. Requires a recovered cluster.
void lose_block(RunContext& context, Workload& workload);

}  // namespace fedpool::simulation

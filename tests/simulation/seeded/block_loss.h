#pragma once

#include "simulation/seeded/workload.h"

namespace fedpool::simulation {

// Corrupts every copy of one hot block, which exceeds the fault model, and drains its replicas. The drains must end.
// A read of the block may fail until it is overwritten, but is recorded as any other. Requires a recovered cluster.
void lose_block(RunContext& context, Workload& workload);

// Returns the reachable servers that have no copy of a block because of an injected corruption: their stores cannot
// read it, or hold a marker for a version that no reachable store has intact, nor any later one. The reversible
// writes from `first_skipped` on do not count.
std::vector<const SimulatedServer*> list_servers_with_lost_block(RunContext& context, const SimulatedGateway& gateway,
                                                                 const CopyCountMonitor::BlockAddress& address,
                                                                 Version first_skipped = kMaxVersion);

struct NewestCopy {
  Extent extent{.is_zero = true};
  Buffer data;  // Empty unless a copy is intact.
};

// Returns the highest version of a block below `first_skipped` in the reachable stores.
NewestCopy read_newest_copy(RunContext& context, const SimulatedGateway& gateway,
                            const CopyCountMonitor::BlockAddress& address, Version first_skipped = kMaxVersion);

}  // namespace fedpool::simulation

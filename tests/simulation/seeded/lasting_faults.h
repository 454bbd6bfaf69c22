#pragma once

#include <list>

#include "simulation/seeded/workload.h"

namespace fedpool::simulation {

// Silences any number of servers. Meanwhile, an old or a new gateway must read each shard that has a majority of
// reachable replicas that have caught up.
void check_majority_reads(RunContext& context, std::list<Workload>& workloads);

// Destroys fewer servers than any pool has copies, which may be most of a shard or of a group. Then removes them as an
// operator does, and adds replacements. Requires a recovered cluster.
void replace_lost_servers(RunContext& context);

}  // namespace fedpool::simulation

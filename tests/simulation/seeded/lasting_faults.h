#pragma once

#include <list>

#include "simulation/seeded/workload.h"

namespace fedpool::simulation {

// Kills, pauses or isolates `server`. Returns the partition that isolates it.
std::optional<PartitionId> silence_server(RunContext& context, SimulatedServer& server);
void destroy_server(RunContext& context, SimulatedServer& server);
// Repeats `server remove` until it succeeds for each of `servers`.
void remove_servers(RunContext& context, const std::vector<SimulatedServer*>& servers);
// Returns in how many racks a recovered cluster may lose its disks.
size_t get_tolerated_loss_count(const RunContext& context);

// Silences any number of servers. Meanwhile, an old or a new gateway must pass check_required_reads().
void check_majority_reads(RunContext& context, std::list<Workload>& workloads);

// Returns fewer servers than any pool has copies, which may be most of a shard or of a group.
std::vector<SimulatedServer*> choose_lost_servers(RunContext& context);

// Destroys `servers`, removes them as an operator does, and adds replacements. Requires a recovered cluster.
void replace_servers(RunContext& context, const std::vector<SimulatedServer*>& servers);

// Replaces a majority of a group's voters one by one. Another voter then returns with a disk from before that, and at
// first reaches no present voter. Requires a recovered cluster.
void restore_former_voter(RunContext& context, absl::FunctionRef<void()> wait_for_recovery);

}  // namespace fedpool::simulation

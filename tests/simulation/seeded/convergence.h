#pragma once

// Conditions that a cluster must reach once faults stop. An error describes the first unmet one.

#include "simulation/seeded/run_context.h"

namespace fedpool::simulation {

// Every server serves; every voter of the directory and the pools has caught up; every tested shard has converged, on
// members that are all running.
Status check_recovery(RunContext& context);

// The cluster has recovered; each tested pool is healthy at its target in context.pools; and no server holds a grant,
// a block or a group that these pools and the directory do not use.
Status check_final_state(RunContext& context);

// Tells context.durability when the cluster has recovered, and context.copy_counts when a pool is reported healthy.
Task<> track_recovery(RunContext& context);

// Logs the state of every group replica and shard member, to explain a failed check.
void log_cluster_state(RunContext& context);

// Returns the status of `member` if the incarnation that it names is serving.
std::optional<replication::ReplicaStatus> find_member_status(RunContext& context, const proto::ShardMember& member);

bool has_volume_limit(const RunContext& context, PoolId pool_id);

}  // namespace fedpool::simulation

#pragma once

// Decides when a read must succeed, and when the cluster may need an operator. It judges by the placement of the
// members and by what has really happened to their servers, and calls no quorum function of the product.
// docs/internals/proofs.md proves each exception.

#include "simulation/seeded/run_context.h"

namespace fedpool::simulation {

// `damaged_servers` have no copy of the block to be read.
bool must_serve_reads(RunContext& context, const SimulatedGateway& gateway, PoolId pool_id, uint32_t shard_index,
                      std::vector<const SimulatedServer*> damaged_servers = {});
// Describes the real state of each member and voter.
std::string describe_servers(RunContext& context, const SimulatedGateway& gateway, PoolId pool_id,
                             uint32_t shard_index);

enum class OperatorStep {
  kNone,
  kConfirmation,  // A rebooted server and the lost disks may have been a quorum.
  kRemoval,       // A Raft group has no majority without the lost disks, or those may have been a write quorum.
};

// Returns the strongest step that the cluster may need while all its servers run.
OperatorStep find_permitted_operator_step(RunContext& context);

using ShardSet = std::set<std::pair<PoolId, uint32_t>>;

// Returns the shards in which absent disks alone may have been a write quorum.
ShardSet list_shards_with_lost_quorum(RunContext& context);

}  // namespace fedpool::simulation

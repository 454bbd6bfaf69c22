#pragma once

#include "pool/agent/pool_member.h"

namespace fedpool::pool {

// Returns the bytes that this server will supply to the repair of the replicas in the racks that gossip reports silent.
// Most of these repairs have not started when the first ones choose their destinations.
// Returns 0 without FleetPolicy::bids_source_load.
uint64_t estimate_source_bytes(const AgentContext& context);

}  // namespace fedpool::pool

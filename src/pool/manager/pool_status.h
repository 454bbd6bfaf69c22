#pragma once

#include <string>

#include "pool/manager/traffic_monitor.h"
#include "pool/reconciler/observations.h"
#include "pool/state/replicated_state.h"

namespace fedpool::pool {

// Returns the fields that follow from the committed state alone. The state is healthy only if the pool is ACTIVE.
proto::PoolStatus make_committed_status(const ReplicatedState& state);

// Adds `reason`, and lowers the state to `state` if it is better.
void add_reason(proto::PoolStatus& status, proto::PoolState state, std::string reason);

// Both add what only the manager knows.
void add_shard_health(proto::PoolStatus& status, const ReplicatedState& state, const Observations& observations);
void add_traffic(proto::PoolStatus& status, const TrafficSummary& traffic);

// Returns why the grants on a server cannot be moved off it now, or an empty string.
std::string get_evacuation_blocked_reason(const ReplicatedState& state, const Observations& observations,
                                          const proto::ServerRef& server);

}  // namespace fedpool::pool

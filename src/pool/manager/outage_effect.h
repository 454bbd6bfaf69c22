#pragma once

#include "pool/reconciler/observations.h"
#include "pool/state/replicated_state.h"

namespace fedpool::pool {

// Returns which reads or writes would stop without the servers of `outage` and those already in maintenance, or an
// empty string.
std::string describe_outage_effect(const ReplicatedState& state, const Observations& observations,
                                   const proto::PlannedOutage& outage);

}  // namespace fedpool::pool

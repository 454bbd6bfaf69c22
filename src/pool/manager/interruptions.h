#pragma once

#include "pool/manager/gateway_table.h"
#include "pool/manager/manager_context.h"

namespace fedpool::pool {

// Returns once the pool's state has the interruptions of `gateways`. Call it before a rollback starts, and before the
// end of a session is committed.
Task<Status> commit_interruptions(ManagerContext& context, GatewayTable& gateways);

}  // namespace fedpool::pool

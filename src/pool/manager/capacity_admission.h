#pragma once

#include "pool/manager/manager_context.h"

namespace fedpool::pool {

// Returns false if the volumes of `command` exceed the grant of a replica whose server cannot sell the difference.
// With `may_use_reserve`, the reserve for repairs counts too. Calls only the servers of such replicas, and reserves
// nothing.
Task<bool> can_acquire_excess_bytes(const ManagerContext& context, proto::PoolCommand command, bool may_use_reserve);

}  // namespace fedpool::pool

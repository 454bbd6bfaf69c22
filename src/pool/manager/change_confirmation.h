#pragma once

// Decides when a change of a pool's catalog may be reported as successful. Its commit does not suffice, because a
// majority of a shard serves gateways without any voter.

#include "pool/manager/manager_context.h"

namespace fedpool::pool {

// Succeeds once the committed catalog is durable in every majority of every shard. Fails with kUnknown otherwise.
Task<Status> confirm_catalog(ManagerContext& context);

// Call before the deletion of a volume. Fails with kFailedPrecondition if a majority of a shard stays silent.
Task<Status> check_deletion_quorum(ManagerContext& context);

// Whether a shard may be serving gateways that cannot report to this manager.
bool has_silent_majority(const ManagerContext& context);

}  // namespace fedpool::pool

#pragma once

// Decides when a change of a pool's catalog may be reported as successful. Its commit does not suffice, because a
// majority of a shard serves gateways without any voter, and a majority of the voters may be in fewer racks than
// copies.

#include <string>

#include "pool/manager/manager_context.h"

namespace fedpool::pool {

// The value is a warning for the operator, or empty. The error is kUnknown.
using Confirmation = Result<std::string>;

// In how many racks a change must be durable.
enum class RackRequirement : uint8_t {
  kCopies,
  kReachableCopies,  // Fewer suffice, with a warning, if no further rack has a responsive member.
};

// Succeeds once the committed catalog is durable in every majority of every shard, and in the required racks.
Task<Confirmation> confirm_catalog(ManagerContext& context,
                                   RackRequirement requirement = RackRequirement::kReachableCopies);

// As confirm_catalog(), for the release of a deleted pool's grants.
Task<Confirmation> confirm_pool_deletion(ManagerContext& context);

// Call before a volume is allocated. Succeeds once every majority of every shard has stored the present shard count,
// and fails with kFailedPrecondition otherwise. A recovery from these members then knows of each shard that may have
// data.
Task<Status> confirm_shard_count(ManagerContext& context);

// Call before an unforced deletion. Fails with kFailedPrecondition if a majority of a shard stays silent.
Task<Status> check_deletion_quorum(ManagerContext& context);

// Whether a shard may be serving gateways that cannot report to this manager.
bool has_silent_majority(const ManagerContext& context);

}  // namespace fedpool::pool

#pragma once

// What must hold before a key is destroyed. Each function fails with the reason for which the key stays.

#include "base/ids.h"
#include "membership/fleet_client.h"

namespace fedpool::encryption {

// Succeeds if voters of the directory store the tombstone of `pool_id` in as many racks as a pool of this cluster can
// have copies. The loss of fewer racks than copies then cannot bring the pool back.
Task<Status> confirm_pool_tombstone(Runtime& runtime, rpc::Endpoint& endpoint, membership::FleetClient& fleet,
                                    PoolId pool_id);

// Succeeds unless this cluster may be a restored copy, whose original needs the same keys. See server/key_ownership.h.
Task<Status> check_key_ownership(Runtime& runtime, rpc::Endpoint& endpoint, membership::FleetClient& fleet);

// Records the operator's word that no other cluster uses the key service. Returns once a voter has stored it.
Task<Status> claim_key_ownership(Runtime& runtime, rpc::Endpoint& endpoint, membership::FleetClient& fleet);

}  // namespace fedpool::encryption

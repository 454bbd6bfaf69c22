#pragma once

// Half of a pool's voters elect no manager, but their logs can show that a config is the latest.

#include "consensus/group.h"
#include "pool/config_verification.pb.h"
#include "pool/server_context.h"
#include "pool/state/replicated_state.h"

namespace fedpool::pool {

// `state` belongs to the local replica `group`.
Result<proto::GetConfigBoundRequest::Response> get_config_bound(const consensus::Group& group,
                                                                const ReplicatedState& state, uint32_t shard_index);

// Returns whether the logs of other servers prove that no config after `config` was committed before the call. Asks
// `voters`, and then those that these name.
Task<bool> verify_config(const ServerContext& server, std::vector<proto::ServerRef> voters, proto::ShardConfig config);

}  // namespace fedpool::pool

#pragma once

#include <absl/functional/function_ref.h>

#include "pool/manager/manager_context.h"

namespace fedpool::pool {

// Returns by how much creations and growth may still raise state.get_record_bytes().
uint64_t get_free_record_bytes(const ReplicatedState& state);

// Every voter and member stores the volumes and the credentials, and a member reserves the seals of its shards. Fails
// with kResourceExhausted if `command` creates or enlarges something, and adds more than get_free_record_bytes() or
// than one of these servers has reported as free. Calls `handle_shortage` with each such member. If the pool can do
// without those servers, it starts to leave them, and Observations::evicted_servers is not empty.
// Any other command adds a few fields per volume at most, and uses the space that the creations have left.
Status check_metadata_space(ManagerContext& context, const proto::PoolCommand& command,
                            absl::FunctionRef<void(ServerId)> handle_shortage);

// Ends that soon after the last move, or as soon as the pool may need the servers because a member is silent or
// draining.
void review_evicted_servers(ManagerContext& context);

}  // namespace fedpool::pool

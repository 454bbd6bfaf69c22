#pragma once

#include <absl/functional/function_ref.h>

#include "pool/manager/manager_context.h"

namespace fedpool::pool {

// Every voter and member stores the volumes and the credentials, and a member reserves the seals of its shards. Fails
// with kResourceExhausted if `command` adds more to them than one of these servers has reported as free, and calls
// `handle_shortage` with each such member. If the pool can do without those servers, it starts to leave them, and
// Observations::evicted_servers is not empty.
Status check_metadata_space(ManagerContext& context, const proto::PoolCommand& command,
                            absl::FunctionRef<void(ServerId)> handle_shortage);

// Ends that soon after the last move, or as soon as the pool may need the servers because a member is silent or
// draining.
void review_evicted_servers(ManagerContext& context);

}  // namespace fedpool::pool

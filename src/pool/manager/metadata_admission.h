#pragma once

#include <absl/functional/function_ref.h>

#include "pool/manager/manager_context.h"

namespace fedpool::pool {

// Every voter and member stores the volumes and the credentials. Fails with kResourceExhausted if `command` adds more
// to them than one of these servers has reported as free, and calls `handle_shortage` with each such member.
Status check_metadata_space(const ManagerContext& context, const proto::PoolCommand& command,
                            absl::FunctionRef<void(ServerId)> handle_shortage);

}  // namespace fedpool::pool

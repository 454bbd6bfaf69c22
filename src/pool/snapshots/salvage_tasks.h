#pragma once

#include "pool/manager/manager_context.h"
#include "pool/snapshots/task_dispatcher.h"

namespace fedpool::pool {

// Only an owner can fetch an overwritten block for a snapshot from a salvage source. Once the sources have returned,
// this gives such a volume an owner, in case no tenant does. Never returns.
Task<> run_salvage_tasks(ManagerContext& context, TaskDispatcher& dispatcher);

}  // namespace fedpool::pool

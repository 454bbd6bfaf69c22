#pragma once

#include "pool/manager/manager_context.h"
#include "pool/snapshots/task_dispatcher.h"

namespace fedpool::pool {

// Only an owner can fetch an overwritten block for a snapshot from a salvage source. Once the sources have returned,
// this gives such a volume an owner, in case no tenant does. Never returns.
// Also calls replace_lost_controls() for each control block that a replica reports as lost.
Task<> run_salvage_tasks(ManagerContext& context, TaskDispatcher& dispatcher, TaskRunner& local_runner);

// Replaces each control block of the volume that has no intact copy, which stops the volume's writes to that shard.
// Returns whether there was one. Does nothing while the volume has a snapshot, which needs the block if its fault ends.
// With `gives_up_sources`, the snapshots that clones need are marked as damaged instead, and any other is an error.
Task<Result<bool>> replace_lost_controls(ManagerContext& context, TaskRunner& local_runner, VolumeId volume_id,
                                         bool gives_up_sources = false);

}  // namespace fedpool::pool

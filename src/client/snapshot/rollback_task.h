#pragma once

// The data path of a rollback. See journal/rollback.md.

#include "client/volume/striped_volume.h"
#include "pool/snapshots/task_runner.h"

namespace fedpool::client {

// As pool::TaskRunner::measure_rollback(), to the snapshot of layout.rollback(). Fails with kDataLoss if a clone would
// have to restore a block that its source has lost.
Task<Result<pool::RollbackGrowth>> measure_rollback(std::shared_ptr<StripedVolume> shared_volume,
                                                    const proto::VolumeLayout& layout);

// Fences every shard, and then gives each block that was written since the snapshot its former contents. Sends no
// write once a member has reported that layout.rollback() is no longer COPYING.
Task<Status> roll_back_volume(std::shared_ptr<StripedVolume> volume, const proto::VolumeLayout& layout);

}  // namespace fedpool::client

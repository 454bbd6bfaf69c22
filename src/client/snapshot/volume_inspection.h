#pragma once

#include "client/volume/striped_volume.h"
#include "pool/snapshots/task_runner.h"

namespace fedpool::client {

// As pool::TaskRunner::inspect_volume().
Task<Result<pool::VolumeInspection>> inspect_volume(StripedVolume& volume, const proto::VolumeLayout& layout);

}  // namespace fedpool::client

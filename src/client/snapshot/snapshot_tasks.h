#pragma once

// The tasks of a pool's manager, across the shards of their volumes. See pool/snapshots/task_runner.h.

#include <memory>
#include <vector>

#include "client/volume/striped_volume.h"
#include "pool/snapshots/snapshots.pb.h"

namespace fedpool::client {

// `volumes` are those of `task`, in its order.
Task<Status> run_snapshot_task(const proto::SnapshotTask& task, std::vector<std::shared_ptr<StripedVolume>> volumes);

}  // namespace fedpool::client

#pragma once

#include <map>
#include <set>

#include "base/status.h"
#include "base/task.h"
#include "store/extent.h"

namespace fedpool::proto {
class SnapshotTask;
}  // namespace fedpool::proto

namespace fedpool::pool {

using ShardBytes = std::map<uint32_t, uint64_t>;  // By shard index.

// By how much a rollback would make the shards grow, without those that would not.
struct RollbackGrowth {
  ShardBytes slot_bytes;
  ShardBytes max_live_bytes;  // The blocks without data that it overwrites.
};

// What the shards of a volume store. Each map is by shard index, and empty if the volume has never had a snapshot.
struct VolumeInspection {
  std::map<uint32_t, std::set<uint64_t>> visible_cuts;  // Their snapshot_ids, where the control block is readable.
  std::map<uint32_t, Version> lost_controls;            // The version of each control block without an intact copy.
  bool inherits_blocks = false;                         // Only for a FLATTENED clone.
};

// The result of a FLATTEN task after which the clone inherits only blocks that a recovery has given up.
inline Status make_lost_blocks_error() {
  return absl::DataLossError(
      "a recovery has given up blocks of the source, which fail reads until they are overwritten");
}

// The data path's side of snapshots. Tasks may run concurrently, twice, arbitrarily late, and may be cancelled at any
// suspension point. Each passes its revision and its volume's PENDING and READY snapshots to
// replication::ControlBlock::apply_catalog() or add_cut(), in every shard of its volumes.
class TaskRunner {
 public:
  virtual ~TaskRunner() = default;

  // A CUT succeeds only if this call has itself committed the cuts of one instant to every shard.
  // A CLEANUP succeeds only if every shard has committed a control block with at least the task's revision, and with
  // only visible cuts.
  // A FLATTEN succeeds only if the clone inherits no block. It changes no control block.
  virtual Task<Status> run_task(const proto::SnapshotTask& task) = 0;
  // Takes a ROLLBACK task. Writes nothing.
  virtual Task<Result<RollbackGrowth>> measure_rollback(const proto::SnapshotTask& task) = 0;
  // Takes a task with one volume. Writes nothing.
  virtual Task<Result<VolumeInspection>> inspect_volume(const proto::SnapshotTask& task) = 0;
};

}  // namespace fedpool::pool

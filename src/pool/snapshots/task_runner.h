#pragma once

#include <map>

#include "base/status.h"
#include "base/task.h"

namespace fedpool::proto {
class SnapshotTask;
}  // namespace fedpool::proto

namespace fedpool::pool {

using ShardBytes = std::map<uint32_t, uint64_t>;  // By shard index.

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
  // Returns by how much the slots would grow in a ROLLBACK task, without the shards in which they would not. Writes
  // nothing.
  virtual Task<Result<ShardBytes>> measure_rollback(const proto::SnapshotTask& task) = 0;
};

}  // namespace fedpool::pool

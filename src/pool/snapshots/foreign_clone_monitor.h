#pragma once

#include <map>
#include <set>

#include "base/task_scope.h"
#include "pool/manager/manager_context.h"

namespace fedpool::pool {

// The part of a manager that removes the proto::ForeignClone records whose clones no longer need their snapshots. It
// asks the clones' pools, so that no crash and no deletion of a clone or its pool leaves a record behind.
class ForeignCloneMonitor {
 public:
  // `context` must outlive the monitor.
  explicit ForeignCloneMonitor(ManagerContext& context);

  // Call after a record is added.
  void start_polling() { record_added_.notify_all(); }
  // Asks every pool now. A pool that does not answer keeps its records.
  Task<> release_snapshots();

 private:
  Task<> poll_pools();
  // Returns the volume_ids by pool.
  [[nodiscard]] std::map<PoolId, std::set<uint32_t>> list_clones() const;
  Task<Status> release_for_pool(PoolId pool_id, std::set<uint32_t> volume_ids);

  ManagerContext& context_;
  Condition record_added_{context_.server.runtime};
  TaskScope tasks_;
};

}  // namespace fedpool::pool

#pragma once

#include <set>

#include "base/task_scope.h"
#include "pool/manager/manager_context.h"
#include "pool/snapshots/task_dispatcher.h"

namespace fedpool::pool {

// The part of a manager that runs a FLATTEN task for each FLATTENING clone, a few at a time, until one succeeds.
class FlattenScheduler {
 public:
  // The references must outlive the scheduler.
  FlattenScheduler(ManagerContext& context, TaskDispatcher& dispatcher);

  // Call after a clone has become FLATTENING.
  void start_tasks();

 private:
  Task<> resume_tasks();
  [[nodiscard]] bool is_task_due(VolumeId volume_id) const;
  Task<> flatten_volume(VolumeId volume_id);
  Task<Status> run_task(VolumeId volume_id, bool may_use_gateway);

  ManagerContext& context_;
  TaskDispatcher& dispatcher_;
  std::set<VolumeId> started_ids_;  // Those with a flatten_volume().
  size_t task_count_ = 0;
  Condition task_ended_{context_.server.runtime};
  TaskScope tasks_;
};

}  // namespace fedpool::pool

#pragma once

#include <map>

#include "base/task_scope.h"
#include "pool/manager/manager_context.h"
#include "pool/snapshots/task_dispatcher.h"

namespace fedpool::pool {

// The part of a manager that runs a FLATTEN task for each FLATTENING clone, a few at a time, until one succeeds.
class FlattenScheduler {
 public:
  // The references must outlive the scheduler.
  FlattenScheduler(ManagerContext& context, TaskDispatcher& dispatcher);

  // Does nothing unless the volume is a FLATTENING clone without a task.
  void maybe_start_task(const proto::VolumeLayout& volume);
  // See proto::FlattenVolumeRequest::Response. A nonempty result starts the next attempt, so that a later command does
  // not report a block that has been repaired since.
  [[nodiscard]] std::string report_data_loss(VolumeId volume_id);

 private:
  Task<> resume_tasks();
  [[nodiscard]] bool is_task_due(VolumeId volume_id) const;
  Task<> flatten_volume(VolumeId volume_id);
  Task<Status> run_task(VolumeId volume_id, bool may_use_gateway);
  Task<Status> run_admitted_task(proto::VolumeLayout volume, bool may_use_gateway);

  ManagerContext& context_;
  TaskDispatcher& dispatcher_;
  // Has the volumes with a flatten_volume(), each with the result of its last attempt until the next one starts.
  std::map<VolumeId, Status> results_;
  size_t task_count_ = 0;
  Condition task_ended_{context_.server.runtime};
  Condition data_loss_reported_{context_.server.runtime};
  TaskScope tasks_;
};

}  // namespace fedpool::pool

#pragma once

#include <functional>
#include <map>

#include "base/task_scope.h"
#include "pool/manager/manager_context.h"
#include "pool/snapshots/snapshots.pb.h"
#include "pool/snapshots/task_runner.h"

namespace fedpool::pool {

// The part of a manager that rolls volumes back. Its own server runs the tasks, because no gateway has such a volume
// attached. See journal/rollback.md.
// Invariant: the task of a state starts only after a catalog with that state is confirmed.
// Invariant: only a request that arrives after the preparation starts a rollback, so an interrupted command starts
// none.
class RollbackManager {
 public:
  struct Callbacks {
    // As SnapshotManager::ChangeCommitter.
    std::function<Task<Status>(PoolLog::CommandFactory)> commit_change;
    // Takes the name of a volume, and fails unless no client has attached it.
    std::function<Task<Status>(std::string)> wait_until_detached;
  };

  RollbackManager(ManagerContext& context, TaskRunner& runner, Callbacks callbacks);

  // The task must end before the object is destroyed.
  ResponseTask<proto::RollBackVolumeRequest> handle_request(proto::RollBackVolumeRequest request);

 private:
  // The work on one volume, from the preparation of a rollback to its end.
  struct Job {
    uint64_t request_id = 0;
    Status status;  // Why the preparation has failed, or else the latest step.
    bool is_running = true;
    bool is_measured = false;    // reserve_space() has run.
    bool is_prepared = false;    // It waits for the next request.
    uint64_t poll_count = 0;     // Of the requests before the start.
    TimePoint expiry_time;       // Of a preparation that no request has polled.
    ShardBytes allowance_bytes;  // What it has added to each ShardProgress::rollback_bytes.
    TaskScope task;
  };

  Task<> resume_jobs();
  // Without `request`, continues the recorded rollback.
  void start_job(VolumeId volume_id, uint64_t request_id, std::optional<proto::RollBackVolumeRequest> request);
  Task<> run_job(VolumeId volume_id, Job& job, std::optional<proto::RollBackVolumeRequest> request);
  // Starts, continues or waits for the preparation of a rollback that is not recorded.
  Task<Status> poll_preparation(const proto::RollBackVolumeRequest& request);
  // These two change nothing if they fail.
  Task<Status> start_rollback(Job& job, const proto::RollBackVolumeRequest& request);
  Task<Status> prepare_rollback(Job& job, const proto::RollBackVolumeRequest& request);
  Task<Status> run_step(VolumeId volume_id, Job& job);
  // Returns once the members have granted the space for what the newer snapshots must keep.
  Task<Status> reserve_space(Job& job, const proto::VolumeLayout& volume);
  // Returns once the grants have room for that many further live bytes.
  Task<Status> wait_for_live_space(const ShardBytes& byte_counts);
  void release_space(Job& job);
  Task<Status> change_rollback(const proto::RollBackVolumeRequest& request, VolumeId volume_id);
  [[nodiscard]] proto::VolumeRollback get_rollback(VolumeId volume_id) const;
  [[nodiscard]] proto::SnapshotTask make_task(proto::SnapshotTask::Kind kind, const proto::VolumeLayout& volume) const;

  ManagerContext& context_;
  Runtime& runtime_ = context_.server.runtime;
  TaskRunner& runner_;
  Callbacks callbacks_;
  Condition job_changed_{runtime_};
  std::map<VolumeId, Job> jobs_;  // The latest of each volume.
  TaskScope tasks_;
};

}  // namespace fedpool::pool

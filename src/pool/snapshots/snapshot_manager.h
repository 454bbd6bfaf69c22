#pragma once

#include <concepts>
#include <functional>

#include "base/task_scope.h"
#include "pool/manager/manager_context.h"
#include "pool/snapshots/flatten_scheduler.h"
#include "pool/snapshots/foreign_clone_monitor.h"
#include "pool/snapshots/snapshot_commands.h"
#include "pool/snapshots/source_holds.h"
#include "pool/snapshots/task_dispatcher.h"

namespace fedpool::pool {

template <typename Request>
concept SnapshotRequest =
    std::same_as<Request, proto::CreateSnapshotRequest> || std::same_as<Request, proto::DeleteSnapshotRequest> ||
    std::same_as<Request, proto::SetSnapshotHoldRequest> || std::same_as<Request, proto::PollTasksRequest> ||
    std::same_as<Request, proto::FinishTaskRequest> || std::same_as<Request, proto::FlattenVolumeRequest> ||
    std::same_as<Request, proto::ListIndependentClonesRequest>;

// The part of a manager that creates, deletes and expires snapshots. See journal/snapshots.md.
// Invariant: no task starts before a catalog with its revision is confirmed.
// Invariant: a PENDING record of a volume that is not locked belongs to no request, and is about to be removed.
class SnapshotManager {
 public:
  // Commits a change after the checks of the pool's phase, the leadership and the metadata space.
  using ChangeCommitter = std::function<Task<Status>(PoolLog::CommandFactory)>;

  SnapshotManager(ManagerContext& context, TaskRunner& local_runner, ChangeCommitter commit_change);

  // The tasks must end before the object is destroyed.
  ResponseTask<proto::CreateSnapshotRequest> handle_request(proto::CreateSnapshotRequest request);
  ResponseTask<proto::DeleteSnapshotRequest> handle_request(proto::DeleteSnapshotRequest request);
  ResponseTask<proto::SetSnapshotHoldRequest> handle_request(proto::SetSnapshotHoldRequest request);
  ResponseTask<proto::FlattenVolumeRequest> handle_request(proto::FlattenVolumeRequest request);
  ResponseTask<proto::ListIndependentClonesRequest> handle_request(proto::ListIndependentClonesRequest request);
  ResponseTask<proto::PollTasksRequest> handle_request(proto::PollTasksRequest request);
  ResponseTask<proto::FinishTaskRequest> handle_request(proto::FinishTaskRequest request);
  // Call after `command` is applied.
  void handle_command(const proto::PoolCommand& command);
  // Call before a deletion that a clone in another pool would prevent.
  Task<> release_snapshots() { return foreign_clones_.release_snapshots(); }
  // Names the clones whose source in another pool has lost blocks.
  void add_warnings(proto::PoolStatus& status) const;
  SourceHolds& get_source_holds() { return source_holds_; }
  // Returns once the records show each loss_revision. That also happens without a call.
  Task<Status> expire_damaged_snapshots();

 private:
  [[nodiscard]] bool is_any_locked(const VolumeIds& volume_ids) const;
  // Returns the snapshot_id. May leave PENDING records if it fails.
  Task<Result<uint64_t>> create_snapshots(const proto::CreateSnapshotRequest& request, const VolumeIds& volume_ids);
  Task<Result<uint64_t>> create_with_lock(const proto::CreateSnapshotRequest& request, const VolumeIds& volume_ids);
  // Both fail with kResourceExhausted.
  Task<Status> wait_until_below_limit();
  Task<Status> wait_for_allowances(const proto::SnapshotTask& task);
  Task<> expire_snapshots();
  // Waits for the cleanups that are due now, until they fail or a shard stays short of space.
  Task<> wait_for_cleanups();
  // Reacts to the state that this manager has found, and to each later recovery.
  Task<> follow_recoveries();
  void maybe_start_cleanup(VolumeId volume_id);
  [[nodiscard]] bool is_cleanup_due(VolumeId volume_id) const;
  Task<> clean_volume(VolumeId volume_id);
  Task<Status> run_cleanup_task(VolumeId volume_id);
  Task<Status> verify_volume(VolumeId volume_id);

  ManagerContext& context_;
  ChangeCommitter commit_change_;
  TaskRunner& local_runner_;
  TaskDispatcher dispatcher_{context_.server.runtime, local_runner_};
  SourceHolds source_holds_{context_, commit_change_};
  FlattenScheduler flatten_scheduler_{context_, dispatcher_};
  ForeignCloneMonitor foreign_clones_{context_};
  // The volumes with a creation in progress. A shard would refuse the older of two cuts that arrive out of order.
  VolumeIds locked_ids_;
  Condition volumes_unlocked_{context_.server.runtime};
  VolumeIds cleaning_ids_;  // Those with a clean_volume().
  VolumeIds stalled_ids_;   // Those of which a task has failed.
  size_t cleanup_task_count_ = 0;
  Condition cleanup_task_ended_{context_.server.runtime};
  Condition cleanup_requested_{context_.server.runtime};  // Ends the backoff of failed cleanups.
  VolumeIds damaged_clone_ids_;                      // As the managers of their sources have reported them to this one.
  std::map<uint32_t, uint64_t> recovery_revisions_;  // By shard index, as of the last command.
  // Until follow_recoveries() has started the cleanups, and has searched for damaged snapshots.
  bool has_new_recovery_ = true;
  bool has_unchecked_change_ = true;
  // Notified after each change of a volume's record, and after each recovery.
  Condition snapshots_changed_{context_.server.runtime};
  TaskScope tasks_;
};

}  // namespace fedpool::pool

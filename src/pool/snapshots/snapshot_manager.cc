#include "pool/snapshots/snapshot_manager.h"

#include <absl/cleanup/cleanup.h>
#include <fmt/core.h>

#include <algorithm>

#include "base/backoff.h"
#include "base/log.h"
#include "base/name_list.h"
#include "base/quantity.h"
#include "base/test_hooks.h"
#include "pool/manager/change_confirmation.h"
#include "pool/snapshots/clone_commands.h"
#include "pool/snapshots/salvage_tasks.h"
#include "pool/snapshots/snapshot_damage.h"
#include "pool/snapshots/snapshot_space.h"
#include "replication/volume_layout.h"

namespace fedpool::pool {
namespace {

constexpr Duration kLockTimeout = 30s;
constexpr int kMaxCutFailureCount = 3;
// Until then, an interrupted cut does not count as a failure.
constexpr Duration kInterruptedCutTimeout = 10s;
constexpr Duration kMinCutRetryDelay = 50ms;
constexpr Duration kMaxCutRetryDelay = 1s;
constexpr Duration kCutTimeout = 8s;
// A cleanup that is cut short keeps its progress.
constexpr Duration kCleanupTimeout = 10min;
constexpr Duration kMinCleanupRetryDelay = 1s;
constexpr Duration kMaxCleanupRetryDelay = 1min;
constexpr size_t kMaxCleanupTaskCount = 16;
constexpr size_t kMaxListedNameCount = 8;
// Long enough for the space of a snapshot that has just been deleted.
constexpr Duration kLimitTimeout = 2s;
// Long enough for the start of a move.
constexpr Duration kAllowanceTimeout = 8s;
// Also the time that members have to report the effect of an expiry.
constexpr Duration kExpiryCheckInterval = 1s;
// Bounds the time that a series of changes spends on searches for damaged snapshots.
constexpr Duration kDamageCheckInterval = 1s;
constexpr Duration kVerificationTimeout = 5s;
constexpr Duration kSpacePollInterval = 100ms;

// A clone within the pool may have taken the volume_id that another pool has recorded for a failed creation.
bool needs_foreign_source(const ReplicatedState& state, VolumeId volume_id) {
  const proto::VolumeLayout* volume = state.find_volume(volume_id);
  return volume != nullptr && volume->source().pool_id() != 0 && needs_source(state, *volume);
}

}  // namespace

SnapshotManager::SnapshotManager(ManagerContext& context, TaskRunner& local_runner, ChangeCommitter commit_change)
    : context_(context), commit_change_(std::move(commit_change)), local_runner_(local_runner) {
  tasks_.spawn(follow_recoveries());
  tasks_.spawn(expire_snapshots());
  tasks_.spawn(run_salvage_tasks(context_, dispatcher_, local_runner_));
}

bool SnapshotManager::is_any_locked(const VolumeIds& volume_ids) const {
  return std::ranges::any_of(volume_ids, [&](VolumeId volume_id) { return locked_ids_.contains(volume_id); });
}

ResponseTask<proto::CreateSnapshotRequest> SnapshotManager::handle_request(proto::CreateSnapshotRequest request) {
  VolumeIds volume_ids;
  FEDPOOL_CO_RETURN_IF_ERROR(co_await commit_change_([&]() -> Result<proto::PoolCommand> {
    const Result<VolumeIds> resolved_ids = resolve_targets(context_.state, request);
    FEDPOOL_RETURN_IF_ERROR(resolved_ids.status());
    volume_ids = *resolved_ids;
    return proto::PoolCommand();
  }));
  const Result<uint64_t> snapshot_id = co_await create_with_lock(request, volume_ids);
  // A caller that repeats an unconfirmed creation takes kAlreadyExists for its confirmation.
  if (!snapshot_id.ok() && !absl::IsAlreadyExists(snapshot_id.status())) co_return snapshot_id.status();
  // A snapshot must survive what an acknowledged write survives.
  const Confirmation confirmation = co_await confirm_catalog(context_, RackRequirement::kCopies);
  FEDPOOL_CO_RETURN_IF_ERROR(confirmation.status());
  FEDPOOL_CO_RETURN_IF_ERROR(snapshot_id.status());
  proto::CreateSnapshotRequest::Response response;
  response.set_snapshot_id(*snapshot_id);
  response.set_warning(*confirmation);
  co_return response;
}

Task<Result<uint64_t>> SnapshotManager::create_with_lock(const proto::CreateSnapshotRequest& request,
                                                         const VolumeIds& volume_ids) {
  for (const TimePoint deadline = context_.get_time() + kLockTimeout; is_any_locked(volume_ids);) {
    if (co_await volumes_unlocked_.wait_until(deadline)) continue;
    co_return absl::AbortedError(
        fmt::format("other snapshots of these volumes have been in progress for {}", format_duration(kLockTimeout)));
  }
  locked_ids_.insert(volume_ids.begin(), volume_ids.end());
  // Only the end of the manager cancels this task, so the locks need no guard.
  const Result<uint64_t> snapshot_id = co_await create_snapshots(request, volume_ids);
  if (!snapshot_id.ok()) {
    // After a failure, clean_volume() removes the records.
    (co_await context_.log.commit_command([&] {
      return make_abort_command(context_.state, volume_ids);
    })).IgnoreError();
  }
  for (const VolumeId volume_id : volume_ids) {
    locked_ids_.erase(volume_id);
    maybe_start_cleanup(volume_id);
  }
  volumes_unlocked_.notify_all();
  co_return snapshot_id;
}

Task<Result<uint64_t>> SnapshotManager::create_snapshots(const proto::CreateSnapshotRequest& request,
                                                         const VolumeIds& volume_ids) {
  const ReplicatedState& state = context_.state;
  // An invalid or repeated request gets its own answer.
  if (const auto command = make_begin_command(state, request, 0); command.ok() && !command->volumes().empty())
    FEDPOOL_CO_RETURN_IF_ERROR(co_await wait_until_below_limit());
  Status status;
  const TimePoint retry_deadline = context_.get_time() + kInterruptedCutTimeout;
  int attempt_count = 0;
  for (int failure_count = 0; failure_count < kMaxCutFailureCount; ++attempt_count) {
    // A move changes the config several times, and a change of the config or the owner interrupts a cut.
    if (absl::IsAborted(status) && attempt_count > 1) {
      const Duration delay = compute_backoff(kMinCutRetryDelay, kMaxCutRetryDelay, attempt_count - 2);
      co_await sleep_for(context_.server.runtime, context_.server.runtime.get_random().add_jitter(delay));
    }
    proto::SnapshotTask task;
    std::optional<uint64_t> created_id;
    FEDPOOL_CO_RETURN_IF_ERROR(co_await commit_change_([&] {
      created_id = find_created_snapshot(state, request);
      Result<proto::PoolCommand> command =
          make_begin_command(state, request, context_.server.runtime.get_wall_time().time_since_epoch() / 1ms);
      task = make_snapshot_task(state, proto::SnapshotTask::CUT);
      task.set_revision(task.revision() + 1);
      if (command.ok()) *task.mutable_volumes() = command->volumes();
      return command;
    }));
    if (created_id) co_return *created_id;
    if (const Confirmation confirmation = co_await confirm_catalog(context_); !confirmation.ok())
      co_return absl::FailedPreconditionError("no snapshot was taken: " + get_message(confirmation.status()));
    FEDPOOL_CO_RETURN_IF_ERROR(co_await wait_for_allowances(task));
    // A gateway that reaches the manager may be unable to reach a shard.
    status =
        co_await dispatcher_.run_task(task, /*may_use_gateway=*/failure_count + 1 < kMaxCutFailureCount, kCutTimeout);
    if (status.ok()) {
      status = co_await commit_change_([&] { return make_complete_command(state, volume_ids, task.revision()); });
      if (status.ok()) co_return task.revision();
      if (!absl::IsAborted(status)) co_return status;
    }
    if (!absl::IsAborted(status) || context_.get_time() >= retry_deadline) ++failure_count;
  }
  // The caller would take some of a runner's codes for an unknown outcome.
  co_return Status(absl::IsResourceExhausted(status) ? status.code() : absl::StatusCode::kAborted,
                   fmt::format("no snapshot was taken in {} attempts: {}", attempt_count, get_message(status)));
}

Task<Status> SnapshotManager::wait_until_below_limit() {
  const ReplicatedState& state = context_.state;
  const TimePoint deadline = context_.get_time() + kLimitTimeout;
  while (is_snapshot_limit_reached(state, context_.observations) && !find_expendable_snapshot(state)) {
    if (context_.get_time() >= deadline) {
      co_return absl::ResourceExhaustedError(
          fmt::format("the snapshots of pool {} use {}, and its limit is {}; delete snapshots, or raise the pool's "
                      "--snapshot-limit",
                      state.get_header().name(), format_size(sum_slot_bytes(state, context_.observations)),
                      format_size(get_snapshot_limit(state.get_target()))));
    }
    co_await sleep_for(context_.server.runtime, kSpacePollInterval);
  }
  co_return absl::OkStatus();
}

// Otherwise the first overwrite after the cut would stop the volume's writes.
Task<Status> SnapshotManager::wait_for_allowances(const proto::SnapshotTask& task) {
  const Observations& observations = context_.observations;
  const TimePoint deadline = context_.get_time() + kAllowanceTimeout;
  for (const proto::VolumeLayout& volume : task.volumes()) {
    for (const uint32_t index : replication::list_volume_shards(volume)) {
      while (!has_snapshot_space(observations, context_.state.get_shards()[static_cast<int>(index)])) {
        if (context_.get_time() < deadline) {
          co_await context_.changed.wait_until(deadline);
          continue;
        }
        const std::string& shortfall = observations.shards[index].replica_auctions.reason;
        co_return absl::ResourceExhaustedError(
            fmt::format("no snapshot was taken, because the servers of shard {} have granted no space for it{}", index,
                        shortfall.empty() ? "" : ": " + shortfall));
      }
    }
  }
  co_return absl::OkStatus();
}

// One at a time, because the space that an expiry frees is known only afterwards.
Task<> SnapshotManager::expire_snapshots() {
  const ReplicatedState& state = context_.state;
  while (true) {
    co_await sleep_for(context_.server.runtime, kExpiryCheckInterval);
    if (context_.needs_recovery()) continue;
    if (!find_expendable_snapshot(state)) {
      co_await snapshots_changed_.wait();
      continue;
    }
    if (!choose_expiring_snapshot(state, context_.observations)) continue;
    co_await wait_for_cleanups();
    // Without this, no cleanup runs, so the expiry would free nothing.
    if (!(co_await confirm_catalog(context_, RackRequirement::kCopies)).ok()) continue;
    co_await sleep_for(context_.server.runtime, kExpiryCheckInterval);
    (co_await commit_change_([&] {
      const std::optional<SnapshotRef> snapshot = choose_expiring_snapshot(state, context_.observations);
      // While the volume's slots cannot be cleared, a further expiry would free nothing.
      if (!snapshot || needs_cleanup(state, *state.find_volume(snapshot->volume_id))) return proto::PoolCommand();
      return make_expiry_command(state, snapshot->volume_id, snapshot->snapshot_id,
                                 is_snapshot_limit_reached(state, context_.observations)
                                     ? "the pool reached its snapshot limit"
                                     : "no server can grant more snapshot space");
    })).IgnoreError();
  }
}

// They may free enough. Writes continue above the limit, so only a shortage cannot wait.
Task<> SnapshotManager::wait_for_cleanups() {
  const ReplicatedState& state = context_.state;
  const uint64_t revision = state.get_snapshot().revision();
  const TimePoint deadline = context_.get_time() + kMaxCleanupRetryDelay;
  for (const VolumeId volume_id : VolumeIds(cleaning_ids_)) {
    const auto is_cleaning = [&] {
      const proto::VolumeLayout* volume = state.find_volume(volume_id);
      return volume != nullptr && volume->cleaned_revision() < revision && needs_cleanup(state, *volume) &&
             !stalled_ids_.contains(volume_id);
    };
    while (is_cleaning() && (context_.get_time() < deadline || !choose_blocking_snapshot(state, context_.observations)))
      co_await sleep_for(context_.server.runtime, kSpacePollInterval);
  }
}

Task<Status> SnapshotManager::expire_damaged_snapshots() {
  for (bool is_finished = false; !is_finished;) {
    FEDPOOL_CO_RETURN_IF_ERROR(co_await context_.log.commit_command([&] {
      proto::PoolCommand command = make_loss_command(context_.state, context_.server.endpoint.is_version_gate_open());
      is_finished = command.volumes().empty();
      return command;
    }));
  }
  co_return absl::OkStatus();
}

ResponseTask<proto::SetSnapshotHoldRequest> SnapshotManager::handle_request(proto::SetSnapshotHoldRequest request) {
  FEDPOOL_CO_RETURN_IF_ERROR(co_await commit_change_([&] { return make_hold_command(context_.state, request); }));
  // The loss of a hold would be silent. That of a clone is added again.
  const Confirmation confirmation = co_await confirm_catalog(
      context_, request.is_held() ? RackRequirement::kCopies : RackRequirement::kReachableCopies);
  FEDPOOL_CO_RETURN_IF_ERROR(confirmation.status());
  proto::SetSnapshotHoldRequest::Response response;
  response.set_warning(*confirmation);
  co_return response;
}

ResponseTask<proto::DeleteSnapshotRequest> SnapshotManager::handle_request(proto::DeleteSnapshotRequest request) {
  co_await release_snapshots();
  const Status status = co_await commit_change_([&] { return make_delete_command(context_.state, request); });
  const proto::VolumeLayout* volume = context_.state.find_volume(request.volume_name());
  if (request.is_forced() && absl::IsFailedPrecondition(status) && volume != nullptr &&
      context_.server.endpoint.is_version_gate_open()) {
    const Result<bool> is_replaced = co_await replace_lost_controls(
        context_, local_runner_, VolumeId{volume->volume_id()}, /*gives_up_sources=*/true);
    FEDPOOL_CO_RETURN_IF_ERROR(is_replaced.status());
    proto::DeleteSnapshotRequest::Response response;
    response.set_warning(
        "the snapshot is given up where its list had no intact copy. It stays damaged for its clones, "
        "and expires once they are flattened or deleted");
    if (*is_replaced) co_return response;
  }
  // A caller that repeats an unconfirmed deletion takes kNotFound for its confirmation.
  if (!status.ok() && !absl::IsNotFound(status)) co_return status;
  const Confirmation confirmation = co_await confirm_catalog(context_);
  FEDPOOL_CO_RETURN_IF_ERROR(confirmation.status());
  FEDPOOL_CO_RETURN_IF_ERROR(status);
  proto::DeleteSnapshotRequest::Response response;
  response.set_warning(*confirmation);
  co_return response;
}

ResponseTask<proto::FlattenVolumeRequest> SnapshotManager::handle_request(proto::FlattenVolumeRequest request) {
  // The caller would take FLATTENED for the result.
  const auto is_unverified = [&] {
    const proto::VolumeLayout* volume = context_.state.find_volume(request.name());
    return volume != nullptr && is_flattening_unverified(context_.state, *volume);
  };
  for (const TimePoint deadline = context_.get_time() + kVerificationTimeout; is_unverified();) {
    cleanup_requested_.notify_all();
    if (!co_await snapshots_changed_.wait_until(deadline))
      co_return absl::UnavailableError("the clone has not been verified since the recovery");
  }
  FEDPOOL_CO_RETURN_IF_ERROR(co_await commit_change_([&] { return make_flatten_command(context_.state, request); }));
  const Confirmation confirmation = co_await confirm_catalog(context_);
  FEDPOOL_CO_RETURN_IF_ERROR(confirmation.status());
  proto::FlattenVolumeRequest::Response response;
  response.set_warning(*confirmation);
  if (const proto::VolumeLayout* volume = context_.state.find_volume(request.name()))
    response.set_data_loss(flatten_scheduler_.report_data_loss(VolumeId{volume->volume_id()}));
  co_return response;
}

ResponseTask<proto::ListIndependentClonesRequest> SnapshotManager::handle_request(
    proto::ListIndependentClonesRequest request) {
  proto::ListIndependentClonesRequest::Response response;
  if (request.volume_ids().empty()) co_return response;
  FEDPOOL_CO_RETURN_IF_ERROR(co_await source_holds_.retire_volume_ids(std::ranges::max(request.volume_ids())));
  for (const uint32_t volume_id : request.damaged_volume_ids()) damaged_clone_ids_.insert(VolumeId{volume_id});
  for (const uint32_t volume_id : request.volume_ids()) {
    if (!needs_foreign_source(context_.state, VolumeId{volume_id})) response.add_volume_ids(volume_id);
  }
  // The source may be deleted afterwards, so no recovery may bring the dependency back.
  if (!response.volume_ids().empty())
    FEDPOOL_CO_RETURN_IF_ERROR((co_await confirm_catalog(context_, RackRequirement::kCopies)).status());
  co_return response;
}

void SnapshotManager::add_warnings(proto::PoolStatus& status) const {
  std::vector<std::string> names;
  for (const VolumeId volume_id : damaged_clone_ids_) {
    if (needs_foreign_source(context_.state, volume_id)) names.push_back(context_.state.find_volume(volume_id)->name());
  }
  if (names.empty()) return;
  status.add_warnings(
      fmt::format("the sources of these clones have lost blocks in other pools, so their snapshots "
                  "from before the end of the flattening may fail reads: {}",
                  format_name_list(names, kMaxListedNameCount)));
}

void SnapshotManager::handle_command(const proto::PoolCommand& command) {
  for (const proto::VolumeLayout& volume : command.volumes()) {
    maybe_start_cleanup(VolumeId{volume.volume_id()});
    flatten_scheduler_.maybe_start_task(volume);
    if (std::ranges::any_of(volume.snapshots(), &proto::VolumeSnapshot::foreign_clones_size))
      foreign_clones_.start_polling();
  }
  for (const proto::ShardRecord& shard : command.shards()) {
    if (const uint64_t revision = get_recovery_revision(shard.config()); revision != 0)
      has_new_recovery_ |= std::exchange(recovery_revisions_[shard.shard_index()], revision) != revision;
  }
  if (has_new_recovery_ || !command.volumes().empty() || !command.deleted_volume_ids().empty()) {
    has_unchecked_change_ = true;
    snapshots_changed_.notify_all();
  }
}

ResponseTask<proto::PollTasksRequest> SnapshotManager::handle_request(proto::PollTasksRequest request) {
  co_return co_await dispatcher_.poll_tasks(std::move(request));
}

ResponseTask<proto::FinishTaskRequest> SnapshotManager::handle_request(proto::FinishTaskRequest request) {
  dispatcher_.finish_task(request);
  co_return proto::FinishTaskRequest::Response();
}

Task<> SnapshotManager::follow_recoveries() {
  const ReplicatedState& state = context_.state;
  co_await sleep_for(context_.server.runtime, 0s);  // The constructor runs inside the group's callback.
  while (true) {
    while (context_.needs_recovery()) co_await context_.changed.wait();
    if (std::exchange(has_new_recovery_, false)) {
      for (const proto::VolumeLayout& volume : state.get_snapshot().volumes())
        maybe_start_cleanup(VolumeId{volume.volume_id()});
    }
    // A damaged source expires with the last clone that needs it.
    has_unchecked_change_ = false;
    if (state.get_phase() == proto::PoolHeader::ACTIVE && !list_damaged_snapshots(state).empty() &&
        !(co_await expire_damaged_snapshots()).ok())
      has_unchecked_change_ = true;
    const TimePoint check_time = context_.get_time() + kDamageCheckInterval;
    while (!has_new_recovery_ && (!has_unchecked_change_ || context_.get_time() < check_time))
      co_await snapshots_changed_.wait_until(has_unchecked_change_ ? check_time : TimePoint::max());
  }
}

bool SnapshotManager::is_cleanup_due(VolumeId volume_id) const {
  const proto::VolumeLayout* volume = context_.state.find_volume(volume_id);
  // The end of a creation starts the cleanup again.
  return context_.state.get_phase() == proto::PoolHeader::ACTIVE && !context_.needs_recovery() && volume != nullptr &&
         !locked_ids_.contains(volume_id) &&
         (has_pending_snapshot(*volume) || needs_cleanup(context_.state, *volume) ||
          is_flattening_unverified(context_.state, *volume));
}

void SnapshotManager::maybe_start_cleanup(VolumeId volume_id) {
  if (is_cleanup_due(volume_id) && cleaning_ids_.insert(volume_id).second) tasks_.spawn(clean_volume(volume_id));
}

Task<> SnapshotManager::clean_volume(VolumeId volume_id) {
  co_await sleep_for(context_.server.runtime, 0s);  // The caller may be iterating over the state.
  for (Duration retry_delay = kMinCleanupRetryDelay; is_cleanup_due(volume_id);) {
    Status status = co_await context_.log.commit_command([&] {
      return is_cleanup_due(volume_id) ? make_abort_command(context_.state, {volume_id}) : proto::PoolCommand();
    });
    if (status.ok()) status = co_await run_cleanup_task(volume_id);
    if (status.ok()) {
      stalled_ids_.erase(volume_id);
      continue;
    }
    log_warning("pool {}: cannot free the deleted snapshots of volume_id={}: {}", context_.state.get_header().name(),
                to_number(volume_id), get_message(status));
    co_await cleanup_requested_.wait_for(context_.server.runtime.get_random().add_jitter(retry_delay));
    retry_delay = std::min(2 * retry_delay, kMaxCleanupRetryDelay);
  }
  cleaning_ids_.erase(volume_id);
  stalled_ids_.erase(volume_id);
}

Task<Status> SnapshotManager::run_cleanup_task(VolumeId volume_id) {
  while (cleanup_task_count_ >= kMaxCleanupTaskCount) co_await cleanup_task_ended_.wait();
  ++cleanup_task_count_;
  const absl::Cleanup admit_next_task = [this] {
    --cleanup_task_count_;
    cleanup_task_ended_.notify_one();
  };
  const ReplicatedState& state = context_.state;
  if (!is_cleanup_due(volume_id)) co_return absl::OkStatus();
  const uint64_t recovery_revision = get_recovery_revision(state, *state.find_volume(volume_id));
  // An unavailable shard must not keep the others from freeing their space.
  const Status verification = co_await verify_volume(volume_id);
  if (!verification.ok()) stalled_ids_.insert(volume_id);
  // A revision above that of a cut in progress would make the shards refuse the cut.
  const proto::VolumeLayout* volume = state.find_volume(volume_id);
  if (!is_cleanup_due(volume_id) || has_pending_snapshot(*volume) ||
      get_recovery_revision(state, *volume) != recovery_revision)
    co_return verification;
  proto::SnapshotTask task = make_snapshot_task(state, proto::SnapshotTask::CLEANUP);
  *task.add_volumes() = *volume;
  if (volume->slot_blocks() != 0) {
    // No recovery may bring back a record whose blocks are freed.
    FEDPOOL_CO_RETURN_IF_ERROR((co_await confirm_catalog(context_, RackRequirement::kCopies)).status());
    // A gateway of 0.5.0 would clear the slot of a cut that a recovery has brought back, even if it is live by now.
    const bool may_use_gateway = task.volumes(0).cleaned_revision() >= recovery_revision;
    Status status = co_await dispatcher_.run_task(task, may_use_gateway, kCleanupTimeout);
    if (!status.ok()) stalled_ids_.insert(volume_id);
    if (!status.ok() && may_use_gateway)
      status = co_await dispatcher_.run_task(task, /*may_use_gateway=*/false, kCleanupTimeout);
    if (!status.ok()) (co_await replace_lost_controls(context_, local_runner_, volume_id)).IgnoreError();
    FEDPOOL_CO_RETURN_IF_ERROR(status);
  }
  FEDPOOL_CO_RETURN_IF_ERROR(verification);
  co_return co_await context_.log.commit_command(
      [&] { return make_cleanup_command(state, volume_id, task.revision()); });
}

Task<Status> SnapshotManager::verify_volume(VolumeId volume_id) {
  const ReplicatedState& state = context_.state;
  if (!needs_verification(state, *state.find_volume(volume_id))) co_return absl::OkStatus();
  proto::SnapshotTask task = make_snapshot_task(state, proto::SnapshotTask::CLEANUP);
  *task.add_volumes() = *state.find_volume(volume_id);
  const Result<VolumeInspection> inspection = co_await local_runner_.inspect_volume(task);
  if (!inspection.ok()) co_return inspection.status();
  FEDPOOL_COVER("snapshot.volume_verified");
  co_return co_await context_.log.commit_command([&] {
    return make_verification_command(state, task.volumes(0), *inspection,
                                     context_.server.endpoint.is_version_gate_open());
  });
}

}  // namespace fedpool::pool

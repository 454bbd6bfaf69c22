#include "pool/snapshots/rollback_manager.h"

#include <fmt/core.h>

#include <algorithm>

#include "base/backoff.h"
#include "base/log.h"
#include "base/quantity.h"
#include "pool/manager/change_confirmation.h"
#include "pool/snapshots/rollback_commands.h"
#include "pool/snapshots/snapshot_commands.h"
#include "pool/snapshots/snapshot_damage.h"
#include "pool/snapshots/snapshot_space.h"
#include "pool/state/catalog_commands.h"
#include "replication/volume_layout.h"

namespace fedpool::pool {
namespace {

using proto::VolumeRollback;
using Request = proto::RollBackVolumeRequest;

constexpr Duration kPollDuration = 5s;
// For the next request of a command, after the response to its last. A later one repeats the preparation.
constexpr Duration kPollGapTimeout = 3s;
// Long enough for the start of a move.
constexpr Duration kAllowanceTimeout = 8s;
// For a new manager to learn the attachments.
constexpr Duration kAttachmentTimeout = 40s;
constexpr Duration kPollInterval = 100ms;
constexpr Duration kMinRetryDelay = 1s;
constexpr Duration kMaxRetryDelay = 30s;

bool has_granted(const Observations& observations, const proto::ShardRecord& shard) {
  return std::ranges::all_of(list_final_replicas(shard), [&](const proto::GrantRecord* replica) {
    const proto::GrantReport* report = observations.find_report(*replica);
    return report == nullptr ||
           report->grant().snapshot_bytes() >= observations.shards[shard.shard_index()].get_min_snapshot_bytes();
  });
}

// Trims can take the slots beyond their allowance, and so into the capacity that the trimmed blocks have left.
bool has_live_space(const Observations& observations, const proto::ShardRecord& shard, uint64_t live_bytes) {
  return std::ranges::all_of(list_final_replicas(shard), [&](const proto::GrantRecord* replica) {
    const proto::GrantReport* report = observations.find_report(*replica);
    return report == nullptr || report->slot_bytes() <= report->grant().snapshot_bytes() ||
           report->used_bytes() + live_bytes <= report->grant().capacity_bytes();
  });
}

}  // namespace

RollbackManager::RollbackManager(ManagerContext& context, TaskRunner& runner, Callbacks callbacks)
    : context_(context), runner_(runner), callbacks_(std::move(callbacks)) {
  tasks_.spawn(resume_jobs());
}

Task<> RollbackManager::resume_jobs() {
  co_await sleep_for(runtime_, 0s);  // The constructor runs inside the group's callback.
  while (context_.needs_recovery()) co_await context_.changed.wait();
  for (const proto::VolumeLayout& volume : context_.state.get_snapshot().volumes()) {
    const VolumeId volume_id{volume.volume_id()};
    if (replication::is_in_progress(volume.rollback()) && !jobs_.contains(volume_id))
      start_job(volume_id, volume.rollback().request_id(), std::nullopt);
  }
}

VolumeRollback RollbackManager::get_rollback(VolumeId volume_id) const {
  const proto::VolumeLayout* volume = context_.state.find_volume(volume_id);
  const bool is_active = volume != nullptr && context_.state.get_phase() == proto::PoolHeader::ACTIVE;
  return is_active ? volume->rollback() : VolumeRollback();
}

proto::SnapshotTask RollbackManager::make_task(proto::SnapshotTask::Kind kind,
                                               const proto::VolumeLayout& volume) const {
  proto::SnapshotTask task = make_snapshot_task(context_.state, kind);
  *task.add_volumes() = volume;
  return task;
}

ResponseTask<Request> RollbackManager::handle_request(Request request) {
  if (request.request_id() == 0) co_return absl::InvalidArgumentError("the request has no request_id");
  FEDPOOL_CO_RETURN_IF_ERROR(co_await callbacks_.commit_change([&]() -> Result<proto::PoolCommand> {
    FEDPOOL_RETURN_IF_ERROR(make_rollback_command(context_.state, request).status());
    request.set_volume_id(find_requested_volume(context_.state, request)->volume_id());
    return proto::PoolCommand();
  }));
  const VolumeId volume_id{request.volume_id()};
  const auto is_recorded = [&] { return get_rollback(volume_id).request_id() == request.request_id(); };
  const auto find_job = [&]() -> const Job* {
    const auto entry = jobs_.find(volume_id);
    return entry != jobs_.end() && entry->second.request_id == request.request_id() ? &entry->second : nullptr;
  };
  if (is_recorded()) {
    FEDPOOL_CO_RETURN_IF_ERROR(co_await change_rollback(request, volume_id));
  } else if (request.aborts()) {
    co_return absl::FailedPreconditionError("the rollback has not started");
  } else {
    FEDPOOL_CO_RETURN_IF_ERROR(co_await poll_preparation(request));
  }
  const TimePoint deadline = context_.get_time() + kPollDuration;
  while (find_job() != nullptr && find_job()->is_running && !find_job()->is_prepared &&
         co_await job_changed_.wait_until(deadline)) {
  }
  const Status status = find_job() != nullptr ? find_job()->status : Status();
  Request::Response response;
  if (!is_recorded()) {
    if (!absl::IsCancelled(status)) FEDPOOL_CO_RETURN_IF_ERROR(status);
    co_return response;
  }
  *response.mutable_rollback() = get_rollback(volume_id);
  response.set_obstacle(get_message(status) + (absl::IsDataLoss(status) ? "; --abort would end it" : ""));
  const Confirmation confirmation = co_await confirm_catalog(context_);
  FEDPOOL_CO_RETURN_IF_ERROR(confirmation.status());
  response.set_warning(*confirmation);
  co_return response;
}

Task<Status> RollbackManager::poll_preparation(const Request& request) {
  const VolumeId volume_id{request.volume_id()};
  if (const auto other = jobs_.find(volume_id);
      other != jobs_.end() && other->second.is_running && other->second.request_id != request.request_id()) {
    // Its command may have been interrupted. The caller then polls again.
    const uint64_t poll_count = other->second.poll_count;
    const TimePoint deadline = context_.get_time() + kPollDuration;
    while (jobs_.contains(volume_id) && jobs_.at(volume_id).is_running && co_await job_changed_.wait_until(deadline)) {
    }
    if (!jobs_.contains(volume_id) || jobs_.at(volume_id).poll_count == poll_count) co_return absl::OkStatus();
    co_return absl::FailedPreconditionError(fmt::format("another rollback of volume {} is starting", request.name()));
  }
  if (const auto last = jobs_.find(volume_id);
      last == jobs_.end() || last->second.request_id != request.request_id() || absl::IsCancelled(last->second.status))
    start_job(volume_id, request.request_id(), request);
  Job& job = jobs_.at(volume_id);
  ++job.poll_count;
  job.expiry_time = context_.get_time() + kPollDuration + kPollGapTimeout;
  if (std::exchange(job.is_prepared, false)) job_changed_.notify_all();
  co_return absl::OkStatus();
}

Task<Status> RollbackManager::change_rollback(const Request& request, VolumeId volume_id) {
  // Otherwise the abort could not end, and the rollback could not continue either.
  if (request.aborts() && get_rollback(volume_id).state() == VolumeRollback::COPYING) {
    if (const Confirmation confirmation = co_await confirm_catalog(context_, RackRequirement::kCopies);
        !confirmation.ok())
      co_return absl::FailedPreconditionError("nothing was aborted: " + get_message(confirmation.status()));
  }
  bool has_changed = false;
  FEDPOOL_CO_RETURN_IF_ERROR(co_await callbacks_.commit_change([&]() -> Result<proto::PoolCommand> {
    const VolumeRollback rollback = get_rollback(volume_id);
    if (rollback.request_id() != request.request_id()) return proto::PoolCommand();
    Result<proto::PoolCommand> command =
        request.aborts() ? make_rollback_abort_command(context_.state, volume_id, rollback.rollback_id())
                         : make_rollback_command(context_.state, request);
    has_changed = command.ok() && !command->volumes().empty();
    return command;
  }));
  if (has_changed && get_rollback(volume_id).request_id() == request.request_id())
    start_job(volume_id, request.request_id(), std::nullopt);
  co_return absl::OkStatus();
}

void RollbackManager::start_job(VolumeId volume_id, uint64_t request_id, std::optional<Request> request) {
  std::erase_if(jobs_, [&](const auto& entry) {
    return !entry.second.is_running && context_.state.find_volume(entry.first) == nullptr;
  });
  Job& job = jobs_[volume_id];
  job.task.cancel_all();
  release_space(job);
  job.request_id = request_id;
  job.status = absl::OkStatus();
  job.is_running = true;
  job.is_measured = job.is_prepared = false;
  job.task.spawn(run_job(volume_id, job, std::move(request)));
}

Task<> RollbackManager::run_job(VolumeId volume_id, Job& job, std::optional<Request> request) {
  co_await sleep_for(runtime_, 0s);  // The caller may be iterating over the state.
  if (request) job.status = co_await start_rollback(job, *request);
  for (int failure_count = 0; replication::is_in_progress(get_rollback(volume_id));) {
    job.status = co_await run_step(volume_id, job);
    if (job.status.ok()) continue;
    log_warning("pool {}: the rollback of volume_id={} waits: {}", context_.state.get_header().name(),
                to_number(volume_id), get_message(job.status));
    co_await sleep_for(runtime_, compute_backoff(kMinRetryDelay, kMaxRetryDelay, failure_count++));
  }
  release_space(job);
  job.is_running = false;
  job_changed_.notify_all();
}

Task<Status> RollbackManager::start_rollback(Job& job, const Request& request) {
  std::optional<Status> status;
  TaskScope preparation;
  const auto run_preparation = [&]() -> Task<> {
    status = co_await prepare_rollback(job, request);
    job.is_prepared = status->ok();
    if (job.is_prepared) job.expiry_time = context_.get_time() + kPollGapTimeout;
    job_changed_.notify_all();
  };
  preparation.spawn(run_preparation());
  while (!status || job.is_prepared) {
    if (context_.get_time() >= job.expiry_time) {
      job.is_prepared = false;
      co_return absl::CancelledError("the command has ended");
    }
    co_await job_changed_.wait_until(job.expiry_time);
  }
  if (status->ok()) status = co_await callbacks_.wait_until_detached(request.name());
  if (!status->ok()) {
    // The caller would take other codes for an unknown outcome.
    const bool keeps_code = absl::IsResourceExhausted(*status) || absl::IsNotFound(*status);
    co_return Status(keeps_code ? status->code() : absl::StatusCode::kFailedPrecondition,
                     "nothing was rolled back: " + get_message(*status));
  }
  co_return co_await callbacks_.commit_change([&] { return make_rollback_command(context_.state, request); });
}

Task<Status> RollbackManager::prepare_rollback(Job& job, const Request& request) {
  Status status = co_await callbacks_.wait_until_detached(request.name());
  for (const TimePoint deadline = context_.get_time() + kAttachmentTimeout;
       absl::IsOutOfRange(status) && context_.get_time() < deadline;) {
    co_await sleep_for(runtime_, kPollInterval);
    status = co_await callbacks_.wait_until_detached(request.name());
  }
  FEDPOOL_CO_RETURN_IF_ERROR(status);
  // Otherwise the rollback could start, but not end.
  FEDPOOL_CO_RETURN_IF_ERROR((co_await confirm_catalog(context_, RackRequirement::kCopies)).status());
  const Result<proto::PoolCommand> command = make_rollback_command(context_.state, request);
  if (!command.ok() || command->volumes().empty()) co_return command.status();
  co_return co_await reserve_space(job, command->volumes(0));
}

Task<Status> RollbackManager::run_step(VolumeId volume_id, Job& job) {
  const ReplicatedState& state = context_.state;
  const proto::VolumeLayout volume = *state.find_volume(volume_id);
  const uint64_t recovery_revision = get_recovery_revision(state, volume);
  const bool is_copying = volume.rollback().state() == VolumeRollback::COPYING;
  const proto::SnapshotTask task =
      make_task(is_copying ? proto::SnapshotTask::ROLLBACK : proto::SnapshotTask::FENCE, volume);
  // A recovery that keeps the next writes must keep this state too.
  FEDPOOL_CO_RETURN_IF_ERROR((co_await confirm_catalog(context_, RackRequirement::kCopies)).status());
  if (is_copying) {
    // The shards would otherwise preserve blocks for the discarded snapshots.
    while (state.find_volume(volume_id) != nullptr && needs_cleanup(state, *state.find_volume(volume_id)))
      co_await sleep_for(runtime_, kPollInterval);
    if (const proto::VolumeLayout* current = state.find_volume(volume_id);
        current == nullptr || !is_rollback_target_intact(state, *current))
      co_return absl::DataLossError("a recovery has given up blocks of the snapshot");
    // The reservation of an earlier manager is gone. Without one, the allowances still grow with their use.
    if (!job.is_measured) (co_await reserve_space(job, volume)).IgnoreError();
  }
  FEDPOOL_CO_RETURN_IF_ERROR(co_await runner_.run_task(task));
  co_return co_await context_.log.commit_command([&] {
    // A recovery may have given up some of the task's writes.
    const bool is_outdated = get_recovery_revision(state, volume) != recovery_revision;
    return is_outdated ? proto::PoolCommand() : make_rollback_step_command(state, volume_id, volume.rollback());
  });
}

Task<Status> RollbackManager::reserve_space(Job& job, const proto::VolumeLayout& volume) {
  const ReplicatedState& state = context_.state;
  Observations& observations = context_.observations;
  const proto::SnapshotTask task = make_task(proto::SnapshotTask::ROLLBACK, volume);
  const Result<RollbackGrowth> growth = co_await runner_.measure_rollback(task);
  if (!growth.ok()) co_return growth.status();
  job.is_measured = true;
  FEDPOOL_CO_RETURN_IF_ERROR(co_await wait_for_live_space(growth->max_live_bytes));
  if (growth->slot_bytes.empty()) co_return absl::OkStatus();
  uint64_t needed_bytes = 0;
  for (const auto& [index, byte_count] : growth->slot_bytes) needed_bytes += byte_count;
  const auto make_error = [&](const std::string& cause) {
    return absl::ResourceExhaustedError(fmt::format(
        "the newer snapshots need {} to keep their contents, but {}; delete snapshots, or use --discard-newer",
        format_size(needed_bytes), cause));
  };
  const uint64_t used_bytes = sum_slot_bytes(state, observations);
  if (used_bytes + needed_bytes > get_snapshot_limit(state.get_target())) {
    co_return make_error(fmt::format("the pool's snapshots use {} of its --snapshot-limit of {}",
                                     format_size(used_bytes), format_size(get_snapshot_limit(state.get_target()))));
  }
  job.allowance_bytes = growth->slot_bytes;
  for (const auto& [index, byte_count] : job.allowance_bytes) {
    ShardProgress& progress = observations.shards[index];
    if (progress.rollback_bytes == 0)
      progress.rollback_base_bytes = observations.estimate_slot_bytes(state.get_shards()[static_cast<int>(index)]);
    progress.rollback_bytes += byte_count;
    context_.notify_shard_change(index);
  }
  const TimePoint deadline = context_.get_time() + kAllowanceTimeout;
  for (const auto& [index, byte_count] : growth->slot_bytes) {
    while (!has_granted(observations, state.get_shards()[static_cast<int>(index)])) {
      if (context_.get_time() >= deadline)
        co_return make_error(fmt::format("the servers of shard {} cannot grant {}", index, format_size(byte_count)));
      co_await sleep_for(runtime_, kPollInterval);
    }
  }
  co_return absl::OkStatus();
}

Task<Status> RollbackManager::wait_for_live_space(const ShardBytes& byte_counts) {
  const TimePoint deadline = context_.get_time() + kAllowanceTimeout;
  for (const auto& [index, byte_count] : byte_counts) {
    while (!has_live_space(context_.observations, context_.state.get_shards()[static_cast<int>(index)], byte_count)) {
      if (context_.get_time() >= deadline) {
        co_return absl::ResourceExhaustedError(fmt::format(
            "the snapshots of shard {} use the space of the {} that were trimmed, and its servers cannot grant more; "
            "add servers, or free space on them",
            index, format_size(byte_count)));
      }
      co_await sleep_for(runtime_, kPollInterval);
    }
  }
  co_return absl::OkStatus();
}

void RollbackManager::release_space(Job& job) {
  for (const auto& [index, byte_count] : std::exchange(job.allowance_bytes, {})) {
    context_.observations.shards[index].rollback_bytes -= byte_count;
    context_.notify_shard_change(index);
  }
}

}  // namespace fedpool::pool

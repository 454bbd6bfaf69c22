#include "pool/snapshots/flatten_scheduler.h"

#include "base/backoff.h"
#include "base/log.h"
#include "pool/snapshots/clone_commands.h"
#include "pool/snapshots/snapshot_damage.h"
#include "pool/snapshots/source_holds.h"

namespace fedpool::pool {
namespace {

constexpr size_t kMaxTaskCount = 4;
// A task fails by itself when it makes no progress, and the next one skips what it has written.
constexpr Duration kTaskTimeout = 24h;
constexpr Duration kMinRetryDelay = 1s;
constexpr Duration kMaxRetryDelay = 1min;
constexpr Duration kHoldRetryDelay = 5s;

}  // namespace

FlattenScheduler::FlattenScheduler(ManagerContext& context, TaskDispatcher& dispatcher)
    : context_(context), dispatcher_(dispatcher) {
  tasks_.spawn(resume_tasks());
}

Task<> FlattenScheduler::resume_tasks() {
  co_await sleep_for(context_.server.runtime, 0s);  // The constructor runs inside the group's callback.
  while (context_.needs_recovery()) co_await context_.changed.wait();
  for (const proto::VolumeLayout& volume : context_.state.get_snapshot().volumes()) maybe_start_task(volume);
}

void FlattenScheduler::maybe_start_task(const proto::VolumeLayout& volume) {
  const VolumeId volume_id{volume.volume_id()};
  if (volume.source().state() == proto::VolumeSource::FLATTENING && !context_.needs_recovery() &&
      results_.try_emplace(volume_id).second)
    tasks_.spawn(flatten_volume(volume_id));
}

std::string FlattenScheduler::report_data_loss(VolumeId volume_id) {
  const auto result = results_.find(volume_id);
  if (result == results_.end() || !absl::IsDataLoss(result->second)) return "";
  data_loss_reported_.notify_all();
  return get_message(result->second);
}

bool FlattenScheduler::is_task_due(VolumeId volume_id) const {
  const proto::VolumeLayout* volume = context_.state.find_volume(volume_id);
  return context_.state.get_phase() == proto::PoolHeader::ACTIVE && !context_.needs_recovery() && volume != nullptr &&
         volume->source().state() == proto::VolumeSource::FLATTENING;
}

Task<> FlattenScheduler::flatten_volume(VolumeId volume_id) {
  Runtime& runtime = context_.server.runtime;
  co_await sleep_for(runtime, 0s);  // The caller may be iterating over the state, or applying a command.
  for (int failure_count = 0; is_task_due(volume_id); ++failure_count) {
    // A gateway that reaches the manager may be unable to reach a shard.
    const Status status = co_await run_task(volume_id, /*may_use_gateway=*/failure_count % 3 != 2);
    if (status.ok()) continue;
    results_[volume_id] = status;
    log_warning("pool {}: cannot flatten volume_id={}: {}", context_.state.get_header().name(), to_number(volume_id),
                get_message(status));
    co_await data_loss_reported_.wait_for(
        runtime.get_random().add_jitter(compute_backoff(kMinRetryDelay, kMaxRetryDelay, failure_count)));
    results_[volume_id] = absl::OkStatus();
  }
  results_.erase(volume_id);
}

Task<Status> FlattenScheduler::run_task(VolumeId volume_id, bool may_use_gateway) {
  while (task_count_ >= kMaxTaskCount) co_await task_ended_.wait();
  ++task_count_;
  // Only the end of the manager cancels this task, so the count needs no guard.
  Status status;
  if (is_task_due(volume_id))
    status = co_await run_admitted_task(*context_.state.find_volume(volume_id), may_use_gateway);
  --task_count_;
  task_ended_.notify_one();
  co_return status;
}

Task<Status> FlattenScheduler::run_admitted_task(proto::VolumeLayout volume, bool may_use_gateway) {
  const ReplicatedState& state = context_.state;
  const VolumeId volume_id{volume.volume_id()};
  const uint64_t recovery_revision = get_recovery_revision(state, volume);
  // The hold may have ended with an earlier flattening, or in a recovery. The task also copies without one.
  TaskScope hold_retries;
  if (volume.source().pool_id() != 0 && !(co_await hold_foreign_source(context_, volume)).ok()) {
    hold_retries.spawn([&]() -> Task<> {
      do {
        co_await sleep_for(context_.server.runtime, kHoldRetryDelay);
      } while (!(co_await hold_foreign_source(context_, volume)).ok());
    });
  }
  proto::SnapshotTask task;
  task.set_pool_id(state.get_header().pool_id());
  task.set_pool_name(state.get_header().name());
  task.set_kind(proto::SnapshotTask::FLATTEN);
  *task.add_volumes() = volume;
  const Status status = co_await dispatcher_.run_task(task, may_use_gateway, kTaskTimeout);
  const bool may_mark = context_.server.endpoint.is_version_gate_open();
  const bool is_finished = status.ok() || (may_mark && status == make_lost_blocks_error());
  FEDPOOL_CO_RETURN_IF_ERROR(co_await context_.log.commit_command([&]() -> Result<proto::PoolCommand> {
    if (!is_finished)
      return may_mark && absl::IsDataLoss(status) ? make_lost_blocks_command(state, volume_id) : proto::PoolCommand();
    if (get_recovery_revision(state, volume) != recovery_revision)
      return absl::AbortedError("a recovery may have given up some of its writes");
    return make_flattened_command(state, volume_id, /*has_lost_blocks=*/!status.ok());
  }));
  co_return is_finished ? absl::OkStatus() : status;
}

}  // namespace fedpool::pool

#include "client/snapshot/snapshot_tasks.h"

#include <deque>

#include "base/test_hooks.h"
#include "client/clone/flatten.h"
#include "client/history/cut_changes.h"
#include "client/snapshot/rollback_task.h"
#include "replication/volume_layout.h"
#include "runtime/parallel.h"
#include "runtime/timeout.h"

namespace fedpool::client {
namespace {

constexpr Duration kCutTimeout = 8s;
constexpr size_t kMaxConcurrentCleanups = 16;
// A cleanup pauses for this many times as long as it works, which leaves the devices to the tenants, and lets reads of
// snapshots finish between two changes of the control block.
constexpr int kPauseFactor = 3;
constexpr Duration kMaxPause = 1s;
// Each attempt may take the shard from a gateway, whose settlement needs time.
constexpr Duration kMinRetryDelay = 20ms;
constexpr Duration kMaxRetryDelay = 10s;
constexpr int kFailedStepPauseFactor = 8;

// One volume within one shard.
struct TaskPart {
  StripedVolume& volume;
  const SnapshotCatalog& catalog;
  uint32_t shard_index = 0;
};

// Takes the cuts of all parts in one step of the event loop, once each has an open epoch.
class CutTask {
 public:
  CutTask(Runtime& runtime, const std::vector<TaskPart>& parts) : runtime_(runtime), parts_(parts) {}

  Task<Status> run_parts() {
    co_await run_in_parallel(runtime_, parts_.size(), parts_.size(), [this](size_t index) -> Task<> {
      status_.Update(co_await run_part(parts_[index]));
      if (!status_.ok()) wake_parts();
    });
    co_return absl::IsCancelled(status_) ? absl::AbortedError("the owner of a shard changed during the cut") : status_;
  }

 private:
  // A part whose epoch is admitted. It must not keep an ended epoch from being replaced.
  struct ReadyPart : ListHook {
    History& history;
    ScopedIncrement ready_count;
    Ownership::Wakeup wakeup{history.get_ownership()};
    std::optional<PendingCut> cut;
  };

  Task<Status> run_part(const TaskPart& part) {
    const Result<ShardSession*> session = co_await part.volume.open_session(part.shard_index);
    if (!session.ok()) co_return session.status();
    while (status_.ok()) {
      const Result<EpochController::Admission> admission = co_await (*session)->prepare_cut(deadline_);
      if (!admission.ok()) co_return admission.status();
      ReadyPart ready{.history = (*session)->open_history(), .ready_count = ScopedIncrement(ready_count_)};
      ready_parts_.push_back(ready);
      if (FEDPOOL_PLANTED_BUG("snapshot.cut_shard_by_shard")) ready.cut.emplace(ready.history);
      maybe_take_cuts();
      while (!ready.cut && status_.ok() && !admission->ownership->has_ended()) co_await ready.wakeup.wait();
      if (ready.cut) co_return co_await ready.cut->commit_cut(part.catalog);
    }
    co_return status_;
  }

  void maybe_take_cuts() {
    const auto has_ended = [](const ReadyPart& ready) { return ready.history.get_ownership().has_ended(); };
    if (ready_count_ < parts_.size() || std::ranges::any_of(ready_parts_, has_ended)) return;
    for (ReadyPart& ready : ready_parts_) {
      if (!ready.cut) ready.cut.emplace(ready.history);
    }
    wake_parts();
  }

  void wake_parts() {
    for (ReadyPart& ready : ready_parts_) ready.wakeup.notify_all();
  }

  Runtime& runtime_;
  const std::vector<TaskPart>& parts_;
  TimePoint deadline_ = runtime_.get_time() + kCutTimeout;
  IntrusiveList<ReadyPart> ready_parts_;
  size_t ready_count_ = 0;
  Status status_;
};

Task<Result<bool>> run_admitted_step(ShardSession& session, const TaskPart& part, CleanupPosition& position,
                                     TimePoint deadline) {
  const Result<EpochController::Admission> admission = co_await session.admit_history_change(deadline);
  if (!admission.ok()) co_return admission.status();
  co_return co_await run_cleanup_step(session.open_history(), part.catalog, position);
}

Task<Status> clean_part(Runtime& runtime, const TaskPart& part) {
  const Result<ShardSession*> session = co_await part.volume.open_session(part.shard_index);
  if (!session.ok()) co_return session.status();
  CleanupPosition position;
  for (TimePoint deadline = part.volume.get_request_deadline();;) {
    const TimePoint start_time = runtime.get_time();
    // A step that waits for a write quorum would delay each handover.
    const Result<bool> is_complete = (co_await run_with_timeout(runtime, deadline - start_time,
                                                                run_admitted_step(**session, part, position, deadline)))
                                         .value_or(absl::DeadlineExceededError("a step of the cleanup has timed out"));
    const bool may_succeed_later = absl::IsCancelled(is_complete.status()) || absl::IsUnavailable(is_complete.status());
    if (is_complete.ok() ? *is_complete : !may_succeed_later) co_return is_complete.status();
    if (!is_complete.ok() && runtime.get_time() >= deadline) co_return is_complete.status();
    if (is_complete.ok()) deadline = part.volume.get_request_deadline();
    const Duration elapsed_time = runtime.get_time() - start_time;
    const Duration pause = std::min(kMaxPause, kPauseFactor * elapsed_time);
    co_await sleep_for(
        runtime,
        is_complete.ok() ? pause : std::clamp(kFailedStepPauseFactor * elapsed_time, kMinRetryDelay, kMaxRetryDelay));
  }
}

// Unlike an open epoch, a read shows that no other gateway has fenced the shard since.
Task<Status> fence_part(const TaskPart& part) {
  const Result<ShardSession*> session = co_await part.volume.open_session(part.shard_index);
  if (!session.ok()) co_return session.status();
  const RequestOptions options{.deadline = part.volume.get_request_deadline(),
                               .rollback_id = RequestOptions::kAnyRollback};
  co_return (co_await (*session)->read_blocks({0, 1}, QuorumRead::Mode::kAnyVersions, options)).status();
}

SnapshotCatalog make_catalog(const proto::SnapshotTask& task, const proto::VolumeLayout& volume) {
  SnapshotCatalog catalog{task.revision(), volume.slot_blocks()};
  for (const proto::SnapshotTask::LostControl& control : task.lost_controls())
    catalog.lost_controls[control.shard_index()] = {control.epoch(), control.sequence()};
  for (const proto::VolumeSnapshot& snapshot : volume.snapshots()) {
    if (snapshot.state() != proto::VolumeSnapshot::EXPIRED) catalog.snapshot_ids.insert(snapshot.snapshot_id());
  }
  return catalog;
}

}  // namespace

Task<Status> run_snapshot_task(const proto::SnapshotTask& task, std::vector<std::shared_ptr<StripedVolume>> volumes) {
  if (volumes.empty()) co_return absl::InvalidArgumentError("the task has no volume");
  Runtime& runtime = volumes.front()->get_pool().get_runtime();
  std::deque<SnapshotCatalog> catalogs;
  std::vector<ScopedIncrement> requests;
  std::vector<TaskPart> parts;
  for (size_t index = 0; index < volumes.size(); ++index) {
    const proto::VolumeLayout& layout = task.volumes(static_cast<int>(index));
    FEDPOOL_CO_RETURN_IF_ERROR(volumes[index]->check_range(0, layout.size_bytes()));
    requests.push_back(volumes[index]->count_request());
    catalogs.push_back(make_catalog(task, layout));
    for (const uint32_t shard_index : replication::list_volume_shards(layout)) {
      parts.push_back({*volumes[index], catalogs.back(), shard_index});
    }
  }
  if (task.kind() == proto::SnapshotTask::FLATTEN) co_return co_await flatten_volume(*volumes.front());
  if (task.kind() == proto::SnapshotTask::ROLLBACK) {
    volumes.front()->get_claim().merge_record(replication::make_writer_record(task.revision(), task.volumes(0)));
    co_return co_await roll_back_volume(volumes.front(), task.volumes(0));
  }
  if (task.kind() == proto::SnapshotTask::FENCE) {
    co_return co_await run_until_failure(runtime, parts.size(), kMaxConcurrentProbes,
                                         [&](size_t index) { return fence_part(parts[index]); });
  }
  if (task.kind() == proto::SnapshotTask::CUT) {
    CutTask cut(runtime, parts);
    const std::optional<Status> status = co_await run_with_timeout(runtime, kCutTimeout, cut.run_parts());
    co_return status.value_or(absl::DeadlineExceededError("a shard has not committed the cut in time"));
  }
  // An unavailable shard must not keep the others from freeing their space.
  Status status;
  co_await run_in_parallel(runtime, parts.size(), kMaxConcurrentCleanups,
                           [&](size_t index) -> Task<> { status.Update(co_await clean_part(runtime, parts[index])); });
  co_return status;
}

}  // namespace fedpool::client

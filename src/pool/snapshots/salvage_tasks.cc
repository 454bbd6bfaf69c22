#include "pool/snapshots/salvage_tasks.h"

#include <fmt/core.h>

#include <algorithm>
#include <set>

#include "pool/manager/change_confirmation.h"
#include "pool/reconciler/salvage_rules.h"
#include "pool/snapshots/clone_commands.h"
#include "pool/snapshots/snapshot_commands.h"
#include "replication/control_block.h"
#include "replication/volume_layout.h"

namespace fedpool::pool {
namespace {

constexpr Duration kCheckInterval = 10s;
constexpr Duration kTaskTimeout = 30s;

// Returns the volumes with blocks that a replica has not given up, in shards whose salvage sources all answer.
std::set<VolumeId> list_waiting_volumes(const ReplicatedState& state, const Observations& observations) {
  std::set<VolumeId> volume_ids;
  for (const proto::ShardRecord& shard : state.get_shards()) {
    const auto is_absent_source = [&](const proto::GrantRecord& record) {
      return is_salvage_source(shard, observations, record) && !observations.get_member(record).is_reachable();
    };
    if (shard.config().salvage_sources().empty() || std::ranges::any_of(shard.grants(), is_absent_source)) continue;
    for (const proto::GrantRecord* replica : list_replicas(shard)) {
      const proto::GrantReport* report = observations.find_report(*replica);
      if (report == nullptr) continue;
      for (const proto::CorruptRange& range : report->corrupt_ranges()) {
        if (!range.is_lost()) volume_ids.insert(VolumeId{range.volume_id()});
      }
    }
  }
  return volume_ids;
}

std::set<VolumeId> list_lost_control_volumes(const Observations& observations) {
  std::set<VolumeId> volume_ids;
  for (const auto& [server_id, member] : observations.members) {
    for (const auto& [grant_id, report] : member.grants) {
      for (const proto::CorruptRange& range : report.corrupt_ranges()) {
        if (member.is_reachable() && range.is_lost() && range.end_block() > replication::kControlBlockIndex)
          volume_ids.insert(VolumeId{range.volume_id()});
      }
    }
  }
  return volume_ids;
}

// Fails unless clones need every snapshot of the volume.
Result<proto::PoolCommand> make_source_damage_command(const ReplicatedState& state, const proto::VolumeLayout& stored) {
  proto::PoolCommand command;
  proto::VolumeLayout& volume = *command.add_volumes() = stored;
  for (proto::VolumeSnapshot& snapshot : *volume.mutable_snapshots()) {
    if (snapshot.state() == proto::VolumeSnapshot::EXPIRED) continue;
    if (snapshot.is_held() || check_no_clone(state, stored, snapshot.snapshot_id()).ok()) {
      return absl::FailedPreconditionError(
          fmt::format("snapshot {}/{}@{} would lose blocks too; release it, and delete it unless a clone needs it",
                      state.get_header().name(), volume.name(), snapshot.name()));
    }
    snapshot.set_is_damaged(true);
  }
  add_event(command, "snapshot_damaged",
            fmt::format("gave up the snapshots of volume {} where their list had no intact copy", volume.name()));
  return command;
}

}  // namespace

Task<Result<bool>> replace_lost_controls(ManagerContext& context, TaskRunner& local_runner, VolumeId volume_id,
                                         bool gives_up_sources) {
  const ReplicatedState& state = context.state;
  const auto make_task = [&]() -> std::optional<proto::SnapshotTask> {
    const proto::VolumeLayout* volume = state.find_volume(volume_id);
    if (volume == nullptr || (!gives_up_sources && replication::has_unexpired_snapshot(*volume))) return std::nullopt;
    proto::SnapshotTask task = make_snapshot_task(state, proto::SnapshotTask::CLEANUP);
    *task.add_volumes() = *volume;
    return task;
  };
  std::optional<proto::SnapshotTask> task = make_task();
  if (!task) co_return false;
  const Result<VolumeInspection> inspection = co_await local_runner.inspect_volume(*task);
  if (!inspection.ok()) co_return inspection.status();
  if (inspection->lost_controls.empty()) co_return false;
  // The inspected versions may have the cut of a snapshot that is newer than the first task.
  FEDPOOL_CO_RETURN_IF_ERROR(co_await context.group.confirm_leadership());
  FEDPOOL_CO_RETURN_IF_ERROR(co_await context.log.commit_command([&]() -> Result<proto::PoolCommand> {
    const proto::VolumeLayout* volume = state.find_volume(volume_id);
    return gives_up_sources && volume != nullptr ? make_source_damage_command(state, *volume) : proto::PoolCommand();
  }));
  task = make_task();
  if (!task) co_return false;
  FEDPOOL_CO_RETURN_IF_ERROR((co_await confirm_catalog(context, RackRequirement::kCopies)).status());
  for (const auto& [shard_index, version] : inspection->lost_controls) {
    proto::SnapshotTask::LostControl& control = *task->add_lost_controls();
    control.set_shard_index(shard_index);
    control.set_epoch(version.epoch);
    control.set_sequence(version.sequence);
  }
  FEDPOOL_CO_RETURN_IF_ERROR(co_await local_runner.run_task(*task));
  co_return true;
}

Task<> run_salvage_tasks(ManagerContext& context, TaskDispatcher& dispatcher, TaskRunner& local_runner) {
  const ReplicatedState& state = context.state;
  while (true) {
    co_await sleep_for(context.server.runtime, kCheckInterval);
    if (context.needs_recovery()) continue;
    for (const VolumeId volume_id : list_lost_control_volumes(context.observations))
      (co_await replace_lost_controls(context, local_runner, volume_id)).IgnoreError();
    for (const VolumeId volume_id : list_waiting_volumes(state, context.observations)) {
      const proto::VolumeLayout* volume = state.find_volume(volume_id);
      if (volume == nullptr || volume->slot_blocks() == 0) continue;
      proto::SnapshotTask task = make_snapshot_task(state, proto::SnapshotTask::FENCE);
      *task.add_volumes() = *volume;
      (co_await dispatcher.run_task(task, /*may_use_gateway=*/true, kTaskTimeout)).IgnoreError();
    }
  }
}

}  // namespace fedpool::pool

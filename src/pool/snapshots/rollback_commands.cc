#include "pool/snapshots/rollback_commands.h"

#include <fmt/core.h>

#include <algorithm>

#include "pool/snapshots/snapshot_commands.h"
#include "pool/snapshots/snapshot_damage.h"
#include "pool/state/catalog_commands.h"
#include "pool/state/retention.h"
#include "replication/volume_layout.h"

namespace fedpool::pool {
namespace {

using proto::VolumeRollback;
using proto::VolumeSnapshot;

Status discard_newer_snapshots(const ReplicatedState& state, const proto::RollBackVolumeRequest& request,
                               proto::VolumeLayout& volume, proto::PoolCommand& command) {
  size_t count = 0;
  for (; !volume.snapshots().empty(); ++count) {
    const VolumeSnapshot& newest = *volume.snapshots().rbegin();
    if (newest.snapshot_id() <= volume.rollback().snapshot_id()) break;
    if (request.has_newest_snapshot_id() && newest.snapshot_id() > request.newest_snapshot_id()) {
      return absl::FailedPreconditionError(
          fmt::format("snapshot {}/{}@{} was created after the command began; repeat the command to discard it too",
                      state.get_header().name(), volume.name(), newest.name()));
    }
    FEDPOOL_RETURN_IF_ERROR(check_deletable(state, volume, newest));
    volume.mutable_snapshots()->RemoveLast();
  }
  if (count == 0) return absl::OkStatus();
  volume.set_removal_revision(state.get_snapshot().revision() + 1);
  add_event(command, "snapshot_deleted",
            fmt::format("deleted {} snapshots of volume {} that were newer than {}", count, volume.name(),
                        volume.rollback().snapshot_name()));
  return absl::OkStatus();
}

Status start_rollback(const ReplicatedState& state, const proto::RollBackVolumeRequest& request,
                      proto::VolumeLayout& volume) {
  const std::string& pool_name = state.get_header().name();
  FEDPOOL_RETURN_IF_ERROR(check_not_retained(pool_name, volume));
  FEDPOOL_RETURN_IF_ERROR(check_no_rollback(pool_name, volume));
  if (volume.rollback().rollback_id() != request.previous_rollback_id()) {
    return absl::FailedPreconditionError(
        fmt::format("another command has rolled volume {}/{} back meanwhile", pool_name, volume.name()));
  }
  const auto snapshot = std::ranges::find(volume.snapshots(), request.snapshot_id(), &VolumeSnapshot::snapshot_id);
  if (snapshot == volume.snapshots().end()) {
    return absl::NotFoundError(
        fmt::format("volume {}/{} has no snapshot_id={}", pool_name, volume.name(), request.snapshot_id()));
  }
  if (snapshot->state() == VolumeSnapshot::EXPIRED) {
    return absl::FailedPreconditionError(
        fmt::format("snapshot {}/{}@{} has expired", pool_name, volume.name(), snapshot->name()));
  }
  FEDPOOL_RETURN_IF_ERROR(check_not_damaged(state, volume, *snapshot));
  if (has_pending_snapshot(volume)) {
    return absl::FailedPreconditionError(
        fmt::format("a snapshot of volume {}/{} is being created; repeat the command once that has ended", pool_name,
                    volume.name()));
  }
  VolumeRollback& rollback = *volume.mutable_rollback();
  rollback.set_rollback_id(state.get_snapshot().revision() + 1);
  rollback.set_state(VolumeRollback::COPYING);
  rollback.set_snapshot_id(snapshot->snapshot_id());
  rollback.set_snapshot_name(snapshot->name());
  rollback.set_request_id(request.request_id());
  for (const std::string& name : volume.interrupted_gateways()) {
    if (std::ranges::count(rollback.refused_gateways(), name) == 0) rollback.add_refused_gateways(name);
  }
  volume.clear_interrupted_gateways();
  return absl::OkStatus();
}

}  // namespace

Status check_no_rollback(const std::string& pool_name, const proto::VolumeLayout& volume) {
  if (!replication::is_in_progress(volume.rollback())) return absl::OkStatus();
  return absl::FailedPreconditionError(fmt::format(
      "volume {0}/{1} is being rolled back to snapshot {2}; `fedpool volume rollback {0}/{1}@{2}` waits for the end",
      pool_name, volume.name(), volume.rollback().snapshot_name()));
}

bool is_rollback_target(const proto::VolumeLayout& volume, uint64_t snapshot_id) {
  return replication::is_in_progress(volume.rollback()) && volume.rollback().snapshot_id() == snapshot_id;
}

bool is_rollback_target_intact(const ReplicatedState& state, const proto::VolumeLayout& volume) {
  const auto target =
      std::ranges::find(volume.snapshots(), volume.rollback().snapshot_id(), &VolumeSnapshot::snapshot_id);
  return target != volume.snapshots().end() && target->state() == VolumeSnapshot::READY &&
         !is_snapshot_damaged(state, volume, *target);
}

Result<proto::PoolCommand> make_rollback_command(const ReplicatedState& state,
                                                 const proto::RollBackVolumeRequest& request) {
  const proto::VolumeLayout* stored = find_requested_volume(state, request);
  if (stored == nullptr) return make_missing_volume_error(state, request.name());
  proto::PoolCommand command;
  proto::VolumeLayout& volume = *command.add_volumes() = *stored;
  if (volume.rollback().request_id() != request.request_id()) {
    FEDPOOL_RETURN_IF_ERROR(start_rollback(state, request, volume));
    add_event(command, "rollback_started",
              fmt::format("rolling volume {} back to snapshot {}", volume.name(), volume.rollback().snapshot_name()));
  }
  if (request.discards_newer() && volume.rollback().state() == VolumeRollback::COPYING)
    FEDPOOL_RETURN_IF_ERROR(discard_newer_snapshots(state, request, volume, command));
  return command.events().empty() ? proto::PoolCommand() : command;
}

proto::PoolCommand make_rollback_abort_command(const ReplicatedState& state, VolumeId volume_id, uint64_t rollback_id) {
  proto::PoolCommand command;
  const proto::VolumeLayout* stored = state.find_volume(volume_id);
  if (stored != nullptr && stored->rollback().rollback_id() == rollback_id &&
      stored->rollback().state() == VolumeRollback::COPYING) {
    (*command.add_volumes() = *stored).mutable_rollback()->set_state(VolumeRollback::ABORTING);
  }
  return command;
}

proto::PoolCommand make_rollback_step_command(const ReplicatedState& state, VolumeId volume_id,
                                              const VolumeRollback& finished) {
  proto::PoolCommand command;
  const proto::VolumeLayout* stored = state.find_volume(volume_id);
  if (stored == nullptr || stored->rollback().rollback_id() != finished.rollback_id() ||
      stored->rollback().state() != finished.state()) {
    return command;
  }
  VolumeRollback& rollback = *(*command.add_volumes() = *stored).mutable_rollback();
  if (finished.state() == VolumeRollback::COPYING) {
    rollback.set_state(VolumeRollback::FINISHING);
  } else if (finished.state() == VolumeRollback::FINISHING && is_rollback_target_intact(state, *stored)) {
    rollback.set_state(VolumeRollback::FINISHED);
    add_event(command, "rollback_finished",
              fmt::format("rolled volume {} back to snapshot {}", stored->name(), rollback.snapshot_name()));
  } else {
    rollback.set_state(VolumeRollback::ABORTED);
    add_event(
        command, "rollback_aborted",
        fmt::format("aborted the rollback of volume {} to snapshot {}{}", stored->name(), rollback.snapshot_name(),
                    finished.state() == VolumeRollback::FINISHING ? ", because a recovery gave up writes to it"
                                                                  : "; each block has either contents"));
  }
  return command;
}

}  // namespace fedpool::pool

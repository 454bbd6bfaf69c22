#include "pool/snapshots/snapshot_commands.h"

#include <fmt/core.h>

#include <algorithm>

#include "base/names.h"
#include "base/quantity.h"
#include "base/units.h"
#include "pool/snapshots/clone_commands.h"
#include "pool/snapshots/rollback_commands.h"
#include "pool/snapshots/snapshot_damage.h"
#include "pool/state/catalog_commands.h"
#include "pool/state/retention.h"
#include "pool/state/volume_allocation.h"
#include "replication/control_block.h"
#include "replication/volume_layout.h"

namespace fedpool::pool {
namespace {

using proto::VolumeSnapshot;

uint64_t get_next_revision(const ReplicatedState& state) { return state.get_snapshot().revision() + 1; }

std::string format_volume_name(const ReplicatedState& state, std::string_view volume_name) {
  return fmt::format("{}/{}", state.get_header().name(), volume_name);
}

Result<const proto::VolumeLayout*> find_named_volume(const ReplicatedState& state, const std::string& name,
                                                     std::optional<uint32_t> volume_id) {
  FEDPOOL_RETURN_IF_ERROR(validate_name(name));
  const proto::VolumeLayout* volume = state.find_volume(name);
  if (volume != nullptr && volume->volume_id() == volume_id.value_or(volume->volume_id())) return volume;
  return absl::NotFoundError(fmt::format("volume {} does not exist", format_volume_name(state, name)));
}

// A volume has at most one PENDING record, which is its last.
void remove_pending_snapshot(const ReplicatedState& state, proto::VolumeLayout& volume) {
  if (!has_pending_snapshot(volume)) return;
  volume.mutable_snapshots()->RemoveLast();
  volume.set_removal_revision(get_next_revision(state));
}

bool are_slots_in_use(const ReplicatedState& state, const proto::VolumeLayout& volume) {
  return !volume.snapshots().empty() || needs_cleanup(state, volume);
}

// Returns the most blocks that the volume has in one shard.
uint64_t count_largest_part_blocks(const ReplicatedState& state, const proto::VolumeLayout& volume) {
  std::vector<uint64_t> part_bytes(state.get_shards().size());
  add_allocated_bytes(volume, part_bytes);
  return std::ranges::max(part_bytes) / kBlockBytes;
}

Status make_hold_error(const ReplicatedState& state, const proto::VolumeLayout& volume,
                       const VolumeSnapshot& snapshot) {
  return absl::FailedPreconditionError(fmt::format("snapshot {}@{} is held; release it with `fedpool snapshot release`",
                                                   format_volume_name(state, volume.name()), snapshot.name()));
}

Status add_snapshot(const ReplicatedState& state, VolumeSnapshot snapshot, proto::VolumeLayout& volume) {
  FEDPOOL_RETURN_IF_ERROR(check_no_rollback(state.get_header().name(), volume));
  remove_pending_snapshot(state, volume);
  const std::string volume_name = format_volume_name(state, volume.name());
  if (std::ranges::count(volume.snapshots(), snapshot.name(), &VolumeSnapshot::name) > 0)
    return absl::AlreadyExistsError(fmt::format("snapshot {}@{} already exists", volume_name, snapshot.name()));
  if (!are_slots_in_use(state, volume)) {
    volume.set_slot_blocks(replication::choose_slot_blocks(count_largest_part_blocks(state, volume)));
    if (!is_flattening_unverified(state, volume)) volume.set_cleaned_revision(snapshot.snapshot_id());
  }
  const int max_count = std::min<int>(kMaxSnapshotCount, replication::count_slots(volume.slot_blocks()));
  if (volume.snapshots_size() >= max_count) {
    return absl::ResourceExhaustedError(
        fmt::format("volume {} has its maximum of {} snapshots; delete one", volume_name, max_count));
  }
  snapshot.set_size_bytes(volume.size_bytes());
  *volume.add_snapshots() = std::move(snapshot);
  return absl::OkStatus();
}

Result<proto::PoolCommand> make_hold_change(const ReplicatedState& state,
                                            const proto::SetSnapshotHoldRequest& request) {
  const auto stored = find_named_volume(state, request.volume_name(), std::nullopt);
  FEDPOOL_RETURN_IF_ERROR(stored.status());
  proto::PoolCommand command;
  proto::VolumeLayout& volume = *command.add_volumes() = **stored;
  const std::string volume_name = format_volume_name(state, volume.name());
  const auto snapshot =
      std::ranges::find(*volume.mutable_snapshots(), request.snapshot_id(), &VolumeSnapshot::snapshot_id);
  if (snapshot == volume.mutable_snapshots()->end())
    return absl::NotFoundError(fmt::format("volume {} has no snapshot_id={}", volume_name, request.snapshot_id()));
  if (snapshot->is_held() == request.is_held()) return proto::PoolCommand();
  FEDPOOL_RETURN_IF_ERROR(check_not_retained(state.get_header().name(), volume));
  if (snapshot->state() != VolumeSnapshot::READY) {
    return absl::FailedPreconditionError(
        fmt::format("snapshot {}@{} {}", volume_name, snapshot->name(),
                    snapshot->state() == VolumeSnapshot::EXPIRED ? "has expired" : "is being created"));
  }
  if (request.is_held()) FEDPOOL_RETURN_IF_ERROR(check_not_damaged(state, volume, *snapshot));
  snapshot->set_is_held(request.is_held());
  const std::string verb = request.is_held() ? "held" : "released";
  add_event(command, "snapshot_" + verb, fmt::format("{} snapshot {}@{}", verb, volume.name(), snapshot->name()));
  return command;
}

}  // namespace

proto::SnapshotTask make_snapshot_task(const ReplicatedState& state, proto::SnapshotTask::Kind kind) {
  proto::SnapshotTask task;
  task.set_pool_id(state.get_header().pool_id());
  task.set_pool_name(state.get_header().name());
  task.set_kind(kind);
  task.set_revision(state.get_snapshot().revision());
  return task;
}

Result<VolumeIds> resolve_targets(const ReplicatedState& state, proto::CreateSnapshotRequest& request) {
  if (request.targets().empty() || request.targets_size() > kMaxSnapshotTargetCount) {
    return absl::InvalidArgumentError(fmt::format("a request must name from 1 to {} snapshots, but names {}",
                                                  kMaxSnapshotTargetCount, request.targets_size()));
  }
  VolumeIds volume_ids;
  for (proto::CreateSnapshotRequest::Target& target : *request.mutable_targets()) {
    FEDPOOL_RETURN_IF_ERROR(validate_name(target.snapshot_name()));
    const auto volume = find_named_volume(state, target.volume_name(),
                                          target.has_volume_id() ? std::optional(target.volume_id()) : std::nullopt);
    FEDPOOL_RETURN_IF_ERROR(volume.status());
    FEDPOOL_RETURN_IF_ERROR(check_not_retained(state.get_header().name(), **volume));
    target.set_volume_id((*volume)->volume_id());
    if (!volume_ids.insert(VolumeId{target.volume_id()}).second) {
      return absl::InvalidArgumentError(
          fmt::format("the request names volume {} twice", format_volume_name(state, target.volume_name())));
    }
  }
  return volume_ids;
}

std::optional<uint64_t> find_created_snapshot(const ReplicatedState& state,
                                              const proto::CreateSnapshotRequest& request) {
  if (request.request_id() == 0) return std::nullopt;
  for (const proto::CreateSnapshotRequest::Target& target : request.targets()) {
    const proto::VolumeLayout* volume = state.find_volume(target.volume_name());
    if (volume == nullptr) continue;
    for (const VolumeSnapshot& snapshot : volume->snapshots()) {
      if (snapshot.request_id() == request.request_id() && snapshot.name() == target.snapshot_name() &&
          snapshot.state() != VolumeSnapshot::PENDING)
        return snapshot.snapshot_id();
    }
  }
  return std::nullopt;
}

Result<proto::PoolCommand> make_begin_command(const ReplicatedState& state, proto::CreateSnapshotRequest request,
                                              uint64_t unix_time_ms) {
  FEDPOOL_RETURN_IF_ERROR(resolve_targets(state, request).status());
  proto::PoolCommand command;
  if (find_created_snapshot(state, request)) return command;
  VolumeSnapshot snapshot;
  snapshot.set_snapshot_id(get_next_revision(state));
  snapshot.set_unix_time_ms(unix_time_ms);
  snapshot.set_is_expendable(request.is_expendable());
  snapshot.set_state(VolumeSnapshot::PENDING);
  snapshot.set_request_id(request.request_id());
  snapshot.set_is_held(false);
  for (const proto::CreateSnapshotRequest::Target& target : request.targets()) {
    snapshot.set_name(target.snapshot_name());
    proto::VolumeLayout& volume = *command.add_volumes() = *state.find_volume(VolumeId{target.volume_id()});
    FEDPOOL_RETURN_IF_ERROR(add_snapshot(state, snapshot, volume));
  }
  return command;
}

Result<proto::PoolCommand> make_complete_command(const ReplicatedState& state, const VolumeIds& volume_ids,
                                                 uint64_t snapshot_id) {
  proto::PoolCommand command;
  std::string message = "created snapshot";
  for (const VolumeId volume_id : volume_ids) {
    const proto::VolumeLayout* stored = state.find_volume(volume_id);
    if (stored == nullptr || !has_pending_snapshot(*stored) ||
        stored->snapshots().rbegin()->snapshot_id() != snapshot_id) {
      return absl::AbortedError(
          fmt::format("volume_id={} has no pending snapshot_id={}", to_number(volume_id), snapshot_id));
    }
    proto::VolumeLayout& volume = *command.add_volumes() = *stored;
    VolumeSnapshot& snapshot = *volume.mutable_snapshots()->rbegin();
    // The cut may follow writes beyond the recorded size, without which the snapshot would not be crash-consistent.
    if (snapshot.size_bytes() != volume.size_bytes()) {
      return absl::AbortedError(
          fmt::format("volume {} was resized during the snapshot", format_volume_name(state, volume.name())));
    }
    snapshot.set_state(VolumeSnapshot::READY);
    if (command.volumes_size() == 1) message += fmt::format(" {}@{}", volume.name(), snapshot.name());
  }
  if (volume_ids.size() > 1) message += fmt::format(" and {} more at the same instant", volume_ids.size() - 1);
  add_event(command, "snapshot_created", std::move(message));
  return command;
}

proto::PoolCommand make_abort_command(const ReplicatedState& state, const VolumeIds& volume_ids) {
  proto::PoolCommand command;
  for (const VolumeId volume_id : volume_ids) {
    const proto::VolumeLayout* stored = state.find_volume(volume_id);
    if (stored != nullptr && has_pending_snapshot(*stored))
      remove_pending_snapshot(state, *command.add_volumes() = *stored);
  }
  return command;
}

Result<proto::PoolCommand> make_delete_command(const ReplicatedState& state,
                                               const proto::DeleteSnapshotRequest& request) {
  if (!request.has_snapshot_id()) FEDPOOL_RETURN_IF_ERROR(validate_name(request.snapshot_name()));
  const auto stored = find_named_volume(state, request.volume_name(), std::nullopt);
  FEDPOOL_RETURN_IF_ERROR(stored.status());
  proto::PoolCommand command;
  proto::VolumeLayout& volume = *command.add_volumes() = **stored;
  auto& snapshots = *volume.mutable_snapshots();
  const auto snapshot = request.has_snapshot_id()
                            ? std::ranges::find(snapshots, request.snapshot_id(), &VolumeSnapshot::snapshot_id)
                            : std::ranges::find(snapshots, request.snapshot_name(), &VolumeSnapshot::name);
  const std::string volume_name = format_volume_name(state, volume.name());
  if (snapshot == snapshots.end()) {
    if (request.has_snapshot_id()) return proto::PoolCommand();
    return absl::NotFoundError(fmt::format("snapshot {}@{} does not exist", volume_name, request.snapshot_name()));
  }
  if (snapshot->state() == VolumeSnapshot::PENDING) {
    return absl::FailedPreconditionError(fmt::format(
        "snapshot {}@{} is being created; repeat the command once that has ended", volume_name, snapshot->name()));
  }
  FEDPOOL_RETURN_IF_ERROR(check_deletable(state, volume, *snapshot));
  add_event(command, "snapshot_deleted", fmt::format("deleted snapshot {}@{}", volume.name(), snapshot->name()));
  snapshots.erase(snapshot);
  volume.set_removal_revision(get_next_revision(state));
  return command;
}

// The request is recorded in any case, so that a late copy of it cannot undo a later one.
Result<proto::PoolCommand> make_hold_command(const ReplicatedState& state,
                                             const proto::SetSnapshotHoldRequest& request) {
  if (request.has_clone()) return make_foreign_clone_command(state, request);
  if (is_request_applied(state, request.request_id())) return proto::PoolCommand();
  Result<proto::PoolCommand> command = make_hold_change(state, request);
  if (!command.ok() || request.request_id() == 0) return command;
  *command->mutable_header() = state.get_header();
  record_request(*command, request.request_id());
  return command;
}

proto::PoolCommand make_expiry_command(const ReplicatedState& state, VolumeId volume_id, uint64_t snapshot_id,
                                       std::string_view cause) {
  proto::PoolCommand command;
  proto::VolumeLayout& volume = *command.add_volumes() = *state.find_volume(volume_id);
  const auto snapshot = std::ranges::find(*volume.mutable_snapshots(), snapshot_id, &VolumeSnapshot::snapshot_id);
  snapshot->set_state(VolumeSnapshot::EXPIRED);
  volume.set_removal_revision(get_next_revision(state));
  add_event(command, "snapshot_expired",
            fmt::format("the expendable snapshot {}@{} expired because {}", volume.name(), snapshot->name(), cause));
  return command;
}

proto::PoolCommand make_cleanup_command(const ReplicatedState& state, VolumeId volume_id, uint64_t task_revision) {
  proto::PoolCommand command;
  const proto::VolumeLayout* stored = state.find_volume(volume_id);
  if (stored != nullptr && stored->cleaned_revision() < task_revision)
    (*command.add_volumes() = *stored).set_cleaned_revision(task_revision);
  return command;
}

Status check_deletable(const ReplicatedState& state, const proto::VolumeLayout& volume,
                       const VolumeSnapshot& snapshot) {
  if (snapshot.is_held()) return make_hold_error(state, volume, snapshot);
  if (is_rollback_target(volume, snapshot.snapshot_id())) return check_no_rollback(state.get_header().name(), volume);
  return check_no_clone(state, volume, snapshot.snapshot_id());
}

Status check_no_hold(const ReplicatedState& state, const proto::VolumeLayout& volume) {
  for (const VolumeSnapshot& snapshot : volume.snapshots()) {
    if (!snapshot.foreign_clones().empty()) return check_no_clone(state, volume, snapshot.snapshot_id());
  }
  const auto held = std::ranges::find_if(volume.snapshots(), &VolumeSnapshot::is_held);
  return held == volume.snapshots().end() ? absl::OkStatus() : make_hold_error(state, volume, *held);
}

bool has_pending_snapshot(const proto::VolumeLayout& volume) {
  return !volume.snapshots().empty() && volume.snapshots().rbegin()->state() == VolumeSnapshot::PENDING;
}

bool needs_cleanup(const ReplicatedState& state, const proto::VolumeLayout& volume) {
  return volume.slot_blocks() != 0 &&
         volume.cleaned_revision() < std::max(volume.removal_revision(), get_recovery_revision(state, volume));
}

Status fit_live_range(const ReplicatedState& state, proto::VolumeLayout& resized_volume) {
  if (resized_volume.slot_blocks() == 0) return absl::OkStatus();
  const bool is_limited_by_slots = are_slots_in_use(state, resized_volume);
  const uint64_t max_blocks = is_limited_by_slots ? resized_volume.slot_blocks() : replication::kControlBlockIndex;
  const uint64_t part_blocks = count_largest_part_blocks(state, resized_volume);
  if (part_blocks <= max_blocks) {
    if (!is_limited_by_slots) resized_volume.set_slot_blocks(replication::choose_slot_blocks(part_blocks));
    return absl::OkStatus();
  }
  return absl::FailedPreconditionError(fmt::format(
      "with {}, volume {} would have {} in one shard, but its snapshots allow {}; choose a smaller --size{}",
      format_size(resized_volume.size_bytes()), format_volume_name(state, resized_volume.name()),
      format_size(part_blocks * kBlockBytes), format_size(max_blocks * kBlockBytes),
      is_limited_by_slots ? ", or delete the snapshots and wait until their space is free" : ""));
}

}  // namespace fedpool::pool

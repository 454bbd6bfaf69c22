#include "pool/snapshots/clone_commands.h"

#include <fmt/core.h>

#include <algorithm>

#include "base/name_list.h"
#include "base/quantity.h"
#include "base/test_hooks.h"
#include "pool/state/catalog_commands.h"
#include "pool/state/retention.h"

namespace fedpool::pool {
namespace {

using proto::VolumeSnapshot;
using proto::VolumeSource;

constexpr size_t kMaxListedNameCount = 8;
// Stands for the live blocks of a volume, which follow every snapshot.
constexpr uint64_t kLiveSnapshotId = UINT64_MAX;

bool needs_source(const proto::VolumeLayout& volume, uint64_t snapshot_id) {
  return volume.has_source() &&
         (volume.source().state() != VolumeSource::FLATTENED || snapshot_id < volume.source().flattened_revision());
}

const VolumeSnapshot* find_ready_snapshot(const proto::VolumeLayout* volume, uint64_t snapshot_id) {
  if (volume == nullptr) return nullptr;
  const auto snapshot = std::ranges::find(volume->snapshots(), snapshot_id, &VolumeSnapshot::snapshot_id);
  return snapshot != volume->snapshots().end() && snapshot->state() == VolumeSnapshot::READY ? &*snapshot : nullptr;
}

// Returns how many sources a read of the snapshot may pass through, or nullopt if one of them is lost.
std::optional<int> count_sources(const ReplicatedState& state, const proto::VolumeLayout* volume,
                                 uint64_t snapshot_id) {
  int source_count = 0;
  for (; needs_source(*volume, snapshot_id); ++source_count) {
    snapshot_id = volume->source().snapshot_id();
    volume = state.find_volume(VolumeId{volume->source().volume_id()});
    if (find_ready_snapshot(volume, snapshot_id) == nullptr) return std::nullopt;
  }
  return source_count;
}

Status make_lost_source_error(const ReplicatedState& state, const proto::VolumeLayout& volume) {
  return absl::FailedPreconditionError(fmt::format("clone {}/{} needs a snapshot that a recovery has expired",
                                                   state.get_header().name(), volume.name()));
}

}  // namespace

CloneSources list_clone_sources(const ReplicatedState& state) {
  CloneSources clone_names;
  for (const proto::VolumeLayout& volume : state.get_snapshot().volumes()) {
    const auto oldest = std::ranges::find_if(
        volume.snapshots(), [](const VolumeSnapshot& snapshot) { return snapshot.state() != VolumeSnapshot::EXPIRED; });
    const bool has_snapshot =
        oldest != volume.snapshots().end() && !FEDPOOL_PLANTED_BUG("clone.release_source_of_snapshot");
    if (needs_source(volume, has_snapshot ? oldest->snapshot_id() : kLiveSnapshotId))
      clone_names[{VolumeId{volume.source().volume_id()}, volume.source().snapshot_id()}].push_back(volume.name());
  }
  return clone_names;
}

Status check_no_clone(const ReplicatedState& state, const proto::VolumeLayout& volume,
                      std::optional<uint64_t> snapshot_id) {
  if (volume.snapshots().empty()) return absl::OkStatus();
  for (const auto& [source, clone_names] : list_clone_sources(state)) {
    if (source.first != VolumeId{volume.volume_id()} || source.second != snapshot_id.value_or(source.second)) continue;
    if (const VolumeSnapshot* snapshot = find_ready_snapshot(&volume, source.second)) {
      return absl::FailedPreconditionError(fmt::format(
          "snapshot {}/{}@{} is the source of {}; delete each clone, or flatten it and delete its earlier snapshots",
          state.get_header().name(), volume.name(), snapshot->name(),
          format_name_list(clone_names, kMaxListedNameCount)));
    }
  }
  return absl::OkStatus();
}

bool is_source_lost(const ReplicatedState& state, const proto::VolumeLayout& volume) {
  return !count_sources(state, &volume, kLiveSnapshotId);
}

Result<VolumeSource> resolve_source(const ReplicatedState& state, const VolumeSource& requested, uint64_t size_bytes) {
  const proto::VolumeLayout* volume = state.find_volume(requested.volume_name());
  const VolumeSnapshot* snapshot = find_ready_snapshot(volume, requested.snapshot_id());
  const std::string volume_name = fmt::format("{}/{}", state.get_header().name(), requested.volume_name());
  if (snapshot == nullptr) {
    return absl::NotFoundError(
        fmt::format("volume {} has no ready snapshot with snapshot_id={}", volume_name, requested.snapshot_id()));
  }
  FEDPOOL_RETURN_IF_ERROR(check_not_retained(state.get_header().name(), *volume));
  if (volume->has_key_check()) {
    return absl::FailedPreconditionError(
        fmt::format("snapshot {}@{} is encrypted, and cannot be cloned; copy its export to a new volume", volume_name,
                    snapshot->name()));
  }
  if (size_bytes < snapshot->size_bytes()) {
    return absl::InvalidArgumentError(fmt::format("--size must be at least the {} of snapshot {}@{}, but is {}",
                                                  format_size(snapshot->size_bytes()), volume_name, snapshot->name(),
                                                  format_size(size_bytes)));
  }
  const std::optional<int> source_count = count_sources(state, volume, snapshot->snapshot_id());
  if (!source_count) return make_lost_source_error(state, *volume);
  if (*source_count >= kMaxCloneDepth) {
    return absl::FailedPreconditionError(
        fmt::format("snapshot {0}@{1} ends a chain of {2} clones, which is the maximum; flatten {0}, and clone a "
                    "snapshot that is taken afterwards",
                    volume_name, snapshot->name(), kMaxCloneDepth));
  }
  VolumeSource source;
  source.set_volume_id(volume->volume_id());
  source.set_volume_name(volume->name());
  source.set_snapshot_id(snapshot->snapshot_id());
  source.set_snapshot_name(snapshot->name());
  source.set_size_bytes(snapshot->size_bytes());
  return source;
}

Result<proto::PoolCommand> make_flatten_command(const ReplicatedState& state,
                                                const proto::FlattenVolumeRequest& request) {
  const proto::VolumeLayout* volume = find_requested_volume(state, request);
  if (volume == nullptr) return make_missing_volume_error(state, request.name());
  FEDPOOL_RETURN_IF_ERROR(check_not_retained(state.get_header().name(), *volume));
  if (!volume->has_source()) {
    return absl::FailedPreconditionError(
        fmt::format("volume {}/{} is no clone", state.get_header().name(), request.name()));
  }
  if (is_source_lost(state, *volume)) return make_lost_source_error(state, *volume);
  proto::PoolCommand command;
  if (volume->source().state() != VolumeSource::LINKED) return command;
  (*command.add_volumes() = *volume).mutable_source()->set_state(VolumeSource::FLATTENING);
  add_event(command, "flatten_started", "started to flatten volume " + volume->name());
  return command;
}

proto::PoolCommand make_flattened_command(const ReplicatedState& state, VolumeId volume_id) {
  proto::PoolCommand command;
  const proto::VolumeLayout* volume = state.find_volume(volume_id);
  if (volume == nullptr || volume->source().state() != VolumeSource::FLATTENING) return command;
  VolumeSource& source = *(*command.add_volumes() = *volume).mutable_source();
  source.set_state(VolumeSource::FLATTENED);
  source.set_flattened_revision(state.get_snapshot().revision() + 1);
  add_event(command, "flatten_completed", "flattened volume " + volume->name());
  return command;
}

}  // namespace fedpool::pool

#include "pool/snapshots/clone_commands.h"

#include <fmt/core.h>

#include <algorithm>

#include "base/name_list.h"
#include "base/names.h"
#include "base/quantity.h"
#include "base/tenant_message.h"
#include "base/test_hooks.h"
#include "base/units.h"
#include "pool/snapshots/snapshot_damage.h"
#include "pool/state/catalog_commands.h"
#include "pool/state/retention.h"
#include "replication/volume_layout.h"

namespace fedpool::pool {
namespace {

using proto::VolumeSnapshot;
using proto::VolumeSource;

constexpr size_t kMaxListedNameCount = 8;
// Stands for the live blocks of a volume, which follow every snapshot.
constexpr uint64_t kLiveSnapshotId = UINT64_MAX;

bool is_source_needed(const proto::VolumeLayout& volume, uint64_t snapshot_id) {
  return volume.has_source() &&
         (volume.source().state() != VolumeSource::FLATTENED || snapshot_id < volume.source().flattened_revision());
}

const VolumeSnapshot* find_ready_snapshot(const proto::VolumeLayout* volume, uint64_t snapshot_id) {
  if (volume == nullptr) return nullptr;
  const auto snapshot = std::ranges::find(volume->snapshots(), snapshot_id, &VolumeSnapshot::snapshot_id);
  return snapshot != volume->snapshots().end() && snapshot->state() == VolumeSnapshot::READY ? &*snapshot : nullptr;
}

// The sources in this pool that a read may pass through.
struct SourceChain {
  int source_count = 0;
  bool is_lost = false;
  bool is_damaged = false;
  const proto::VolumeLayout* foreign_clone = nullptr;  // The chain continues with its source in another pool.
};

SourceChain follow_sources(const ReplicatedState& state, const proto::VolumeLayout* volume, uint64_t snapshot_id) {
  int source_count = 0;
  bool is_damaged = volume->source().has_lost_blocks();
  for (; is_source_needed(*volume, snapshot_id); ++source_count) {
    if (volume->source().pool_id() != 0)
      return {.source_count = source_count, .is_damaged = is_damaged, .foreign_clone = volume};
    snapshot_id = volume->source().snapshot_id();
    volume = state.find_volume(VolumeId{volume->source().volume_id()});
    const VolumeSnapshot* snapshot = find_ready_snapshot(volume, snapshot_id);
    if (snapshot == nullptr) return {.source_count = source_count, .is_lost = true};
    is_damaged |= is_snapshot_damaged(state, *volume, *snapshot) || volume->source().has_lost_blocks();
  }
  return {.source_count = source_count, .is_damaged = is_damaged};
}

Status make_lost_source_error(const ReplicatedState& state, const proto::VolumeLayout& volume) {
  return absl::FailedPreconditionError(
      fmt::format("clone {}/{} inherits blocks that its source has lost", state.get_header().name(), volume.name()));
}

Result<VolumeSource> make_local_source(const ReplicatedState& state, const std::string& name, uint64_t snapshot_id) {
  const std::string& pool_name = state.get_header().name();
  const proto::VolumeLayout* volume = state.find_volume(name);
  const VolumeSnapshot* snapshot = find_ready_snapshot(volume, snapshot_id);
  if (snapshot == nullptr) {
    return absl::NotFoundError(
        fmt::format("volume {}/{} has no ready snapshot with snapshot_id={}", pool_name, name, snapshot_id));
  }
  FEDPOOL_RETURN_IF_ERROR(check_not_retained(pool_name, *volume));
  FEDPOOL_RETURN_IF_ERROR(check_not_encrypted(pool_name, *volume, snapshot->name()));
  FEDPOOL_RETURN_IF_ERROR(check_complete(state, *volume, *snapshot));
  const SourceChain chain = follow_sources(state, volume, snapshot_id);
  if (chain.foreign_clone != nullptr) {
    return absl::FailedPreconditionError(
        fmt::format("snapshot {0}/{1}@{2} needs a source in another pool; clone a snapshot that is taken after {0}/{1} "
                    "is flattened",
                    pool_name, name, snapshot->name()));
  }
  if (chain.source_count >= kMaxCloneDepth) {
    return absl::FailedPreconditionError(
        fmt::format("snapshot {0}/{1}@{2} ends a chain of {3} clones, which is the maximum; flatten {0}/{1}, and clone "
                    "a snapshot that is taken afterwards",
                    pool_name, name, snapshot->name(), kMaxCloneDepth));
  }
  VolumeSource source;
  source.set_volume_id(volume->volume_id());
  source.set_volume_name(name);
  source.set_snapshot_id(snapshot_id);
  source.set_snapshot_name(snapshot->name());
  source.set_size_bytes(snapshot->size_bytes());
  return source;
}

// The manager of the other pool checks the snapshot in make_foreign_clone_command().
Result<VolumeSource> make_foreign_source(const ReplicatedState& state, VolumeSource source) {
  for (const std::string& name : {source.pool_name(), source.volume_name(), source.snapshot_name()})
    FEDPOOL_RETURN_IF_ERROR(validate_name(name));
  if (source.pool_id() == state.get_header().pool_id() || source.snapshot_id() == 0 ||
      source.size_bytes() % kBlockBytes != 0)
    return absl::InvalidArgumentError("the source is no snapshot of another pool");
  if (state.get_target().is_encrypted()) {
    return absl::FailedPreconditionError(
        fmt::format("pool {} is encrypted, and cannot have clones; copy the snapshot's export to a new volume",
                    state.get_header().name()));
  }
  source.set_state(VolumeSource::FLATTENING);
  source.clear_flattened_revision();
  source.clear_has_lost_blocks();
  return source;
}

}  // namespace

bool needs_source(const ReplicatedState& state, const proto::VolumeLayout& volume) {
  const auto oldest = std::ranges::find_if(
      volume.snapshots(), [](const VolumeSnapshot& snapshot) { return snapshot.state() != VolumeSnapshot::EXPIRED; });
  const bool has_snapshot =
      oldest != volume.snapshots().end() && !FEDPOOL_PLANTED_BUG("clone.release_source_of_snapshot");
  return is_source_needed(volume, has_snapshot ? oldest->snapshot_id() : kLiveSnapshotId) ||
         is_flattening_unverified(state, volume);
}

CloneSources list_clone_sources(const ReplicatedState& state) {
  CloneSources clone_names;
  for (const proto::VolumeLayout& volume : state.get_snapshot().volumes()) {
    if (const VolumeSource& source = volume.source(); source.pool_id() == 0 && needs_source(state, volume))
      clone_names[{VolumeId{source.volume_id()}, source.snapshot_id()}].push_back(volume.name());
    for (const VolumeSnapshot& snapshot : volume.snapshots()) {
      for (const proto::ForeignClone& clone : snapshot.foreign_clones())
        clone_names[{VolumeId{volume.volume_id()}, snapshot.snapshot_id()}].push_back(clone.name());
    }
  }
  return clone_names;
}

Status check_no_clone(const ReplicatedState& state, const proto::VolumeLayout& volume,
                      std::optional<uint64_t> snapshot_id) {
  if (volume.snapshots().empty()) return absl::OkStatus();
  for (const auto& [source, clone_names] : list_clone_sources(state)) {
    if (source.first != VolumeId{volume.volume_id()} || source.second != snapshot_id.value_or(source.second)) continue;
    if (const VolumeSnapshot* snapshot = find_ready_snapshot(&volume, source.second)) {
      const auto describe_clones = [&](const std::vector<std::string>& names) {
        return fmt::format(
            "snapshot {}/{}@{} is the source of {}; delete each clone, or flatten it and delete its earlier snapshots",
            state.get_header().name(), volume.name(), snapshot->name(), format_name_list(names, kMaxListedNameCount));
      };
      std::vector<std::string> own_names = clone_names;
      if (std::erase_if(own_names, [](const std::string& name) { return name.find('/') != std::string::npos; }) > 0)
        own_names.emplace_back("a clone in another pool");
      return add_tenant_message(absl::FailedPreconditionError(describe_clones(clone_names)),
                                describe_clones(own_names));
    }
  }
  return absl::OkStatus();
}

bool is_source_incomplete(const ReplicatedState& state, const proto::VolumeLayout& volume) {
  const SourceChain chain = follow_sources(state, &volume, kLiveSnapshotId);
  return chain.is_lost || chain.is_damaged;
}

Status check_complete(const ReplicatedState& state, const proto::VolumeLayout& volume, const VolumeSnapshot& snapshot) {
  FEDPOOL_RETURN_IF_ERROR(check_not_damaged(state, volume, snapshot));
  const SourceChain chain = follow_sources(state, &volume, snapshot.snapshot_id());
  return chain.is_lost || chain.is_damaged ? make_lost_source_error(state, volume) : absl::OkStatus();
}

Status check_not_encrypted(const std::string& pool_name, const proto::VolumeLayout& volume,
                           const std::string& snapshot_name) {
  if (!volume.has_key_check()) return absl::OkStatus();
  return absl::FailedPreconditionError(
      fmt::format("snapshot {}/{}@{} is encrypted, and cannot be cloned; copy its export to a new volume", pool_name,
                  volume.name(), snapshot_name));
}

Result<VolumeSource> resolve_source(const ReplicatedState& state, const VolumeSource& requested, uint64_t size_bytes) {
  Result<VolumeSource> source = requested.pool_id() != 0
                                    ? make_foreign_source(state, requested)
                                    : make_local_source(state, requested.volume_name(), requested.snapshot_id());
  if (!source.ok() || size_bytes >= source->size_bytes()) return source;
  return absl::InvalidArgumentError(fmt::format("--size must be at least the {} of snapshot {}@{}, but is {}",
                                                format_size(source->size_bytes()), source->volume_name(),
                                                source->snapshot_name(), format_size(size_bytes)));
}

Result<proto::PoolCommand> make_foreign_clone_command(const ReplicatedState& state,
                                                      const proto::SetSnapshotHoldRequest& request) {
  if (request.source_pool_id() != state.get_header().pool_id())
    return absl::NotFoundError("the pool of the snapshot is deleted");
  FEDPOOL_RETURN_IF_ERROR(make_local_source(state, request.volume_name(), request.snapshot_id()).status());
  proto::PoolCommand command;
  proto::VolumeLayout& volume = *command.add_volumes() = *state.find_volume(request.volume_name());
  VolumeSnapshot& snapshot =
      *std::ranges::find(*volume.mutable_snapshots(), request.snapshot_id(), &VolumeSnapshot::snapshot_id);
  const proto::ForeignClone& clone = request.clone();
  for (proto::ForeignClone& other : *snapshot.mutable_foreign_clones()) {
    if (other.pool_id() != clone.pool_id() || other.volume_id() != clone.volume_id()) continue;
    // The earlier request for this volume_id may have created no clone.
    return std::exchange(*other.mutable_name(), clone.name()) == clone.name() ? proto::PoolCommand() : command;
  }
  int clone_count = 0;
  for (const VolumeSnapshot& other : volume.snapshots()) clone_count += other.foreign_clones_size();
  if (clone_count >= kMaxForeignCloneCount) {
    return absl::ResourceExhaustedError(
        fmt::format("volume {}/{} has the maximum of {} clones in other pools; wait until some are flattened",
                    state.get_header().name(), volume.name(), kMaxForeignCloneCount));
  }
  *snapshot.add_foreign_clones() = clone;
  add_event(command, "snapshot_held",
            fmt::format("held snapshot {}@{} for the clone {}", volume.name(), snapshot.name(), clone.name()));
  return command;
}

proto::PoolCommand make_clone_release_command(const ReplicatedState& state, PoolId clone_pool_id,
                                              const std::set<uint32_t>& clone_volume_ids) {
  const auto is_released = [&](const proto::ForeignClone& clone) {
    return PoolId{clone.pool_id()} == clone_pool_id && clone_volume_ids.contains(clone.volume_id());
  };
  proto::PoolCommand command;
  for (const proto::VolumeLayout& volume : state.get_snapshot().volumes()) {
    for (int index = 0; index < volume.snapshots_size(); ++index) {
      if (std::ranges::none_of(volume.snapshots(index).foreign_clones(), is_released)) continue;
      auto& clones = *(*command.add_volumes() = volume).mutable_snapshots(index)->mutable_foreign_clones();
      std::vector<std::string> names;
      for (const proto::ForeignClone& clone : clones) {
        if (is_released(clone)) names.push_back(clone.name());
      }
      clones.erase(std::remove_if(clones.begin(), clones.end(), is_released), clones.end());
      add_event(command, "snapshot_released",
                fmt::format("snapshot {}@{} is no longer the source of {}", volume.name(),
                            volume.snapshots(index).name(), format_name_list(names, kMaxListedNameCount)));
      return command;
    }
  }
  return command;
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
  proto::PoolCommand command;
  // The lost blocks may have been overwritten since.
  const bool is_complete = volume->source().state() == VolumeSource::FLATTENED && !volume->source().has_lost_blocks();
  if (is_complete || volume->source().state() == VolumeSource::FLATTENING) return command;
  (*command.add_volumes() = *volume).mutable_source()->set_state(VolumeSource::FLATTENING);
  add_event(command, "flatten_started", "started to flatten volume " + volume->name());
  return command;
}

proto::PoolCommand make_flattened_command(const ReplicatedState& state, VolumeId volume_id, bool has_lost_blocks) {
  proto::PoolCommand command;
  const proto::VolumeLayout* volume = state.find_volume(volume_id);
  if (volume == nullptr || volume->source().state() != VolumeSource::FLATTENING) return command;
  VolumeSource& source = *(*command.add_volumes() = *volume).mutable_source();
  source.set_state(VolumeSource::FLATTENED);
  source.set_has_lost_blocks(has_lost_blocks);
  source.set_flattened_revision(state.get_snapshot().revision() + 1);
  add_event(
      command, "flatten_completed",
      "flattened volume " + volume->name() + (has_lost_blocks ? ", without the blocks that its source has lost" : ""));
  return command;
}

proto::PoolCommand make_lost_blocks_command(const ReplicatedState& state, VolumeId volume_id) {
  proto::PoolCommand command;
  const proto::VolumeLayout* volume = state.find_volume(volume_id);
  if (volume != nullptr && volume->source().state() == VolumeSource::FLATTENING && !volume->source().has_lost_blocks())
    (*command.add_volumes() = *volume).mutable_source()->set_has_lost_blocks(true);
  return command;
}

}  // namespace fedpool::pool

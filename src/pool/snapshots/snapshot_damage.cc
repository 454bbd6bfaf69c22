#include "pool/snapshots/snapshot_damage.h"

#include <fmt/core.h>

#include <algorithm>

#include "base/name_list.h"
#include "base/units.h"
#include "pool/snapshots/clone_commands.h"
#include "replication/volume_layout.h"

namespace fedpool::pool {
namespace {

using proto::VolumeSnapshot;
using proto::VolumeSource;
using SnapshotPredicate = std::function<bool(const VolumeSnapshot&)>;

constexpr size_t kMaxListedNameCount = 8;

// Whether `predicate` holds for a shard that the volume had when its size was `size_bytes`.
bool has_shard(const proto::VolumeLayout& volume, uint64_t size_bytes, const std::function<bool(uint32_t)>& predicate) {
  uint64_t offset = 0;
  for (const proto::VolumeSegment& segment : volume.segments()) {
    if (offset >= size_bytes) break;
    const std::vector<uint32_t> indices = replication::list_shard_indices(segment);
    if (std::ranges::any_of(indices, predicate)) return true;
    offset += segment.row_count() * indices.size() * volume.stripe_blocks() * kBlockBytes;
  }
  return false;
}

const proto::ShardConfig& get_config(const ReplicatedState& state, uint32_t shard_index) {
  const auto& shards = state.get_shards();
  return std::cmp_less(shard_index, shards.size()) ? shards[static_cast<int>(shard_index)].config()
                                                   : proto::ShardConfig::default_instance();
}

bool has_given_up_writes(const ReplicatedState& state) {
  return std::ranges::any_of(state.get_shards(),
                             [](const proto::ShardRecord& shard) { return shard.config().loss_revision() != 0; });
}

// Adds the volume to `command` if it changes.
void add_damage(const ReplicatedState& state, const proto::VolumeLayout& stored, const CloneSources& sources,
                const SnapshotPredicate& is_damaged, bool may_mark, proto::PoolCommand& command) {
  std::vector<std::string> expired_names;
  std::vector<std::string> kept_names;
  const auto get_changed_volume = [&]() -> proto::VolumeLayout& {
    return command.volumes().empty() ? *command.add_volumes() = stored : *command.mutable_volumes(0);
  };
  for (int index = 0; index < stored.snapshots_size(); ++index) {
    const VolumeSnapshot& snapshot = stored.snapshots(index);
    if (snapshot.state() == VolumeSnapshot::EXPIRED || !is_damaged(snapshot)) continue;
    if (sources.contains({VolumeId{stored.volume_id()}, snapshot.snapshot_id()})) {
      if (!may_mark || snapshot.is_damaged()) continue;
      get_changed_volume().mutable_snapshots(index)->set_is_damaged(true);
      kept_names.push_back(snapshot.name());
      continue;
    }
    proto::VolumeLayout& volume = get_changed_volume();
    volume.set_removal_revision(state.get_snapshot().revision() + 1);
    // Only the last record can be PENDING.
    if (snapshot.state() == VolumeSnapshot::PENDING) {
      volume.mutable_snapshots()->RemoveLast();
      continue;
    }
    volume.mutable_snapshots(index)->set_state(VolumeSnapshot::EXPIRED);
    volume.mutable_snapshots(index)->set_is_held(false);
    expired_names.push_back(snapshot.name());
  }
  if (!expired_names.empty()) {
    add_event(command, "snapshot_expired",
              fmt::format("these snapshots of volume {} expired because a recovery gave up writes to it: {}",
                          stored.name(), format_name_list(expired_names, kMaxListedNameCount)));
  }
  if (!kept_names.empty()) {
    add_event(command, "snapshot_damaged",
              fmt::format("a recovery gave up blocks of these snapshots of volume {}, which stay for their clones: {}",
                          stored.name(), format_name_list(kept_names, kMaxListedNameCount)));
  }
}

}  // namespace

uint64_t get_recovery_revision(const proto::ShardConfig& config) {
  return std::max(config.rebuild_revision(), config.loss_revision() != 0 ? config.loss_revision() + 1 : 0);
}

uint64_t get_recovery_revision(const ReplicatedState& state, const proto::VolumeLayout& volume) {
  uint64_t revision = 0;
  for (const proto::VolumeSegment& segment : volume.segments()) {
    for (const uint32_t index : replication::list_shard_indices(segment))
      revision = std::max(revision, get_recovery_revision(get_config(state, index)));
  }
  return revision;
}

bool is_snapshot_damaged(const ReplicatedState& state, const proto::VolumeLayout& volume,
                         const VolumeSnapshot& snapshot) {
  return snapshot.is_damaged() || has_shard(volume, snapshot.size_bytes(), [&](uint32_t index) {
           return snapshot.snapshot_id() <= get_config(state, index).loss_revision();
         });
}

Status check_not_damaged(const ReplicatedState& state, const proto::VolumeLayout& volume,
                         const VolumeSnapshot& snapshot) {
  if (!is_snapshot_damaged(state, volume, snapshot)) return absl::OkStatus();
  return absl::FailedPreconditionError(fmt::format("a recovery has given up blocks of snapshot {}/{}@{}",
                                                   state.get_header().name(), volume.name(), snapshot.name()));
}

proto::PoolCommand make_loss_command(const ReplicatedState& state, bool may_mark) {
  proto::PoolCommand command;
  const bool has_loss = has_given_up_writes(state);
  std::optional<CloneSources> sources;
  for (const proto::VolumeLayout& volume : state.get_snapshot().volumes()) {
    const auto is_damaged = [&](const VolumeSnapshot& snapshot) {
      return snapshot.state() != VolumeSnapshot::EXPIRED &&
             (has_loss ? is_snapshot_damaged(state, volume, snapshot) : snapshot.is_damaged());
    };
    if (std::ranges::none_of(volume.snapshots(), is_damaged)) continue;
    if (!sources) sources = list_clone_sources(state);
    add_damage(state, volume, *sources, is_damaged, may_mark, command);
    if (!command.volumes().empty()) break;
  }
  return command;
}

std::vector<std::string> list_damaged_snapshots(const ReplicatedState& state, VolumeRange volumes) {
  std::vector<std::string> names;
  const bool has_loss = has_given_up_writes(state);
  for (const proto::VolumeLayout& volume : volumes) {
    for (const VolumeSnapshot& snapshot : volume.snapshots()) {
      if (snapshot.state() != VolumeSnapshot::EXPIRED &&
          (has_loss ? is_snapshot_damaged(state, volume, snapshot) : snapshot.is_damaged()))
        names.push_back(volume.name() + "@" + snapshot.name());
    }
  }
  return names;
}

bool is_flattening_unverified(const ReplicatedState& state, const proto::VolumeLayout& volume) {
  return volume.source().state() == VolumeSource::FLATTENED &&
         std::max(volume.source().flattened_revision(), volume.cleaned_revision()) <
             get_recovery_revision(state, volume);
}

bool needs_verification(const ReplicatedState& state, const proto::VolumeLayout& volume) {
  const auto oldest = std::ranges::find(volume.snapshots(), VolumeSnapshot::READY, &VolumeSnapshot::state);
  return is_flattening_unverified(state, volume) ||
         (oldest != volume.snapshots().end() &&
          std::max(oldest->snapshot_id(), volume.cleaned_revision()) < get_recovery_revision(state, volume));
}

proto::PoolCommand make_verification_command(const ReplicatedState& state, const proto::VolumeLayout& inspected,
                                             const VolumeInspection& inspection, bool may_mark) {
  proto::PoolCommand command;
  const proto::VolumeLayout* stored = state.find_volume(VolumeId{inspected.volume_id()});
  if (stored == nullptr) return command;
  const auto lacks_cut = [&](const VolumeSnapshot& snapshot) {
    const uint64_t snapshot_id = snapshot.snapshot_id();
    // A shard may have been inspected before it got the cut of any other.
    const auto earlier = std::ranges::find(inspected.snapshots(), snapshot_id, &VolumeSnapshot::snapshot_id);
    return earlier != inspected.snapshots().end() && earlier->state() == VolumeSnapshot::READY &&
           has_shard(*stored, snapshot.size_bytes(), [&](uint32_t index) {
             const auto cuts = inspection.visible_cuts.find(index);
             return cuts != inspection.visible_cuts.end() && !cuts->second.contains(snapshot_id);
           });
  };
  add_damage(state, *stored, list_clone_sources(state), lacks_cut, may_mark, command);
  if (inspection.inherits_blocks && inspected.source().state() == VolumeSource::FLATTENED &&
      stored->source().state() == VolumeSource::FLATTENED) {
    if (command.volumes().empty()) *command.add_volumes() = *stored;
    command.mutable_volumes(0)->mutable_source()->set_state(VolumeSource::FLATTENING);
    add_event(
        command, "flatten_started",
        fmt::format("started to flatten volume {} again, because a recovery gave up writes to it", stored->name()));
  }
  return command;
}

}  // namespace fedpool::pool

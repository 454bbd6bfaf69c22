#include "pool/manager/volume_scan.h"

#include <fmt/format.h>

#include <algorithm>

#include "base/name_list.h"
#include "base/quantity.h"
#include "pool/snapshots/clone_commands.h"
#include "pool/snapshots/snapshot_damage.h"
#include "replication/volume_layout.h"

namespace fedpool::pool {
namespace {

constexpr size_t kMaxListedNameCount = 4;

}  // namespace

bool BlockedVolumes::add_volume(const proto::VolumeLayout& volume) {
  ++volume_count_;
  if (!unwritable_shards_.has_blocks_of(volume)) return false;
  names_.insert(volume.name());
  return true;
}

void BlockedVolumes::add_warning(proto::PoolStatus& status) const {
  if (names_.empty()) return;
  status.add_warnings(fmt::format("the shards that serve no reads or no writes block parts of {} of {}: {}",
                                  names_.size(), format_count(volume_count_, "volume"),
                                  format_name_list(names_, kMaxListedNameCount)));
}

bool VolumeScan::add_volumes(const ReplicatedState& state, size_t max_count) {
  const auto& volumes = state.get_snapshot().volumes();
  auto volume = std::ranges::upper_bound(volumes, last_volume_id_, {}, &proto::VolumeLayout::volume_id);
  const auto first_volume = volume;
  for (size_t count = 0; volume != volumes.end() && count < max_count; ++volume) {
    add_volume(state, *volume);
    count += 1 + volume->snapshots_size() + (lists_volumes_ ? volume->labels_size() : 0);
  }
  std::ranges::move(list_damaged_snapshots(state, {first_volume, volume}), std::back_inserter(damaged_names_));
  if (volume != volumes.end()) return true;
  add_warnings();
  return false;
}

void VolumeScan::add_volume(const ReplicatedState& state, const proto::VolumeLayout& volume) {
  last_volume_id_ = volume.volume_id();
  const bool is_blocked = blocked_volumes_.add_volume(volume);
  if (lists_volumes_) *status_.add_volumes() = make_volume_status(volume, is_blocked);
  if (is_source_incomplete(state, volume)) orphan_names_.push_back(volume.name());
  if (const auto prefix = replication::find_addressable_prefix(volume)) {
    status_.add_warnings(fmt::format(
        "volume {} has addresses for only {}; raise the pool's --capacity by {}, and repeat the `volume resize`",
        volume.name(), format_size(prefix->size_bytes()), format_size(volume.size_bytes() - prefix->size_bytes())));
  }
  status_.set_snapshot_count(status_.snapshot_count() + volume.snapshots_size());
}

void VolumeScan::add_warnings() {
  if (!orphan_names_.empty()) {
    status_.add_warnings(
        fmt::format("the sources of these clones have lost blocks, so unwritten blocks fail to read: {}; "
                    "unless a disk fault ends, restore them from a backup or delete them",
                    format_name_list(orphan_names_, kMaxListedNameCount)));
  }
  if (!damaged_names_.empty()) {
    status_.add_warnings(
        fmt::format("a recovery has given up blocks of these snapshots, which expire once no clone "
                    "needs their other blocks: {}",
                    format_name_list(damaged_names_, kMaxListedNameCount)));
  }
  blocked_volumes_.add_warning(status_);
}

}  // namespace fedpool::pool

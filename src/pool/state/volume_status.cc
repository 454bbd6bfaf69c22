#include "pool/state/volume_status.h"

#include <algorithm>

#include "replication/volume_layout.h"

namespace fedpool::pool {

bool ShardMask::has_blocks_of(const proto::VolumeLayout& volume) const {
  const auto has_shard = [&](uint32_t index) { return index < has_shard_.size() && has_shard_[index]; };
  return !has_shard_.empty() && std::ranges::any_of(volume.segments(), [&](const proto::VolumeSegment& segment) {
    return std::ranges::any_of(replication::list_shard_indices(segment), has_shard);
  });
}

proto::VolumeStatus make_volume_status(const proto::VolumeLayout& volume, bool is_blocked) {
  proto::VolumeStatus status;
  status.set_name(volume.name());
  status.set_size_bytes(volume.size_bytes());
  status.set_volume_id(volume.volume_id());
  status.set_is_blocked(is_blocked);
  *status.mutable_labels() = volume.labels();
  status.set_max_iops(volume.max_iops());
  status.set_max_bandwidth(volume.max_bandwidth());
  if (volume.has_exclusive()) *status.mutable_exclusive() = volume.exclusive();
  if (volume.has_rollback()) *status.mutable_rollback() = volume.rollback();
  if (volume.has_source()) *status.mutable_source() = volume.source();
  if (volume.has_retention()) *status.mutable_retention() = volume.retention();
  return status;
}

}  // namespace fedpool::pool

#pragma once

#include <set>
#include <string>

#include "pool/state/replicated_state.h"
#include "pool/state/volume_status.h"

namespace fedpool::pool {

// Names the volumes that have blocks in status.unwritable_shard_indices.
class BlockedVolumes {
 public:
  explicit BlockedVolumes(const proto::PoolStatus& status) : unwritable_shards_(status.unwritable_shard_indices()) {}

  // Returns whether it is blocked.
  bool add_volume(const proto::VolumeLayout& volume);
  void add_warning(proto::PoolStatus& status) const;

 private:
  ShardMask unwritable_shards_;
  size_t volume_count_ = 0;
  std::set<std::string> names_;
};

// Adds what follows from the volumes to a status that has the rest. A large catalog takes several steps of the event
// loop.
class VolumeScan {
 public:
  VolumeScan(proto::PoolStatus& status, bool lists_volumes)
      : status_(status), lists_volumes_(lists_volumes), blocked_volumes_(status) {}

  // Adds volumes with about `max_count` records and snapshots. Returns whether any remains.
  bool add_volumes(const ReplicatedState& state, size_t max_count);

 private:
  void add_volume(const ReplicatedState& state, const proto::VolumeLayout& volume);
  void add_warnings();

  proto::PoolStatus& status_;
  bool lists_volumes_;
  uint32_t last_volume_id_ = 0;
  BlockedVolumes blocked_volumes_;
  std::vector<std::string> orphan_names_;
  std::vector<std::string> damaged_names_;
};

}  // namespace fedpool::pool

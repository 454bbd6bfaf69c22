#pragma once

#include <absl/container/btree_map.h>
#include <absl/container/btree_set.h>

#include <string>

#include "base/ids.h"
#include "replication/layout.pb.h"

namespace fedpool::replication {

// The volumes of one pool. Its members on one server share one instance.
struct VolumeSet {
  absl::btree_set<VolumeId> live_ids;
  VolumeId next_id{};
  absl::btree_map<VolumeId, uint64_t> slot_blocks;  // Of those that have ever had a snapshot.
  absl::btree_set<VolumeId> cleaned_ids;            // Those of them that have no snapshot and need no cleanup.
  absl::btree_map<VolumeId, std::string> holders;   // Of the exclusive ones. See proto::ExclusiveState.
  absl::btree_map<VolumeId, proto::HolderIdentity> holder_identities;
  absl::btree_set<VolumeId> retained_ids;  // See proto::VolumeRetention.
  absl::btree_map<VolumeId, proto::VolumeRollback> rollbacks;
  uint64_t revision = 0;  // Of the catalog.

  [[nodiscard]] bool is_deleted(VolumeId volume_id) const {
    return volume_id < next_id && !live_ids.contains(volume_id);
  }
  [[nodiscard]] size_t count_deleted() const { return to_number(next_id) - live_ids.size(); }
};

}  // namespace fedpool::replication

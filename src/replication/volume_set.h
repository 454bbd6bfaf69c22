#pragma once

#include <algorithm>
#include <vector>

#include "base/ids.h"

namespace fedpool::replication {

// The volumes of one pool. Its members on one server share one immutable instance.
struct VolumeSet {
  std::vector<VolumeId> live_ids;  // Sorted.
  VolumeId next_id{};

  [[nodiscard]] bool is_deleted(VolumeId volume_id) const {
    return volume_id < next_id && !std::ranges::binary_search(live_ids, volume_id);
  }
  [[nodiscard]] size_t count_deleted() const { return to_number(next_id) - live_ids.size(); }
};

}  // namespace fedpool::replication

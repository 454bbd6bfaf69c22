#pragma once

#include "simulation/seeded/control_plane_monitor.h"
#include "simulation/seeded/durability_monitor.h"

namespace fedpool::simulation {

// Checks that no discard (of a hedge, a handed-off write or a released grant) leaves an acknowledged write in fewer
// racks than its shard has copies. A later version counts as a copy, and so does one that a fault has destroyed.
// The failed destination of a move is exempt: its copies were lost with that failure.
class CopyCountMonitor {
 public:
  struct BlockAddress {
    PoolId pool_id;
    uint32_t shard_index;
    VolumeId volume_id;
    uint64_t block;

    auto operator<=>(const BlockAddress&) const = default;
  };

  CopyCountMonitor(SimulatedCluster& cluster, const ControlPlaneMonitor& control_plane, DurabilityMonitor& durability);
  ~CopyCountMonitor() { durability_.set_discard_observer({}); }

  void record_acknowledgment(const BlockAddress& address, Version version);
  // Call before the pools are deleted.
  void clear_acknowledgments() { acknowledged_versions_.clear(); }

 private:
  void check_discard(const std::string& server_name, store::ObjectId object_id,
                     const std::vector<StoredCopy>& copies) const;
  [[nodiscard]] size_t count_racks(const BlockAddress& address, Version version) const;

  SimulatedCluster& cluster_;
  const ControlPlaneMonitor& control_plane_;
  DurabilityMonitor& durability_;
  std::map<BlockAddress, Version> acknowledged_versions_;
};

}  // namespace fedpool::simulation

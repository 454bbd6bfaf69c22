#pragma once

#include "simulation/seeded/control_plane_monitor.h"
#include "simulation/seeded/copy_requirement.h"
#include "simulation/seeded/durability_monitor.h"

namespace fedpool::simulation {

// Checks that no discard (of a hedge, a handed-off write or a released grant) leaves an acknowledged write in fewer
// racks than its pool requires. A later version counts as a copy. So does one that a fault has destroyed, until the
// cluster has recovered: the discarding server cannot know of that fault. For a released grant, the racks at the commit
// of its release suffice.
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

  void add_pool(PoolId pool_id, size_t copy_count) {
    requirements_.try_emplace(pool_id, cluster_.get_simulation(), copy_count);
  }
  CopyRequirement& get_requirement(PoolId pool_id) { return requirements_.at(pool_id); }
  void record_acknowledgment(const BlockAddress& address, Version version);
  // Call before the pools are deleted.
  void clear_acknowledgments() { acknowledged_versions_.clear(); }

  using ServerPredicate = absl::FunctionRef<bool(const SimulatedServer&)>;
  // Requires each acknowledged write of the pool on the disks of included servers in `copy_count` racks.
  [[nodiscard]] Status check_stored_copies(PoolId pool_id, size_t copy_count, ServerPredicate is_included) const;
  // Whether the next replicas of `config` have stored every write that was acknowledged before they joined.
  [[nodiscard]] bool is_move_copied(const proto::ShardConfig& config) const;

 private:
  void check_discard(const std::string& server_name, store::ObjectId object_id,
                     const std::vector<StoredCopy>& copies) const;
  [[nodiscard]] bool has_copy(const StoredCopies& copies, const BlockAddress& address, Version version) const;
  [[nodiscard]] std::set<std::string_view> list_racks(const BlockAddress& address, Version version,
                                                      ServerPredicate is_included, GrantId released_id = {}) const;

  SimulatedCluster& cluster_;
  const ControlPlaneMonitor& control_plane_;
  DurabilityMonitor& durability_;
  std::map<PoolId, CopyRequirement> requirements_;
  std::map<BlockAddress, Version> acknowledged_versions_;
};

}  // namespace fedpool::simulation

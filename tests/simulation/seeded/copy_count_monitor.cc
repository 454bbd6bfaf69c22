#include "simulation/seeded/copy_count_monitor.h"

#include <set>

#include "base/test_hooks.h"
#include "replication/epoch.h"

namespace fedpool::simulation {

CopyCountMonitor::CopyCountMonitor(SimulatedCluster& cluster, const ControlPlaneMonitor& control_plane,
                                   DurabilityMonitor& durability)
    : cluster_(cluster), control_plane_(control_plane), durability_(durability) {
  durability.set_discard_observer(std::bind_front(&CopyCountMonitor::check_discard, this));
}

void CopyCountMonitor::record_acknowledgment(const BlockAddress& address, Version version) {
  Version& acknowledged_version = acknowledged_versions_[address];
  acknowledged_version = std::max(acknowledged_version, version);
}

void CopyCountMonitor::check_discard(const std::string& server_name, store::ObjectId object_id,
                                     const std::vector<StoredCopy>& copies) const {
  const auto [grant_id, volume_id] = object_id;
  const auto shard = control_plane_.find_shard(grant_id);
  if (!shard || control_plane_.is_failed_destination(grant_id)) return;
  const auto [pool_id, shard_index] = *shard;
  std::map<BlockAddress, Version> discarded_versions;
  for (const StoredCopy& copy : copies) {
    std::copy_if(acknowledged_versions_.lower_bound({pool_id, shard_index, volume_id, copy.blocks.begin}),
                 acknowledged_versions_.lower_bound({pool_id, shard_index, volume_id, copy.blocks.end}),
                 std::inserter(discarded_versions, discarded_versions.end()),
                 [&](const auto& entry) { return entry.second <= copy.version; });
  }
  for (const auto& [address, version] : discarded_versions) {
    FEDPOOL_COVER("workload.discard_checked");
    const size_t rack_count = count_racks(address, version);
    const size_t copy_count =
        control_plane_.get_min_copy_count(pool_id, shard_index, replication::get_config_number(version.epoch));
    FEDPOOL_CHECK(rack_count >= copy_count,
                  "discarded copy: {} leaves version {:x}.{} of block={} in {} of {} racks: grant_id={:016x} {}",
                  server_name, version.epoch, version.sequence, address.block, rack_count, copy_count,
                  to_number(grant_id),
                  describe_config(control_plane_.get_latest_config(pool_id, shard_index).get_config()));
  }
}

size_t CopyCountMonitor::count_racks(const BlockAddress& address, Version version) const {
  const auto is_copy = [&](const StoredCopy& copy) {
    return copy.version >= version && copy.blocks.overlaps({address.block, address.block + 1});
  };
  std::set<std::string_view> racks;
  for (const SimulatedServer& server : cluster_.get_servers()) {
    for (const auto& [object_id, copies] : durability_.get_undiscarded_copies(server.get_name())) {
      if (object_id.volume_id == address.volume_id &&
          control_plane_.find_shard(object_id.grant_id) == std::pair(address.pool_id, address.shard_index) &&
          std::any_of(copies.rbegin(), copies.rend(), is_copy)) {
        racks.insert(server.get_rack());
      }
    }
  }
  return racks.size();
}

}  // namespace fedpool::simulation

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
  if (!shard) return;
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
    const auto is_any_server = [](const SimulatedServer&) { return true; };
    std::set<std::string_view> racks = list_racks(address, version, is_any_server);
    if (racks.contains(cluster_.get_server(server_name).get_rack())) continue;
    for (const LostCopies& lost : durability_.get_lost_copies()) {
      if (has_copy(lost.copies, address, version)) racks.insert(lost.rack);
    }
    const size_t copy_count = std::max(
        requirements_.at(pool_id).get_count(),
        control_plane_.get_min_copy_count(pool_id, shard_index, replication::get_config_number(version.epoch)));
    FEDPOOL_CHECK(
        racks.size() >= copy_count || list_racks(address, version, is_any_server, grant_id).size() >= copy_count,
        "discarded copy: {} leaves version {:x}.{} of block={} in {} of {} racks: grant_id={:016x} {}", server_name,
        version.epoch, version.sequence, address.block, racks.size(), copy_count, to_number(grant_id),
        describe_config(control_plane_.get_latest_config(pool_id, shard_index).get_config()));
  }
}

Status CopyCountMonitor::check_stored_copies(PoolId pool_id, size_t copy_count, ServerPredicate is_included) const {
  for (const auto& [address, version] : acknowledged_versions_) {
    if (address.pool_id != pool_id) continue;
    if (const size_t rack_count = list_racks(address, version, is_included).size(); rack_count < copy_count) {
      return absl::DataLossError(
          fmt::format("missing copy: version {:x}.{} of block={} is in {} of {} racks: {}", version.epoch,
                      version.sequence, address.block, rack_count, copy_count,
                      describe_config(control_plane_.get_latest_config(pool_id, address.shard_index).get_config())));
    }
  }
  return absl::OkStatus();
}

bool CopyCountMonitor::is_move_copied(const proto::ShardConfig& config) const {
  for (const auto& [address, version] : acknowledged_versions_) {
    if (address.pool_id != PoolId{config.pool_id()} || address.shard_index != config.shard_index()) continue;
    for (const proto::ShardMember& replica : config.next_replicas()) {
      const std::string& name = control_plane_.get_server(replica.server()).get_name();
      const auto had_copy = [&](const LostCopies& lost) {
        return lost.server_name == name && has_copy(lost.copies, address, version);
      };
      if (version < replication::get_config_start(replica.joined_number()) &&
          !has_copy(durability_.get_copies(name), address, version) &&
          std::ranges::none_of(durability_.get_lost_copies(), had_copy)) {
        return false;
      }
    }
  }
  return true;
}

bool CopyCountMonitor::has_copy(const StoredCopies& copies, const BlockAddress& address, Version version) const {
  const auto is_copy = [&](const StoredCopy& copy) {
    return copy.version >= version && copy.blocks.overlaps({address.block, address.block + 1});
  };
  return std::ranges::any_of(copies, [&](const auto& entry) {
    const auto& [object_id, object_copies] = entry;
    return object_id.volume_id == address.volume_id &&
           control_plane_.find_shard(object_id.grant_id) == std::pair(address.pool_id, address.shard_index) &&
           std::any_of(object_copies.rbegin(), object_copies.rend(), is_copy);
  });
}

std::set<std::string_view> CopyCountMonitor::list_racks(const BlockAddress& address, Version version,
                                                        ServerPredicate is_included, GrantId released_id) const {
  std::set<std::string_view> racks;
  for (const SimulatedServer& server : cluster_.get_servers()) {
    if (is_included(server) && has_copy(durability_.get_copies(server.get_name()), address, version)) {
      racks.insert(control_plane_.get_rack_at_release(server, released_id));
    }
  }
  return racks;
}

}  // namespace fedpool::simulation

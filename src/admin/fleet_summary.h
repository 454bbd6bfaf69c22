#pragma once

#include "admin/admin_client.h"

namespace fedpool::admin {

inline constexpr std::array kPoolStates{proto::POOL_STATE_HEALTHY, proto::POOL_STATE_DEGRADED,
                                        proto::POOL_STATE_UNAVAILABLE};

// If false, only the name, target, voters and members are known.
inline bool is_from_voter(const proto::PoolStatus& pool) { return pool.has_counters(); }

// The manager learns the size of a shard only from its reachable replicas.
inline bool has_used_bytes(const proto::PoolStatus& pool) {
  return !pool.manager().empty() && pool.min_copy_count() > 0;
}

// Requests are pending, and none has completed recently. The delivered p99 is then the time that they have waited.
inline bool is_waiting(const proto::PoolStatus& pool) {
  return pool.delivered_iops() == 0 && pool.delivered_p99_us() > 0;
}

// Returns "healthy", "degraded" or "unavailable".
std::string get_state_name(proto::PoolState state);

// Returns the names that several of `servers` have. `servers` is sorted by name.
std::set<std::string> find_duplicate_names(const std::vector<proto::ServerRecord>& servers);

// Returns the sums of the counts and resources of `racks`.
proto::RackSummary sum_racks(const std::vector<proto::RackSummary>& racks);

// Both count only the servers that accept grants.
inline uint64_t get_usable_bytes(const proto::RackSummary& rack) {
  return rack.advertised_capacity_bytes() - rack.closed_capacity_bytes();
}
inline uint64_t get_usable_iops(const proto::RackSummary& rack) { return rack.advertised_iops() - rack.closed_iops(); }

// Excludes the servers in maintenance, and those whose state is unknown.
inline uint32_t count_failed_servers(const proto::RackSummary& rack) {
  return rack.down_count() - rack.maintenance_down_count() - rack.unknown_count();
}

// Pairs of a state name and a count, for every state, the normal one first.
using StateCounts = std::vector<std::pair<std::string, uint64_t>>;

StateCounts count_servers_by_state(const proto::RackSummary& rack);
StateCounts count_pools_by_state(const std::vector<proto::PoolStatus>& pools);
// Lists the first state, and the others if their count is not zero: "29 up, 1 down".
std::string format_state_counts(const StateCounts& counts);

struct RackLossAssessment {
  // The rack with the largest share of the fleet's capacity or IOPS. Empty if no server is running.
  std::string rack;
  // What the other racks lack to restore every copy after its loss. Empty if they can.
  std::vector<std::string> shortfalls;
  // The shortfalls may be due to servers whose state is unknown.
  bool is_unknown = false;
};

// Returns the part of the pool's target that it has been granted. A repair restores only that, and the pool's own
// status reports the rest.
proto::PoolTarget get_granted_target(const proto::PoolStatus& pool);

// Returns the bound of the stores, as a mean over the advertised IOPS.
double compute_true_write_surcharge(const ClusterStatus& status);
// Returns what the granted targets of the pools cost with `write_surcharge`.
uint64_t sum_sold_iops(const ClusterStatus& status, double write_surcharge);

// Returns a refusal if `target` takes IOPS that the repair of a lost rack needs, or an empty string. It replaces
// `held_target`, which is empty for a new pool. A fleet in which a server oversells keeps no such reserve.
std::string check_rack_reserve(const std::vector<proto::RackSummary>& racks, const proto::PoolTarget& target,
                               const proto::PoolTarget& held_target = {});

// Returns the worst state of a pool. It is at best degraded while a server is down, unknown or on a faulty disk.
proto::PoolState get_cluster_state(const ClusterStatus& status);

// Returns what `racks` lack to hold all copies of the pools of `status`, and `lost_metadata_bytes` more metadata.
std::vector<std::string> list_shortfalls(const ClusterStatus& status, const std::vector<proto::RackSummary>& racks,
                                         uint64_t lost_metadata_bytes = 0);

// Estimates from the sums per rack; latency targets do not matter, because a repair ignores them.
RackLossAssessment assess_rack_loss(const ClusterStatus& status);

// Returns the capacity that the racks lack for all copies of the pools, even if they are filled completely.
uint64_t compute_missing_bytes(const ClusterStatus& status);

}  // namespace fedpool::admin

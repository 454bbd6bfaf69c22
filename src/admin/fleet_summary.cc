#include "admin/fleet_summary.h"

#include <fmt/core.h>

#include "base/quantity.h"

namespace fedpool::admin {
namespace {

// Above this fraction of the advertised resources, the reserve and fragmentation may keep a repair from fitting.
constexpr double kMaxGrantedFraction = 0.9;

uint64_t compute_shortfall(uint64_t granted, uint64_t advertised) {
  return granted - std::min(granted, static_cast<uint64_t>(kMaxGrantedFraction * static_cast<double>(advertised)));
}

}  // namespace

std::string get_state_name(proto::PoolState state) {
  if (state == proto::POOL_STATE_HEALTHY) return "healthy";
  return state == proto::POOL_STATE_DEGRADED ? "degraded" : "unavailable";
}

std::set<std::string> find_duplicate_names(const std::vector<proto::ServerRecord>& servers) {
  std::set<std::string> names;
  for (size_t index = 1; index < servers.size(); ++index) {
    const std::string& name = servers[index].server().name();
    if (name == servers[index - 1].server().name()) names.insert(name);
  }
  return names;
}

proto::RackSummary sum_racks(const std::vector<proto::RackSummary>& racks) {
  proto::RackSummary sum;
  for (const proto::RackSummary& rack : racks) {
    sum.set_up_count(sum.up_count() + rack.up_count());
    sum.set_draining_count(sum.draining_count() + rack.draining_count());
    sum.set_drained_count(sum.drained_count() + rack.drained_count());
    sum.set_down_count(sum.down_count() + rack.down_count());
    sum.set_slow_count(sum.slow_count() + rack.slow_count());
    sum.set_stalled_count(sum.stalled_count() + rack.stalled_count());
    sum.set_cloned_count(sum.cloned_count() + rack.cloned_count());
    sum.set_maintenance_count(sum.maintenance_count() + rack.maintenance_count());
    sum.set_maintenance_down_count(sum.maintenance_down_count() + rack.maintenance_down_count());
    sum.set_advertised_capacity_bytes(sum.advertised_capacity_bytes() + rack.advertised_capacity_bytes());
    sum.set_advertised_iops(sum.advertised_iops() + rack.advertised_iops());
    sum.set_granted_capacity_bytes(sum.granted_capacity_bytes() + rack.granted_capacity_bytes());
    sum.set_granted_iops(sum.granted_iops() + rack.granted_iops());
    sum.set_used_bytes(sum.used_bytes() + rack.used_bytes());
  }
  return sum;
}

StateCounts count_servers_by_state(const proto::RackSummary& rack) {
  return {{"up", rack.up_count() - rack.slow_count() - rack.stalled_count() - rack.cloned_count()},
          {"slow", rack.slow_count()},
          {"stalled", rack.stalled_count()},
          {"cloned", rack.cloned_count()},
          {"draining", rack.draining_count()},
          {"drained", rack.drained_count()},
          {"maintenance", rack.maintenance_down_count()},
          {"down", rack.down_count() - rack.maintenance_down_count()}};
}

StateCounts count_pools_by_state(const std::vector<proto::PoolStatus>& pools) {
  StateCounts counts;
  for (const proto::PoolState state : kPoolStates) {
    counts.emplace_back(get_state_name(state), std::ranges::count(pools, state, &proto::PoolStatus::state));
  }
  return counts;
}

RackLossAssessment assess_rack_loss(const ClusterStatus& status) {
  const proto::RackSummary fleet = sum_racks(status.racks);
  if (fleet.advertised_capacity_bytes() == 0 || fleet.advertised_iops() == 0) return {"", {"running servers"}};
  const proto::RackSummary& largest = *std::ranges::max_element(status.racks, {}, [&](const proto::RackSummary& rack) {
    return std::max(static_cast<double>(rack.advertised_capacity_bytes()) / fleet.advertised_capacity_bytes(),
                    static_cast<double>(rack.advertised_iops()) / fleet.advertised_iops());
  });
  RackLossAssessment assessment{.rack = largest.rack()};

  int64_t missing_rack_count = 0;
  for (const proto::PoolStatus& pool : status.pools) {
    missing_rack_count = std::max<int64_t>(missing_rack_count, pool.target().copies());
  }
  missing_rack_count -= std::ranges::count_if(
      status.racks, [&](const proto::RackSummary& rack) { return rack.up_count() > 0 && &rack != &largest; });
  if (missing_rack_count > 0) {
    assessment.shortfalls.push_back(fmt::format("{} rack{}", missing_rack_count, missing_rack_count > 1 ? "s" : ""));
  }

  // The grants on servers that are down are missing from the rack sums, but their pools still need them.
  uint64_t target_bytes = 0;
  uint64_t target_iops = 0;
  for (const proto::PoolStatus& pool : status.pools) {
    const proto::PoolTarget& target = pool.target();
    target_bytes += target.capacity_bytes() * target.copies();
    target_iops += get_device_iops(target);
  }
  const uint64_t missing_bytes =
      compute_shortfall(std::max(target_bytes, fleet.granted_capacity_bytes()),
                        fleet.advertised_capacity_bytes() - largest.advertised_capacity_bytes());
  if (missing_bytes > 0) assessment.shortfalls.push_back(format_size(missing_bytes) + " of capacity");
  const uint64_t missing_iops = compute_shortfall(std::max(target_iops, fleet.granted_iops()),
                                                  fleet.advertised_iops() - largest.advertised_iops());
  if (missing_iops > 0) assessment.shortfalls.push_back(format_count(missing_iops) + " IOPS");
  return assessment;
}

}  // namespace fedpool::admin

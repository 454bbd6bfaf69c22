#include "admin/fleet_summary.h"

#include <fmt/format.h>

#include <cmath>
#include <numeric>

#include "base/quantity.h"
#include "market/bid.h"
#include "shaper/write_cost.h"

namespace fedpool::admin {
namespace {

// Above this fraction of the advertised resources, the reserve and fragmentation may keep a repair from fitting.
constexpr double kMaxGrantedFraction = 0.9;

uint64_t get_device_iops(const proto::PoolTarget& target, double write_surcharge) {
  return static_cast<uint64_t>(shaper::compute_target_iops(target, write_surcharge));
}

struct Resource {
  uint64_t (*get_usable)(const proto::RackSummary&);
  uint64_t (proto::RackSummary::*get_granted)() const;
  // Of all copies.
  uint64_t (*get_required)(const proto::PoolTarget&, double write_surcharge);
};

constexpr Resource kCapacity{get_usable_bytes, &proto::RackSummary::granted_capacity_bytes,
                             [](const proto::PoolTarget& target, double /*write_surcharge*/) {
                               return target.capacity_bytes() * target.copies();
                             }};
constexpr Resource kIops{get_usable_iops, &proto::RackSummary::granted_iops, get_device_iops};

// Returns how much of `resource` is missing if all pools of `status` must fit in `max_fraction` of `racks`.
uint64_t compute_shortfall(const ClusterStatus& status, const std::vector<proto::RackSummary>& racks,
                           const Resource& resource, double max_fraction) {
  std::vector<uint64_t> amounts;
  std::ranges::transform(racks, std::back_inserter(amounts), resource.get_usable);
  std::erase(amounts, 0);
  std::ranges::sort(amounts, std::greater());
  const proto::RackSummary fleet = sum_racks(status.racks);
  uint64_t shortfall = 0;
  // The k largest racks hold at most k copies of each pool, so the others must hold the rest.
  for (uint32_t skipped_count = 0; skipped_count < std::max<size_t>(1, amounts.size()); ++skipped_count) {
    uint64_t required = 0;
    for (const proto::PoolStatus& pool : status.pools) {
      proto::PoolTarget target = get_granted_target(pool);
      target.set_capacity_bytes(target.capacity_bytes() + pool.snapshot_granted_bytes());
      const uint32_t copies = target.copies();
      if (copies > skipped_count)
        required += resource.get_required(target, fleet.write_surcharge()) * (copies - skipped_count) / copies;
    }
    // The grants on servers that are down are missing from the rack sums, but their pools still need them.
    if (skipped_count == 0) required = std::max(required, std::invoke(resource.get_granted, fleet));
    if (required == 0) break;
    const auto usable = static_cast<double>(std::reduce(amounts.begin() + skipped_count, amounts.end()));
    shortfall = std::max(shortfall, required - std::min(required, static_cast<uint64_t>(max_fraction * usable)));
  }
  return shortfall;
}

// Returns how much of a lost rack's metadata does not fit in `racks`. The other copies of a shard exclude their racks,
// which may be those with the most space.
uint64_t compute_metadata_shortfall(const std::vector<proto::RackSummary>& racks, uint64_t lost_bytes,
                                    uint32_t max_copies) {
  std::vector<uint64_t> amounts;
  for (const proto::RackSummary& rack : racks) {
    if (get_usable_bytes(rack) > 0) amounts.push_back(rack.free_metadata_bytes());
  }
  if (max_copies == 0 || amounts.size() < max_copies) return 0;
  std::ranges::sort(amounts, std::greater());
  return lost_bytes - std::min(lost_bytes, std::reduce(amounts.begin() + max_copies - 1, amounts.end()));
}

// Sums over racks presume small shards. Returns whether too few of `racks` have servers, of their mean size, that hold
// the largest shard of `pool`.
bool has_oversized_shard(const proto::PoolStatus& pool, const std::vector<proto::RackSummary>& racks) {
  const auto count_racks = [&](uint64_t min_server_bytes) {
    return std::ranges::count_if(racks, [&](const proto::RackSummary& rack) {
      const double usable_bytes = kMaxGrantedFraction * static_cast<double>(get_usable_bytes(rack));
      return usable_bytes > static_cast<double>(min_server_bytes) * rack.up_count();
    });
  };
  return count_racks(pool.max_shard_bytes()) < std::min<int64_t>(get_granted_target(pool).copies(), count_racks(0));
}

// Assesses the loss of the rack that has the most of `resource`.
RackLossAssessment assess_largest_rack(const ClusterStatus& status, const Resource& resource) {
  std::vector<proto::RackSummary> racks = status.racks;
  const auto largest = std::ranges::max_element(racks, {}, resource.get_usable);
  RackLossAssessment assessment{.rack = largest->rack()};
  const uint64_t lost_metadata_bytes = largest->used_metadata_bytes();
  racks.erase(largest);
  assessment.shortfalls = list_shortfalls(status, racks, lost_metadata_bytes);
  return assessment;
}

}  // namespace

std::vector<std::string> list_shortfalls(const ClusterStatus& status, const std::vector<proto::RackSummary>& racks,
                                         uint64_t lost_metadata_bytes) {
  std::vector<std::string> shortfalls;
  uint32_t max_copies = 0;
  for (const proto::PoolStatus& pool : status.pools)
    max_copies = std::max(max_copies, get_granted_target(pool).copies());
  const int64_t missing_rack_count =
      max_copies - std::ranges::count_if(racks, [](const auto& rack) { return get_usable_bytes(rack) > 0; });
  if (missing_rack_count > 0) {
    shortfalls.push_back(fmt::format("{} rack{}", missing_rack_count, missing_rack_count > 1 ? "s" : ""));
  }
  const uint64_t missing_bytes = compute_shortfall(status, racks, kCapacity, kMaxGrantedFraction);
  if (missing_bytes > 0) shortfalls.push_back(format_size(missing_bytes) + " of capacity");
  const uint64_t missing_iops = compute_shortfall(status, racks, kIops, kMaxGrantedFraction);
  if (missing_iops > 0) shortfalls.push_back(format_count(missing_iops) + " IOPS");
  const uint64_t missing_metadata_bytes = compute_metadata_shortfall(racks, lost_metadata_bytes, max_copies);
  if (missing_metadata_bytes > 0) shortfalls.push_back(format_size(missing_metadata_bytes) + " of metadata space");
  const auto oversized =
      std::ranges::find_if(status.pools, [&](const auto& pool) { return has_oversized_shard(pool, racks); });
  if (missing_bytes == 0 && oversized != status.pools.end()) {
    shortfalls.push_back(fmt::format("servers for a shard of {} of pool {}", format_size(oversized->max_shard_bytes()),
                                     oversized->name()));
  }
  return shortfalls;
}

proto::PoolState get_cluster_state(const ClusterStatus& status) {
  const proto::RackSummary fleet = sum_racks(status.racks);
  const bool has_fault = status.is_pool_list_outdated || fleet.down_count() > fleet.maintenance_down_count() ||
                         fleet.slow_count() + fleet.stalled_count() + fleet.cloned_count() > 0;
  proto::PoolState state = has_fault ? proto::POOL_STATE_DEGRADED : proto::POOL_STATE_HEALTHY;
  for (const proto::PoolStatus& pool : status.pools) state = std::min(state, pool.state());
  return state;
}

proto::PoolTarget get_granted_target(const proto::PoolStatus& pool) {
  proto::PoolTarget target = pool.target();
  if (pool.granted_bytes() == 0 || target.capacity_bytes() == 0) return target;
  const uint64_t granted_copies =
      std::max<uint64_t>({1, pool.min_copy_count(), pool.granted_bytes() / target.capacity_bytes()});
  target.set_copies(std::min<uint64_t>(target.copies(), granted_copies));
  target.set_capacity_bytes(std::min(target.capacity_bytes(), pool.granted_bytes() / target.copies()));
  if (const uint64_t device_iops = get_device_iops(target, 0); device_iops > pool.granted_iops()) {
    target.set_iops(static_cast<double>(target.iops()) * pool.granted_iops() / device_iops);
  }
  return target;
}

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
    sum.set_unknown_count(sum.unknown_count() + rack.unknown_count());
    sum.set_slow_count(sum.slow_count() + rack.slow_count());
    sum.set_stalled_count(sum.stalled_count() + rack.stalled_count());
    sum.set_cloned_count(sum.cloned_count() + rack.cloned_count());
    sum.set_no_host_record_count(sum.no_host_record_count() + rack.no_host_record_count());
    sum.set_maintenance_count(sum.maintenance_count() + rack.maintenance_count());
    sum.set_maintenance_down_count(sum.maintenance_down_count() + rack.maintenance_down_count());
    if (rack.advertised_iops() > 0 && (sum.advertised_iops() == 0 || rack.write_surcharge() < sum.write_surcharge()))
      sum.set_write_surcharge(rack.write_surcharge());
    sum.set_log_device_iops(sum.log_device_iops() + rack.log_device_iops());
    sum.set_advertised_capacity_bytes(sum.advertised_capacity_bytes() + rack.advertised_capacity_bytes());
    sum.set_advertised_iops(sum.advertised_iops() + rack.advertised_iops());
    sum.set_closed_capacity_bytes(sum.closed_capacity_bytes() + rack.closed_capacity_bytes());
    sum.set_closed_iops(sum.closed_iops() + rack.closed_iops());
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
          {"unknown", rack.unknown_count()},
          {"down", count_failed_servers(rack)}};
}

StateCounts count_pools_by_state(const std::vector<proto::PoolStatus>& pools) {
  StateCounts counts;
  for (const proto::PoolState state : kPoolStates) {
    counts.emplace_back(get_state_name(state), std::ranges::count(pools, state, &proto::PoolStatus::state));
  }
  return counts;
}

std::string format_state_counts(const StateCounts& counts) {
  std::vector<std::string> items;
  for (const auto& [state, count] : counts) {
    if (count > 0 || items.empty()) items.push_back(format_count(count) + " " + state);
  }
  return fmt::to_string(fmt::join(items, ", "));
}

double compute_true_write_surcharge(const ClusterStatus& status) {
  const proto::RackSummary fleet = sum_racks(status.racks);
  return std::lerp(shaper::kStoreWriteSurcharge, shaper::kLogDeviceWriteSurcharge,
                   static_cast<double>(fleet.log_device_iops()) / std::max<double>(1, fleet.advertised_iops()));
}

uint64_t sum_sold_iops(const ClusterStatus& status, double write_surcharge) {
  uint64_t sum = 0;
  for (const proto::PoolStatus& pool : status.pools) sum += get_device_iops(get_granted_target(pool), write_surcharge);
  return sum;
}

std::string check_rack_reserve(const std::vector<proto::RackSummary>& racks, const proto::PoolTarget& target,
                               const proto::PoolTarget& held_target) {
  const proto::RackSummary fleet = sum_racks(racks);
  const int64_t rack_count = std::ranges::count_if(racks, [](const auto& rack) { return get_usable_iops(rack) > 0; });
  // Without a further rack there is no repair.
  if (shaper::is_overselling(fleet.write_surcharge()) || rack_count <= target.copies()) return "";
  const double required_iops = shaper::compute_target_iops(target, fleet.write_surcharge());
  const double held_iops = shaper::compute_target_iops(held_target, fleet.write_surcharge());
  const auto get_available_iops = [&](uint64_t usable_iops) {
    return held_iops + std::max(0.0, (1 - market::kIopsReserve) * static_cast<double>(usable_iops) -
                                         static_cast<double>(fleet.granted_iops()));
  };
  // A raised target that the whole fleet cannot meet holds only provisional grants, which a repair reclaims.
  if (held_target.iops() > 0 && required_iops > get_available_iops(get_usable_iops(fleet))) return "";
  const proto::RackSummary& largest = *std::ranges::max_element(racks, {}, get_usable_iops);
  const double available_iops = get_available_iops(get_usable_iops(fleet) - get_usable_iops(largest));
  if (required_iops <= available_iops) return "";
  const auto fitting_iops = static_cast<uint64_t>(static_cast<double>(target.iops()) * available_iops / required_iops);
  return fmt::format(
      "the fleet is short of {} device IOPS, because it keeps what the loss of its largest rack ({}) "
      "needs; add servers{}",
      format_count(static_cast<uint64_t>(std::ceil(required_iops - available_iops))), largest.rack(),
      fitting_iops > 0 ? fmt::format(" or lower --iops to {}", fitting_iops) : "");
}

RackLossAssessment assess_rack_loss(const ClusterStatus& status) {
  const proto::RackSummary fleet = sum_racks(status.racks);
  RackLossAssessment assessment{.shortfalls = {"running servers"}};
  if (fleet.advertised_capacity_bytes() > 0 && fleet.advertised_iops() > 0) {
    assessment = std::ranges::max(assess_largest_rack(status, kCapacity), assess_largest_rack(status, kIops), {},
                                  [](const RackLossAssessment& candidate) { return candidate.shortfalls.size(); });
  }
  assessment.is_unknown = !assessment.shortfalls.empty() && fleet.unknown_count() > 0;
  return assessment;
}

uint64_t compute_missing_bytes(const ClusterStatus& status) {
  return compute_shortfall(status, status.racks, kCapacity, 1);
}

}  // namespace fedpool::admin

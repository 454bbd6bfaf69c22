#include "pool/state/shard_selection.h"

#include <absl/container/flat_hash_map.h>

#include <algorithm>
#include <cmath>
#include <numeric>
#include <ranges>
#include <tuple>

#include "base/test_hooks.h"
#include "base/units.h"
#include "pool/state/shard_queries.h"
#include "replication/volume_layout.h"

namespace fedpool::pool {
namespace {

constexpr size_t kMinWidth = 8;
// The part of a device that a volume may use beyond the grants of its pool.
constexpr double kUngrantedDeviceFraction = 0.05;
// A volume is too narrow if it can take less than this fraction of the IOPS that it may get.
constexpr double kMinCarriedFraction = 0.7;
constexpr double kFractionTolerance = 1e-9;

// By server: the fraction of the pool's requests that its replicas can serve.
using TrafficLimits = absl::flat_hash_map<ServerId, double>;

// Counts the grants as the capacity divides them, because a shift of grants lasts only as long as its traffic.
TrafficLimits compute_traffic_limits(const ReplicatedState& state, const DeviceIops& device_iops) {
  const auto& capacities = state.get_plan().capacity_bytes();
  const auto total_bytes = static_cast<double>(std::reduce(capacities.begin(), capacities.end()));
  const double pool_iops = state.make_grant(0, 1).iops();
  TrafficLimits limits;
  for (const proto::ShardRecord& shard : state.get_shards()) {
    for (const proto::GrantRecord* replica : list_final_replicas(shard)) {
      const auto [limit, is_new] = limits.try_emplace(get_server_id(replica->server()));
      if (is_new && device_iops.contains(limit->first))
        limit->second = kUngrantedDeviceFraction * device_iops.at(limit->first) / pool_iops;
      limit->second += static_cast<double>(capacities[static_cast<int>(shard.shard_index())]) / total_bytes;
    }
  }
  return limits;
}

// Returns the shards with free bytes: first those that `volume` has, then those with the most.
std::vector<uint32_t> rank_shards(const proto::VolumeLayout& volume, const std::vector<uint64_t>& free_bytes) {
  std::vector<bool> is_used(free_bytes.size());
  for (const uint32_t index : replication::list_volume_shards(volume)) is_used[index] = true;
  std::vector<uint32_t> indices;
  for (uint32_t index = 0; index < free_bytes.size(); ++index) {
    if (free_bytes[index] > 0) indices.push_back(index);
  }
  std::ranges::sort(indices, std::greater(), [&](uint32_t index) {
    return std::tuple<bool, uint64_t, uint32_t>(is_used[index], free_bytes[index], ~index);
  });
  return indices;
}

// Subtracts `fraction` from the limit of each replica of `shard`, unless one would become negative.
bool try_reserve_traffic(TrafficLimits& limits, const proto::ShardRecord& shard, double fraction) {
  const RecordList replicas = list_final_replicas(shard);
  const auto get_limit = [&](const proto::GrantRecord* replica) -> double& {
    return limits.at(get_server_id(replica->server()));
  };
  if (std::ranges::any_of(replicas, [&](auto* replica) { return get_limit(replica) < fraction - kFractionTolerance; }))
    return false;
  for (const proto::GrantRecord* replica : replicas) get_limit(replica) -= fraction;
  return true;
}

// Returns the fraction of the pool's requests that `volume` can take, if they are uniform over it.
double compute_carried_fraction(const ReplicatedState& state, const TrafficLimits& limits,
                                const proto::VolumeLayout& volume) {
  absl::flat_hash_map<ServerId, double> row_counts;
  double stripe_count = 0;
  for (const proto::VolumeSegment& segment : volume.segments()) {
    const auto row_count = static_cast<double>(segment.row_count());
    for (const uint32_t index : replication::list_shard_indices(segment)) {
      stripe_count += row_count;
      for (const proto::GrantRecord* replica : list_final_replicas(state.get_shards()[index]))
        row_counts[get_server_id(replica->server())] += row_count;
    }
  }
  if (stripe_count <= kMinWidth) return 1;
  double fraction = 1;
  for (const auto& [server_id, row_count] : row_counts)
    fraction = std::min(fraction, limits.at(server_id) * stripe_count / row_count);
  return fraction;
}

}  // namespace

std::vector<std::string> list_narrow_volumes(const ReplicatedState& state, const DeviceIops& device_iops,
                                             int first_index, int max_count) {
  const TrafficLimits limits = compute_traffic_limits(state, device_iops);
  const uint64_t pool_iops = state.get_target().iops();
  std::vector<std::string> names;
  for (const proto::VolumeLayout& volume :
       state.get_snapshot().volumes() | std::views::drop(first_index) | std::views::take(max_count)) {
    const uint64_t iops = volume.max_iops() > 0 ? std::min(pool_iops, volume.max_iops()) : pool_iops;
    if (compute_carried_fraction(state, limits, volume) * static_cast<double>(pool_iops) <
        kMinCarriedFraction * static_cast<double>(iops))
      names.push_back(volume.name());
  }
  return names;
}

std::vector<uint64_t> select_volume_shards(const ReplicatedState& state, const DeviceIops& device_iops,
                                           const proto::VolumeLayout& volume, uint64_t added_bytes,
                                           std::vector<uint64_t> free_bytes) {
  const std::vector<uint32_t> ranked_indices = rank_shards(volume, free_bytes);
  const uint64_t stripe_bytes = volume.stripe_blocks() * kBlockBytes;
  const size_t full_width = std::min<size_t>(ranked_indices.size(), added_bytes / stripe_bytes);
  if (full_width <= kMinWidth) return free_bytes;
  const TrafficLimits limits = compute_traffic_limits(state, device_iops);
  // A narrower volume would have to skip the shards of the slowest server, and leave only those to the last volumes.
  const double min_limit = std::ranges::min_element(limits, {}, &TrafficLimits::value_type::second)->second;
  for (size_t width = std::max(kMinWidth, static_cast<size_t>(std::ceil(1 / min_limit))); width < full_width;
       width += width / 4) {
    const uint64_t column_bytes = round_up(divide_rounding_up(added_bytes, width), stripe_bytes);
    TrafficLimits remaining_limits = limits;
    std::vector<uint64_t> selected_bytes(free_bytes.size());
    size_t selected_count = 0;
    for (const uint32_t index : ranked_indices) {
      if (free_bytes[index] < 2 * column_bytes ||
          !try_reserve_traffic(remaining_limits, state.get_shards()[index], 1 / static_cast<double>(width)))
        continue;
      selected_bytes[index] = 2 * column_bytes;
      if (++selected_count < width) continue;
      FEDPOOL_COVER("pool.narrow_volume");
      return selected_bytes;
    }
  }
  return free_bytes;
}

}  // namespace fedpool::pool

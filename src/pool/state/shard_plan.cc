#include "pool/state/shard_plan.h"

#include <algorithm>
#include <numeric>

#include "base/units.h"
#include "pool/state/grant_amounts.h"
#include "pool/state/shard_queries.h"
#include "pool/state/volume_allocation.h"

namespace fedpool::pool {
namespace {

// The fraction of the traffic that must exceed its shard's share before grants are shifted.
constexpr double kMinShiftedFraction = 0.15;
// The part of a share that follows the traffic. The rest follows the capacity, so an idle shard keeps a grant.
constexpr double kTrafficWeight = 0.75;

// Raises the smallest nonzero sizes, in multiples of `step`, until the sum reaches `total`.
void raise_smallest_sizes(std::vector<uint64_t>& sizes, uint64_t total, uint64_t step) {
  const auto get_sum_at_level = [&](uint64_t level) {
    uint64_t sum = 0;
    for (const uint64_t size : sizes) sum += size == 0 ? 0 : std::max(size, level);
    return sum;
  };
  uint64_t level = 0;
  for (uint64_t increment = std::bit_floor(total); increment >= step; increment /= 2) {
    if (get_sum_at_level(level + increment) <= total) level += increment;
  }
  uint64_t missing = total - std::min(total, get_sum_at_level(level));
  for (uint64_t& size : sizes) {
    if (size == 0 || size >= level + step) continue;
    size = std::max(size, level);
    const uint64_t added = std::min(missing, level + step - size);
    size += added;
    missing -= added;
  }
}

std::vector<double> get_capacity_fractions(const proto::ShardPlan& plan) {
  const double total = std::reduce(plan.capacity_bytes().begin(), plan.capacity_bytes().end());
  std::vector<double> fractions;
  for (const uint64_t bytes : plan.capacity_bytes()) fractions.push_back(static_cast<double>(bytes) / total);
  return fractions;
}

}  // namespace

std::vector<uint64_t> get_min_shard_bytes(const ReplicatedState& state, std::vector<uint64_t> allocated_bytes) {
  for (const proto::ShardRecord& shard : state.get_shards()) {
    uint64_t& bytes = allocated_bytes[shard.shard_index()];
    if (shard.has_config()) bytes = std::max(bytes, kBlockBytes);
  }
  return allocated_bytes;
}

proto::ShardPlan plan_shards(uint64_t capacity_bytes, uint32_t ideal_shard_count,
                             std::vector<uint64_t> min_shard_bytes) {
  std::vector<uint64_t> sizes = std::move(min_shard_bytes);
  size_t shard_count = sizes.size() - std::ranges::count(sizes, 0);
  // Shards that the volumes fill cannot give capacity to new shards.
  const uint64_t ideal_bytes = std::max(kBlockBytes, capacity_bytes / ideal_shard_count);
  uint64_t spare_bytes = capacity_bytes;
  for (const uint64_t size : sizes) spare_bytes -= size == 0 ? 0 : std::min(spare_bytes, std::max(size, ideal_bytes));
  if (ideal_shard_count > 2 * shard_count) {
    // Rounded up, because the old shards would otherwise take each of many small raises.
    const size_t added_count = divide_rounding_up(spare_bytes / kBlockBytes * kBlockBytes, ideal_bytes);
    const size_t final_count = std::min<size_t>(ideal_shard_count, shard_count + added_count);
    for (size_t index = 0; shard_count < final_count; ++index) {
      if (index == sizes.size()) sizes.push_back(0);
      if (sizes[index] > 0) continue;
      sizes[index] = kBlockBytes;
      ++shard_count;
    }
  }
  raise_smallest_sizes(sizes, round_up(capacity_bytes, kBlockBytes),
                       choose_stripe_bytes(capacity_bytes, capacity_bytes, shard_count));
  proto::ShardPlan plan;
  plan.mutable_capacity_bytes()->Assign(sizes.begin(), sizes.end());
  for (const double fraction : get_capacity_fractions(plan)) plan.add_traffic_fractions(fraction);
  return plan;
}

std::optional<proto::ShardPlan> plan_held_capacity(const ReplicatedState& state) {
  std::vector<uint64_t> sizes(state.get_shards().size());
  std::vector<uint64_t> short_sizes(sizes.size());
  bool retains_capacity = false;
  for (const proto::ShardRecord& shard : state.get_shards()) {
    const uint64_t held_bytes = get_held_bytes(shard);
    const uint64_t planned_bytes = state.get_plan().capacity_bytes(shard.shard_index());
    if (planned_bytes > 0 && !shard.has_config()) return std::nullopt;
    retains_capacity = retains_capacity || held_bytes > planned_bytes;
    (held_bytes < planned_bytes ? short_sizes : sizes)[shard.shard_index()] =
        std::max(held_bytes, state.get_allocated_bytes()[shard.shard_index()]);
  }
  const uint64_t capacity_bytes = round_up(state.get_target().capacity_bytes(), kBlockBytes);
  const uint64_t short_bytes = std::reduce(short_sizes.begin(), short_sizes.end());
  if (!retains_capacity || short_bytes == 0 || std::reduce(sizes.begin(), sizes.end(), short_bytes) > capacity_bytes)
    return std::nullopt;
  raise_smallest_sizes(sizes, capacity_bytes - short_bytes,
                       choose_stripe_bytes(capacity_bytes, capacity_bytes, sizes.size()));
  std::ranges::transform(sizes, short_sizes, sizes.begin(), std::plus());
  return plan_shards(capacity_bytes, 1, std::move(sizes));
}

std::optional<proto::ShardPlan> request_traffic_shift(proto::ShardPlan plan, std::span<const double> shard_units) {
  const double total_units = std::reduce(shard_units.begin(), shard_units.end());
  const std::vector<double> capacity_fractions = get_capacity_fractions(plan);
  double shifted_fraction = 0;
  plan.clear_requested_fractions();
  for (size_t index = 0; index < capacity_fractions.size(); ++index) {
    const double traffic_fraction = index < shard_units.size() ? shard_units[index] / total_units : 0;
    const double fraction = kTrafficWeight * traffic_fraction + (1 - kTrafficWeight) * capacity_fractions[index];
    plan.add_requested_fractions(fraction);
    shifted_fraction += std::max(0.0, fraction - plan.traffic_fractions(index));
  }
  if (shifted_fraction < kMinShiftedFraction) return std::nullopt;
  return plan;
}

proto::ShardPlan complete_traffic_shift(const ReplicatedState& state) {
  proto::ShardPlan plan = state.get_plan();
  const auto get_surplus = [&](int index) { return plan.traffic_fractions(index) - plan.requested_fractions(index); };
  double gained_fraction = 0;
  double surplus_fraction = 0;
  for (int index = 0; index < plan.requested_fractions_size(); ++index) {
    const double surplus = get_surplus(index);
    const GrantAmounts requested = get_amounts(state.make_grant(index, plan.requested_fractions(index)));
    if (surplus > 0) {
      surplus_fraction += surplus;
    } else if (holds_amounts(state.get_shards()[index], requested)) {
      gained_fraction -= surplus;
      plan.set_traffic_fractions(index, plan.requested_fractions(index));
    }
  }
  for (int index = 0; index < plan.requested_fractions_size(); ++index) {
    const double surplus = get_surplus(index);
    if (surplus <= 0) continue;
    plan.set_traffic_fractions(index, plan.traffic_fractions(index) - surplus * gained_fraction / surplus_fraction);
  }
  plan.clear_requested_fractions();
  return plan;
}

}  // namespace fedpool::pool

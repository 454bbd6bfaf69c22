#pragma once

// Divides a pool's target among its shards, as pure functions.

#include <optional>
#include <span>
#include <vector>

#include "pool/state/replicated_state.h"

namespace fedpool::pool {

// Returns, by shard_index, the capacity below which a shard cannot shrink: 0 if the shard has no config yet, otherwise
// its entry of `allocated_bytes`, and at least one block.
std::vector<uint64_t> get_min_shard_bytes(const ReplicatedState& state, std::vector<uint64_t> allocated_bytes);

// Divides `capacity_bytes` as equally as `min_shard_bytes` allows, and the traffic in proportion. Shards never split or
// merge. The existing ones grow up to twice the size that `ideal_shard_count` implies; beyond that, shards are added.
proto::ShardPlan plan_shards(uint64_t capacity_bytes, uint32_t ideal_shard_count,
                             std::vector<uint64_t> min_shard_bytes);

// Returns a plan in which the shards that lack capacity stay at what they hold, and the others provide the rest.
// Returns nullopt unless all shards are placed, and some retain capacity that they may release only after the former
// have grown.
std::optional<proto::ShardPlan> plan_held_capacity(const ReplicatedState& state);

// The first half of a shift of IOPS grants: requests higher shares for the shards that got more than their share of
// `shard_units`. Returns nullopt if the plan is close enough to the traffic.
std::optional<proto::ShardPlan> request_traffic_shift(proto::ShardPlan plan, std::span<const double> shard_units);
// The second half: makes the requested shares that are held part of the target, and lowers the shares of the other
// shards by as much in all. So the grants cover the target throughout.
proto::ShardPlan complete_traffic_shift(const ReplicatedState& state);

}  // namespace fedpool::pool

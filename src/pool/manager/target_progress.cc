#include "pool/manager/target_progress.h"

#include "pool/state/grant_amounts.h"
#include "pool/state/shard_plan.h"
#include "pool/state/shard_queries.h"

namespace fedpool::pool {
namespace {

// The first auctions may precede the releases of the other shards.
constexpr uint32_t kFailedAuctionsUntilReplan = 3;
constexpr Duration kMinReplanInterval = 5s;
constexpr Duration kMaxReplanInterval = 60s;

bool has_failed_auctions(const proto::ShardRecord& shard, const Observations& observations) {
  return !is_moving(shard) && list_replica_intents(shard).empty() &&
         observations.shards[shard.shard_index()].replica_auctions.failure_count >= kFailedAuctionsUntilReplan;
}

bool is_growth_blocked(const ReplicatedState& state, const Observations& observations) {
  return std::ranges::all_of(state.get_shards(), [&](const proto::ShardRecord& shard) {
    return get_held_bytes(shard) >= state.get_plan().capacity_bytes(shard.shard_index()) ||
           has_failed_auctions(shard, observations);
  });
}

// Returns the planned shards with even sizes, if that shrinks one which holds its capacity but finds no IOPS.
std::optional<proto::ShardPlan> plan_even_capacity(const ReplicatedState& state, const Observations& observations) {
  std::vector<uint64_t> min_bytes = state.get_allocated_bytes();
  std::vector<uint32_t> blocked_indices;
  for (const proto::ShardRecord& shard : state.get_shards()) {
    const uint32_t index = shard.shard_index();
    const uint64_t planned_bytes = state.get_plan().capacity_bytes(index);
    if (planned_bytes == 0) continue;
    min_bytes[index] = std::max(min_bytes[index], kBlockBytes);
    if (get_held_bytes(shard) >= planned_bytes && has_failed_auctions(shard, observations) &&
        !holds_amounts(shard, get_amounts(state.make_required_grant(index)))) {
      blocked_indices.push_back(index);
    }
  }
  if (blocked_indices.empty()) return std::nullopt;
  proto::ShardPlan plan = plan_shards(state.get_target().capacity_bytes(), 1, std::move(min_bytes));
  const auto is_smaller = [&](uint32_t index) {
    return plan.capacity_bytes(index) < state.get_plan().capacity_bytes(index);
  };
  if (std::ranges::none_of(blocked_indices, is_smaller)) return std::nullopt;
  return plan;
}

// Returns a plan without the shards that find no place, if the servers of the others have the capacity. Unlike new
// shards, that needs no IOPS beyond those of the previous target.
std::optional<proto::ShardPlan> plan_growth_in_place(const ReplicatedState& state, const Observations& observations) {
  const proto::PoolTarget& previous = state.get_header().previous_target();
  const proto::PoolTarget& target = state.get_target();
  if (target.iops() > previous.iops() || target.write_percent() > previous.write_percent() ||
      target.copies() != previous.copies() || target.request_bytes() != previous.request_bytes()) {
    return std::nullopt;
  }
  const auto is_unplaced = [&](const proto::ShardRecord& shard) {
    return !shard.has_config() && state.get_plan().capacity_bytes(shard.shard_index()) > 0;
  };
  if (std::ranges::none_of(state.get_shards(), is_unplaced) ||
      std::ranges::none_of(state.get_shards(), &proto::ShardRecord::has_config))
    return std::nullopt;
  proto::ShardPlan plan =
      plan_shards(state.get_target().capacity_bytes(), 1, get_min_shard_bytes(state, state.get_allocated_bytes()));
  std::map<ServerId, uint64_t> added_bytes;
  for (const proto::ShardRecord& shard : state.get_shards()) {
    if (!shard.has_config()) continue;
    const uint64_t planned_bytes = plan.capacity_bytes(shard.shard_index());
    for (const proto::GrantRecord* replica : list_final_replicas(shard)) {
      uint64_t& byte_count = added_bytes[get_server_id(replica->server())];
      byte_count += planned_bytes - std::min(planned_bytes, get_amounts(replica->grant()).capacity_bytes);
      const MemberView& member = observations.get_member(*replica);
      if (!member.is_reachable() || member.is_draining || byte_count > member.unsold_bytes) return std::nullopt;
    }
  }
  return plan;
}

}  // namespace

void TargetProgress::record_visit(const ShardVisit& visit) {
  short_shards_.erase(visit.shard_index);
  if (visit.is_short_of_new_target) short_shards_.insert(visit.shard_index);
  provisional_by_shard_.erase(visit.shard_index);
  if (!visit.provisional.empty()) provisional_by_shard_[visit.shard_index] = visit.provisional;
}

std::map<ServerId, proto::Resources> TargetProgress::sum_provisional_amounts() const {
  std::map<ServerId, proto::Resources> sums;
  for (const auto& [shard_index, replicas] : provisional_by_shard_) {
    for (const ProvisionalAmounts& amounts : replicas) {
      proto::Resources& sum = sums[amounts.server_id];
      sum.set_capacity_bytes(sum.capacity_bytes() + amounts.capacity_bytes);
      sum.set_iops(sum.iops() + amounts.iops);
    }
  }
  return sums;
}

std::optional<proto::ShardPlan> TargetProgress::choose_alternative_plan(const ReplicatedState& state,
                                                                        const Observations& observations) {
  const uint64_t change_count = state.get_header().target_change_count();
  if (std::exchange(target_change_count_, change_count) != change_count) {
    next_replan_time_ = TimePoint::min();
    replan_interval_ = {};
  }
  if (observations.now < next_replan_time_ || !is_growth_blocked(state, observations)) return std::nullopt;
  std::optional<proto::ShardPlan> plan = plan_held_capacity(state);
  if (!plan) plan = plan_growth_in_place(state, observations);
  if (!plan) plan = plan_even_capacity(state, observations);
  if (plan) {
    replan_interval_ = std::clamp(2 * replan_interval_, kMinReplanInterval, kMaxReplanInterval);
    next_replan_time_ = observations.now + replan_interval_;
  }
  return plan;
}

}  // namespace fedpool::pool

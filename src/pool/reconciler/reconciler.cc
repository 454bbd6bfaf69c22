#include "pool/reconciler/reconciler.h"

#include <algorithm>
#include <numeric>

#include "pool/reconciler/shard_rules.h"
#include "replication/member_identity.h"

namespace fedpool::pool {
namespace {

// Visiting, committing or applying this many shards takes well below a millisecond each.
constexpr uint64_t kMaxShardsPerCommand = 16;
// A record with the most members, and with the bids and events of a move.
constexpr uint64_t kMaxCommandBytesPerShard = 8 * kKiB;
constexpr int kMinVoluntaryMoveLimit = 16;
constexpr int kShardsPerVoluntaryMove = 8;

ReconcileContext make_context(const ReplicatedState& state, const Observations& observations) {
  ReconcileContext context{state, observations, find_silent_servers(state, observations)};
  const ShardIndex& index = observations.shard_index;
  context.steps.voluntary_move_budget =
      std::max(kMinVoluntaryMoveLimit, state.get_shards().size() / kShardsPerVoluntaryMove) -
      static_cast<int>(index.count_voluntary_moves() + observations.demand_count);
  const proto::ShardPlan& plan = state.get_plan();
  context.placed_bytes = std::reduce(plan.capacity_bytes().begin(), plan.capacity_bytes().end());
  for (const uint32_t shard_index : index.get_unplaced_shards()) {
    context.placed_bytes -= plan.capacity_bytes(shard_index);
    context.unplaced_traffic_fraction += plan.traffic_fractions(shard_index);
  }
  context.placed_bytes = std::min(context.placed_bytes, state.get_target().capacity_bytes());
  if (state.get_header().has_previous_target()) {
    uint64_t& held_bytes = context.held_bytes;
    for (const proto::ShardRecord& shard : state.get_shards()) held_bytes += get_held_bytes(shard);
    context.surplus_bytes = held_bytes - std::min(held_bytes, round_up(context.get_guaranteed_bytes(), kBlockBytes));
  }
  return context;
}

// The committed DELETING phase drops every grant.
Steps release_all_grants(const ReplicatedState& state, const Observations& observations) {
  Steps steps;
  for (const auto& [server_id, member] : observations.members) {
    if (!member.is_reachable() || member.is_busy) continue;
    for (const auto& [grant_id, report] : member.grants) {
      steps.ledger_steps[server_id].releases.emplace_back(report.grant()).set_pool_id(state.get_header().pool_id());
    }
  }
  return steps;
}

// Covers the backoffs. A rule that waits for another time schedules that itself.
void schedule_retries(const ShardEditor& editor) {
  const Observations& observations = editor.get_observations();
  editor.schedule_check(editor.get_progress().replica_auctions.retry_time);
  editor.schedule_check(editor.get_progress().standby_auctions.retry_time);
  for (const proto::GrantRecord& record : editor.get_shard().grants()) {
    if (const Backoff* rejection = observations.find_rejection(record)) editor.schedule_check(rejection->retry_time);
    const MemberView& member = observations.get_member(record);
    editor.schedule_check(member.reclaim_end_time);
    if (!member.is_reachable())
      editor.schedule_check(observations.now + observations.fleet_size.scale_period(kIdlePassInterval));
  }
}

void reconcile_shard(ShardEditor& editor) {
  prune_grant_records(editor);
  if (editor.get_shard().has_config()) {
    admit_members(editor);
    record_disk_states(editor);
    handle_losses(editor);
    finish_move(editor);
    if (!defer_replacement(editor)) {
      update_replicas(editor);
      update_standbys(editor);
    }
    request_comparison(editor);
    update_read_shares(editor);
    update_snapshot_allowance(editor);
  } else {
    place_shard(editor);
  }
  update_ledgers(editor);
  measure_target_progress(editor);
  schedule_retries(editor);
}

}  // namespace

Steps reconcile_shards(const ReplicatedState& state, const Observations& observations,
                       std::span<const uint32_t> shard_indices) {
  if (state.get_phase() == proto::PoolHeader::DELETING) return release_all_grants(state, observations);
  ReconcileContext context = make_context(state, observations);
  for (const uint32_t shard_index : shard_indices) {
    ShardEditor editor(context, state.get_shards()[shard_index], context.steps.visits.emplace_back(shard_index));
    reconcile_shard(editor);
    std::move(editor).add_to_command();
  }
  return std::move(context.steps);
}

int get_max_shards_per_command(const Observations& observations) {
  return static_cast<int>(
      std::clamp<uint64_t>(observations.max_command_bytes / kMaxCommandBytesPerShard, 1, kMaxShardsPerCommand));
}

market::Purpose get_purpose(proto::MoveCause cause) {
  if (is_repair(cause)) return market::Purpose::kRepair;
  if (cause == proto::MOVE_CAUSE_DRAIN || cause == proto::MOVE_CAUSE_SLOW || cause == proto::MOVE_CAUSE_SHARED_RACK ||
      cause == proto::MOVE_CAUSE_REDUCED_REPAIR) {
    return market::Purpose::kDrain;
  }
  if (cause == proto::MOVE_CAUSE_EVICTION || cause == proto::MOVE_CAUSE_METADATA) return market::Purpose::kEviction;
  if (cause == proto::MOVE_CAUSE_RESIZE) return market::Purpose::kResize;
  return cause == proto::MOVE_CAUSE_REBALANCE ? market::Purpose::kRebalance : market::Purpose::kGrowth;
}

}  // namespace fedpool::pool

#include "pool/reconciler/reconciler.h"

#include <algorithm>

#include "pool/reconciler/shard_rules.h"

namespace fedpool::pool {
namespace {

// A shard record takes about 1 KiB. The lower limit suits the smallest metadata map, and the upper one a single commit.
constexpr int kMinShardsPerCommand = 24;
constexpr int kMaxShardsPerCommand = 256;
// A record with the most members, and with the bids and events of a move.
constexpr uint64_t kMaxCommandBytesPerShard = 8 * kKiB;
// Each command costs a pass over all shards, so a change of every shard should take few commands.
constexpr int kCommandsPerPool = 8;
constexpr int kMinVoluntaryMoveLimit = 16;
constexpr int kShardsPerVoluntaryMove = 8;

ReconcileContext make_context(const ReplicatedState& state, const Observations& observations) {
  ReconcileContext context{state, observations, find_silent_servers(state, observations)};
  context.voluntary_move_budget = std::max(kMinVoluntaryMoveLimit, state.get_shards().size() / kShardsPerVoluntaryMove);
  for (const proto::ShardRecord& shard : state.get_shards()) {
    if (shard.has_config()) context.placed_bytes += state.get_plan().capacity_bytes(shard.shard_index());
    if (!shard.has_config()) {
      context.unplaced_traffic_fraction += state.get_plan().traffic_fractions(shard.shard_index());
    } else if ((is_moving(shard) && !is_repair(shard.move_cause())) || !list_replica_intents(shard).empty() ||
               observations.shards[shard.shard_index()].is_bidding) {
      --context.voluntary_move_budget;
    }
  }
  context.placed_bytes = std::min(context.placed_bytes, state.get_target().capacity_bytes());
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

void reconcile_shard(ShardEditor& editor) {
  prune_grant_records(editor);
  if (editor.get_shard().has_config()) {
    admit_members(editor);
    record_disk_states(editor);
    handle_losses(editor);
    finish_move(editor);
    update_replicas(editor);
    update_standbys(editor);
    update_read_shares(editor);
  } else {
    place_shard(editor);
  }
  update_ledgers(editor);
}

}  // namespace

Steps reconcile_pool(const ReplicatedState& state, const Observations& observations) {
  if (state.get_phase() == proto::PoolHeader::DELETING) return release_all_grants(state, observations);
  ReconcileContext context = make_context(state, observations);
  for (const proto::ShardRecord& shard : state.get_shards()) {
    if (context.steps.command.shards_size() >= get_max_shards_per_command(state, observations)) break;
    ShardEditor editor(context, shard);
    reconcile_shard(editor);
    std::move(editor).add_to_command();
  }
  update_provisional_amounts(context);
  std::ranges::sort(context.steps.demands, {}, [](const Demand& demand) { return demand.shard.replicas.size(); });
  return std::move(context.steps);
}

int get_max_shards_per_command(const ReplicatedState& state, const Observations& observations) {
  const int limit =
      std::clamp(state.get_shards().size() / kCommandsPerPool, kMinShardsPerCommand, kMaxShardsPerCommand);
  return static_cast<int>(std::clamp<uint64_t>(observations.max_command_bytes / kMaxCommandBytesPerShard, 1, limit));
}

market::Purpose get_purpose(proto::MoveCause cause) {
  if (is_repair(cause)) return market::Purpose::kRepair;
  if (cause == proto::MOVE_CAUSE_DRAIN || cause == proto::MOVE_CAUSE_SLOW || cause == proto::MOVE_CAUSE_SHARED_RACK ||
      cause == proto::MOVE_CAUSE_REDUCED_REPAIR) {
    return market::Purpose::kDrain;
  }
  if (cause == proto::MOVE_CAUSE_EVICTION) return market::Purpose::kEviction;
  if (cause == proto::MOVE_CAUSE_RESIZE) return market::Purpose::kResize;
  return cause == proto::MOVE_CAUSE_REBALANCE ? market::Purpose::kRebalance : market::Purpose::kGrowth;
}

}  // namespace fedpool::pool

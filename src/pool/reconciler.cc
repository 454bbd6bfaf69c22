#include "pool/reconciler.h"

#include <algorithm>

#include "pool/shard_rules.h"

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
// After a power loss of the whole cluster, the servers do not all start at once.
constexpr Duration kStartupGracePeriod = 20s;
// Servers of one rack that fall silent within this time have failed together. A new manager notices some of them late.
constexpr Duration kRackFailureWindow = 3s;
constexpr Duration kEmptyPoolBiddingDelay = 250ms;
constexpr Duration kBiddingSpreadPerServer = 6ms;
constexpr Duration kMaxBiddingSpread = 1500ms;

// Orders the pools whose grace periods end together. The last ones find room only on slow disks, so those should have
// the least data per granted byte. The spread lets most pools see the awards of the others in their bids.
Duration compute_bidding_delay(const ReplicatedState& state, const Observations& observations) {
  double used_bytes = 0;
  for (const proto::ShardRecord& shard : state.get_shards())
    used_bytes += static_cast<double>(observations.estimate_used_bytes(shard));
  const double used_fraction = std::min(1.0, used_bytes / static_cast<double>(state.get_target().capacity_bytes() + 1));
  const Duration spread = std::min(kMaxBiddingSpread, kBiddingSpreadPerServer * (observations.server_count + 1));
  return from_seconds(to_seconds(kEmptyPoolBiddingDelay) * (1 - used_fraction)) +
         Duration(to_number(state.get_pool_id()) % spread.count());
}

std::map<ServerId, Silence> find_silent_servers(const ReplicatedState& state, const Observations& observations) {
  std::map<ServerId, uint64_t> stored_bytes;
  std::map<std::string_view, Duration> rack_silences;
  const auto get_silence = [&](const MemberView& member) {
    return observations.now - member.peer.silent_since - member.unobserved_time;
  };
  for (const auto& [server_id, member] : observations.members) {
    if (!member.is_silent()) continue;
    stored_bytes[server_id] = 0;
    Duration& rack_silence = rack_silences[member.peer.server.rack()];
    rack_silence = std::max(rack_silence, get_silence(member));
  }
  if (stored_bytes.empty()) return {};
  for (const proto::ShardRecord& shard : state.get_shards()) {
    for (const proto::ShardMember& replica : shard.config().replicas()) {
      const auto entry = stored_bytes.find(get_server_id(replica.server()));
      if (entry != stored_bytes.end()) entry->second += observations.estimate_used_bytes(shard);
    }
  }
  const Duration bidding_delay = compute_bidding_delay(state, observations);
  std::map<ServerId, Silence> silences;
  for (const auto& [server_id, bytes] : stored_bytes) {
    const MemberView& member = observations.members.at(server_id);
    const Duration rack_silence = rack_silences.at(member.peer.server.rack());
    silences[server_id] = {
        .duration = rack_silence < get_silence(member) + kRackFailureWindow ? rack_silence : get_silence(member),
        .grace_period = compute_grace_period(bytes, member.outage_count) + bidding_delay,
        .may_be_starting =
            observations.is_fleet_starting || (member.peer.incarnation == Incarnation{} &&
                                               observations.now < observations.restart_time + kStartupGracePeriod)};
  }
  return silences;
}

PoolContext make_context(const ReplicatedState& state, const Observations& observations) {
  PoolContext context{state, observations, find_silent_servers(state, observations)};
  for (const auto& [server_id, silence] : context.silent_servers) {
    if (silence.duration >= silence.grace_period) continue;
    context.steps.grace_end_time =
        std::min(context.steps.grace_end_time, observations.now + silence.grace_period - silence.duration);
  }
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
  settle_intents(editor);
  if (editor.get_shard().has_config()) {
    admit_members(editor);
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
  PoolContext context = make_context(state, observations);
  for (const proto::ShardRecord& shard : state.get_shards()) {
    if (context.steps.command.shards_size() >= get_max_shards_per_command(state, observations)) break;
    ShardEditor editor(context, shard);
    reconcile_shard(editor);
    std::move(editor).add_to_command();
  }
  settle_target(context);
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
  if (cause == proto::MOVE_CAUSE_DRAIN || cause == proto::MOVE_CAUSE_SLOW ||
      cause == proto::MOVE_CAUSE_REDUCED_REPAIR) {
    return market::Purpose::kDrain;
  }
  if (cause == proto::MOVE_CAUSE_EVICTION) return market::Purpose::kEviction;
  if (cause == proto::MOVE_CAUSE_RESIZE) return market::Purpose::kResize;
  return cause == proto::MOVE_CAUSE_REBALANCE ? market::Purpose::kRebalance : market::Purpose::kGrowth;
}

}  // namespace fedpool::pool

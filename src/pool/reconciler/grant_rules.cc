#include <algorithm>

#include "base/test_hooks.h"
#include "pool/reconciler/salvage_rules.h"
#include "pool/reconciler/shard_rules.h"
#include "pool/snapshots/snapshot_space.h"

namespace fedpool::pool {
namespace {

// A server that returns later asks the manager about its grants, and so still releases them.
constexpr Duration kReleaseTimeout = 10min;

bool is_release_finished(const Observations& observations, const proto::GrantRecord& record) {
  const MemberView& member = observations.get_member(record);
  if (member.is_silent()) return member.is_gone() || observations.now - member.peer.silent_since >= kReleaseTimeout;
  return member.has_report && !member.is_busy && !member.grants.contains(get_grant_id(record));
}

bool is_award_due(const Observations& observations, const proto::GrantRecord& record) {
  const Backoff* rejection = observations.find_rejection(record);
  return rejection == nullptr || observations.now >= rejection->retry_time;
}

LedgerSteps& get_ledger_steps(ShardEditor& editor, const proto::GrantRecord& record) {
  return editor.get_context().steps.ledger_steps[get_server_id(record.server())];
}

bool is_reclaim_requested(const ShardEditor& editor, const proto::GrantRecord& record) {
  return editor.get_observations().now < editor.get_observations().get_member(record).reclaim_end_time;
}

struct AmountGoals {
  GrantAmounts required;   // Less makes the pool degraded.
  GrantAmounts requested;  // Acquired where it fits.
  GrantAmounts limit;      // More is given back.
};

AmountGoals get_amount_goals(const ShardEditor& editor) {
  const ReplicatedState& state = editor.get_state();
  const proto::ShardPlan& plan = state.get_plan();
  const int index = static_cast<int>(editor.get_index());
  const double fraction = plan.traffic_fractions(index);
  const double requested_fraction =
      index < plan.requested_fractions_size() ? std::max(fraction, plan.requested_fractions(index)) : fraction;
  const double carried_fraction = editor.get_context().get_carried_fraction(index);
  const auto get_goal = [&](double traffic_fraction) {
    GrantAmounts amounts = get_amounts(state.make_grant(index, traffic_fraction));
    amounts.snapshot_bytes = editor.get_shard().snapshot_bytes();  // This pass may have changed it.
    return amounts;
  };
  return {get_goal(fraction), get_goal(requested_fraction), get_goal(std::max(requested_fraction, carried_fraction))};
}

// Returns what the replicas must keep so that the pool still meets its previous target, and charges the rest of their
// capacity to the surplus. Another pool could take whatever this one releases.
GrantAmounts reserve_retained_amounts(const ShardEditor& editor) {
  ReconcileContext& context = editor.get_context();
  GrantAmounts amounts = context.get_guaranteed_amounts(editor.get_index());
  if (!editor.get_state().get_header().has_previous_target()) return amounts;
  const uint64_t held_bytes = get_held_bytes(editor.get_shard());
  const bool is_reclaimed = std::ranges::any_of(editor.get_shard().grants(), [&](const proto::GrantRecord& record) {
    return is_reclaim_requested(editor, record);
  });
  const uint64_t goal_bytes = std::min(
      {held_bytes, editor.get_required_amounts().capacity_bytes, is_reclaimed ? amounts.capacity_bytes : UINT64_MAX});
  const uint64_t released_bytes = std::min(held_bytes - goal_bytes, context.surplus_bytes);
  context.surplus_bytes -= released_bytes;
  amounts.capacity_bytes = held_bytes - released_bytes;
  // Volumes may use the retained capacity, so it keeps its share of the IOPS.
  const double fraction = static_cast<double>(amounts.capacity_bytes) /
                          static_cast<double>(std::max(context.held_bytes, context.get_guaranteed_bytes()));
  if (const double planned_fraction = context.get_carried_fraction(editor.get_index()); planned_fraction > 0) {
    const double factor = std::max(1.0, std::min(1.0, fraction) / planned_fraction);
    amounts.iops *= factor;
    amounts.write_iops *= factor;
  }
  if (amounts.capacity_bytes > goal_bytes) {
    const Observations& observations = editor.get_observations();
    editor.schedule_check(observations.now + observations.fleet_size.scale_period(kIdlePassInterval));
  }
  return amounts;
}

// Applies the replica's shares of the reads, and its server's request for the provisional amounts.
AmountGoals adjust_goals(const ShardEditor& editor, const proto::GrantRecord& record, AmountGoals goals,
                         const GrantAmounts& retained) {
  if (record.grant().is_standby()) return goals;
  if (is_reclaim_requested(editor, record)) {
    goals.limit = editor.get_context().get_guaranteed_amounts(editor.get_index());
    goals.requested = goals.required = get_lower_amounts(goals.required, goals.limit);
  }
  goals.limit = get_higher_amounts(goals.limit, retained);
  const int32_t share_count = record.grant().read_share_count();
  const proto::GrantRecord* receiver = find_read_share_receiver(editor);
  const int32_t next_count =
      share_count + (receiver != nullptr && get_grant_id(*receiver) == get_grant_id(record) ? 1 : 0);
  // A limit with more write IOPS has smaller read shares.
  const GrantAmounts requested = add_read_shares(goals.requested, next_count);
  return {add_read_shares(goals.required, share_count), requested,
          get_higher_amounts(requested, add_read_shares(goals.limit, next_count))};
}

// Snapshot space has awards of its own, so that neither it nor a raised target blocks the other. Once both are
// rejected, they alternate.
bool is_snapshot_award_next(const ShardEditor& editor, const proto::GrantRecord& record, GrantAmounts held,
                            const GrantAmounts& requested) {
  if (std::exchange(held.snapshot_bytes, requested.snapshot_bytes) >= requested.snapshot_bytes) return false;
  const Observations& observations = editor.get_observations();
  const Backoff* rejection = observations.find_rejection(record);
  if (rejection == nullptr || !observations.has_refused_allowance(record)) return true;
  return is_award_due(observations, record) && (rejection->failure_count % 2 == 0 || covers_amounts(held, requested));
}

// Shrinks first, because a ledger rejects a resize as a whole if one dimension does not fit.
void resize_grant(ShardEditor& editor, const proto::GrantRecord& record, const GrantAmounts& held, AmountGoals goals) {
  const GrantAmounts retained = get_lower_amounts(held, goals.limit);
  const bool is_due = !covers_amounts(held, goals.requested) && is_award_due(editor.get_observations(), record);
  if (retained != held) {
    get_ledger_steps(editor, record).repair_awards.push_back(replace_amounts(record.grant(), retained));
  } else if (is_snapshot_award_next(editor, record, held, goals.requested)) {
    GrantAmounts raised = held;
    raised.snapshot_bytes = goals.requested.snapshot_bytes;
    get_ledger_steps(editor, record).growth_awards.push_back(replace_amounts(record.grant(), raised));
  } else if (is_due) {
    GrantAmounts repair_amounts = editor.get_own_repair_amounts(record);
    repair_amounts.snapshot_bytes = goals.required.snapshot_bytes = goals.requested.snapshot_bytes =
        held.snapshot_bytes;
    bool is_for_repair = !covers_amounts(held, repair_amounts);
    const GrantAmounts& growth_amounts = covers_amounts(held, goals.required) ? goals.requested : goals.required;
    GrantAmounts raised = get_higher_amounts(held, is_for_repair ? repair_amounts : growth_amounts);
    // The other shards release their IOPS only as this one gains capacity.
    if (editor.get_state().get_header().has_previous_target() &&
        editor.get_observations().find_rejection(record) != nullptr &&
        held.capacity_bytes < growth_amounts.capacity_bytes) {
      is_for_repair = held.capacity_bytes < repair_amounts.capacity_bytes;
      raised = held;
      raised.capacity_bytes = (is_for_repair ? repair_amounts : growth_amounts).capacity_bytes;
    }
    LedgerSteps& steps = get_ledger_steps(editor, record);
    proto::Grant& award = (is_for_repair ? steps.repair_awards : steps.growth_awards)
                              .emplace_back(replace_amounts(record.grant(), raised));
    // The stripes of the committed volumes may exceed the planned capacity.
    if (raised.capacity_bytes <= editor.get_state().get_min_grant_bytes(editor.get_index()))
      award.set_may_borrow_capacity(true);
  }
  if (retained != get_amounts(record.grant())) editor.set_amounts(get_grant_id(record), retained);
}

void award_missing_grant(ShardEditor& editor, const proto::GrantRecord& record) {
  if (!is_award_due(editor.get_observations(), record)) return;
  bool is_growth = false;
  if (record.state() == proto::GrantRecord::INTENDED) {
    is_growth = !record.grant().is_standby() &&
                market::get_priority(get_purpose(record.cause())) == proto::GRANT_PRIORITY_GROWTH;
  } else {
    // The disk is older than the grant. An only replica would come back empty and read as zeros.
    FEDPOOL_COVER("pool.ledger_lacks_grant");
    const RecordList replicas = list_replicas(editor.get_shard());
    if (replicas.size() == 1 && has_record(replicas, get_grant_id(record)) && !editor.get_shard().is_loss_accepted())
      return;
  }
  LedgerSteps& steps = get_ledger_steps(editor, record);
  (is_growth ? steps.growth_awards : steps.repair_awards).push_back(record.grant());
}

}  // namespace

void prune_grant_records(ShardEditor& editor) {
  const Observations& observations = editor.get_observations();
  const proto::ShardRecord& committed = editor.get_shard();
  for (const proto::GrantRecord& record : committed.grants()) {
    if (record.state() == proto::GrantRecord::ACTIVE) continue;
    const MemberView& member = observations.get_member(record);
    const GrantId grant_id = get_grant_id(record);
    if (record.state() == proto::GrantRecord::RELEASING) {
      if (!editor.is_retained(record) && is_release_finished(observations, record)) editor.erase_record(grant_id);
    } else if (member.is_silent()) {
      FEDPOOL_COVER("pool.intent_on_silent_server");
      editor.release_intent(grant_id);
    } else if (member.rejections.contains(grant_id) && is_release_finished(observations, record)) {
      editor.erase_record(grant_id);
      proto::PoolCounters& counters = editor.get_counters();
      counters.set_rejected_award_count(counters.rejected_award_count() + (record.grant().is_standby() ? 0 : 1));
    }
  }
  if (are_salvage_sources_outdated(editor.get_shard(), observations))
    editor.set_config(replication::renew_config(editor.get_config()));
}

void update_snapshot_allowance(ShardEditor& editor) {
  const uint64_t byte_count = choose_allowance(editor.get_state(), editor.get_observations(), editor.get_shard());
  if (byte_count != editor.get_shard().snapshot_bytes()) editor.set_snapshot_bytes(byte_count);
}

void update_ledgers(ShardEditor& editor) {
  const Observations& observations = editor.get_observations();
  const proto::ShardRecord& shard = editor.get_shard();
  if (shard.grants().empty()) return;
  const AmountGoals goals = get_amount_goals(editor);
  const GrantAmounts retained = reserve_retained_amounts(editor);
  const RecordList former_members = list_former_members(shard);
  for (const proto::GrantRecord& record : shard.grants()) {
    const MemberView& member = observations.get_member(record);
    if (!member.is_reachable() || member.is_busy) continue;
    const proto::GrantReport* report = observations.find_report(record);
    if (record.state() == proto::GrantRecord::RELEASING) {
      if (editor.is_retained(record)) continue;
      LedgerSteps& steps = get_ledger_steps(editor, record);
      steps.releases.push_back(record.grant());
      steps.is_abandoned |= record.is_abandoned();
    } else if (report == nullptr) {
      award_missing_grant(editor, record);
    } else if (record.state() == proto::GrantRecord::ACTIVE && !has_record(former_members, get_grant_id(record))) {
      resize_grant(editor, record, get_amounts(report->grant()), adjust_goals(editor, record, goals, retained));
    }
  }
}

void measure_target_progress(const ShardEditor& editor) {
  if (!editor.get_state().get_header().has_previous_target()) return;
  const proto::ShardRecord& shard = editor.get_shard();
  ShardVisit& visit = editor.get_visit();
  const GrantAmounts required = editor.get_required_amounts();
  visit.is_short_of_new_target =
      required.capacity_bytes > 0 &&
      (!holds_amounts(shard, required) || shard.config().copies() < editor.get_state().get_target().copies());
  if (!shard.has_config()) return;
  const GrantAmounts guaranteed = editor.get_context().get_guaranteed_amounts(shard.shard_index());
  for (const proto::GrantRecord* replica : list_final_replicas(shard)) {
    const GrantAmounts held = get_amounts(replica->grant());
    const GrantAmounts retained =
        get_lower_amounts(held, add_read_shares(guaranteed, replica->grant().read_share_count()));
    visit.provisional.push_back(
        {get_server_id(replica->server()), held.capacity_bytes - retained.capacity_bytes, held.iops - retained.iops});
  }
}

}  // namespace fedpool::pool

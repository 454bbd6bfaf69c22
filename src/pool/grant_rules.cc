#include "base/test_hooks.h"
#include "pool/shard_rules.h"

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
  const auto& rejections = observations.get_member(record).rejections;
  const auto rejection = rejections.find(get_grant_id(record));
  return rejection == rejections.end() || observations.now >= rejection->second.retry_time;
}

LedgerSteps& get_ledger_steps(ShardEditor& editor, const proto::GrantRecord& record) {
  return editor.get_context().steps.ledger_steps[get_server_id(record.server())];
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
  // Until the new shards of a grown pool are placed, the others carry their traffic.
  const double carried_fraction = fraction / std::max(fraction, 1 - editor.get_context().unplaced_traffic_fraction);
  return {get_amounts(state.make_grant(index, fraction)), get_amounts(state.make_grant(index, requested_fraction)),
          get_amounts(state.make_grant(index, std::max(requested_fraction, carried_fraction)))};
}

// Shrinks first, because a ledger rejects a resize as a whole if one dimension does not fit.
void resize_grant(ShardEditor& editor, const proto::GrantRecord& record, const GrantAmounts& held,
                  const AmountGoals& goals) {
  const GrantAmounts retained = get_lower_amounts(held, goals.limit);
  if (retained != held) {
    get_ledger_steps(editor, record).repair_awards.push_back(replace_amounts(record.grant(), retained));
  } else if (!covers_amounts(held, goals.requested) && is_award_due(editor.get_observations(), record)) {
    const GrantAmounts repair_amounts = editor.get_repair_amounts(record);
    const bool is_for_repair = !covers_amounts(held, repair_amounts);
    const GrantAmounts& growth_amounts = covers_amounts(held, goals.required) ? goals.requested : goals.required;
    const GrantAmounts raised = get_higher_amounts(held, is_for_repair ? repair_amounts : growth_amounts);
    LedgerSteps& steps = get_ledger_steps(editor, record);
    (is_for_repair ? steps.repair_awards : steps.growth_awards).push_back(replace_amounts(record.grant(), raised));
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
    if (replicas.size() == 1 && has_record(replicas, get_grant_id(record))) return;
  }
  LedgerSteps& steps = get_ledger_steps(editor, record);
  (is_growth ? steps.growth_awards : steps.repair_awards).push_back(record.grant());
}

}  // namespace

void settle_intents(ShardEditor& editor) {
  const Observations& observations = editor.get_observations();
  const proto::ShardRecord& committed = editor.get_shard();
  for (const proto::GrantRecord& record : committed.grants()) {
    if (record.state() == proto::GrantRecord::ACTIVE) continue;
    const MemberView& member = observations.get_member(record);
    const GrantId grant_id = get_grant_id(record);
    if (record.state() == proto::GrantRecord::RELEASING) {
      if (is_release_finished(observations, record)) editor.erase_record(grant_id);
    } else if (member.is_silent()) {
      FEDPOOL_COVER("pool.intent_on_silent_server");
      editor.release_intent(grant_id);
    } else if (member.rejections.contains(grant_id) && is_release_finished(observations, record)) {
      editor.erase_record(grant_id);
      proto::PoolCounters& counters = editor.get_counters();
      counters.set_rejected_award_count(counters.rejected_award_count() + (record.grant().is_standby() ? 0 : 1));
    }
  }
}

void update_ledgers(ShardEditor& editor) {
  const Observations& observations = editor.get_observations();
  const proto::ShardRecord& shard = editor.get_shard();
  if (shard.grants().empty()) return;
  const AmountGoals goals = get_amount_goals(editor);
  for (const proto::GrantRecord& record : shard.grants()) {
    const MemberView& member = observations.get_member(record);
    if (!member.is_reachable() || member.is_busy) continue;
    const proto::GrantReport* report = observations.find_report(record);
    if (record.state() == proto::GrantRecord::RELEASING) {
      LedgerSteps& steps = get_ledger_steps(editor, record);
      steps.releases.push_back(record.grant());
      steps.is_abandoned |= record.is_abandoned();
    } else if (report == nullptr) {
      award_missing_grant(editor, record);
    } else if (record.state() == proto::GrantRecord::ACTIVE) {
      resize_grant(editor, record, get_amounts(report->grant()), goals);
    }
  }
}

}  // namespace fedpool::pool

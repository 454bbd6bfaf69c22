#include <algorithm>

#include "base/test_hooks.h"
#include "pool/reconciler/shard_rules.h"

namespace fedpool::pool {
namespace {

constexpr Duration kSilentStandbySyncInterval = 1min;

// The shard needs the standby's vote or its copies while a replica is behind.
bool can_drop_standby(const ShardEditor& editor, const proto::GrantRecord& standby) {
  const Observations& observations = editor.get_observations();
  const proto::ShardConfig& config = editor.get_config();
  const replication::ShardQuorum quorum(config);
  const replication::MemberSet current_replicas = observations.select_current(quorum) & quorum.get_replicas();
  const bool are_all_current = current_replicas == quorum.get_replicas();
  if (!editor.has_failed(standby)) return are_all_current && !replication::is_sync_pending(config);
  const bool is_voter = config.is_standby_voter() && config.standbys(0).grant_id() == standby.grant().grant_id() &&
                        (quorum.get_replicas().count() % 2 == 0 || quorum.get_next_replicas().count() % 2 == 0);
  return is_voter ? are_all_current : quorum.is_sync_quorum(current_replicas);
}

// Two replicas tolerate no failure without the vote of `standby`, so it stays until its successor votes. Without a
// successor, a silent one stays too.
bool awaits_hand_over(const ShardEditor& editor, const proto::GrantRecord& standby, const RecordList& selected) {
  const proto::ShardConfig& config = editor.get_config();
  return config.replicas_size() == 2 && config.is_standby_voter() &&
         (!selected.empty() || editor.find_failure(standby) == proto::MOVE_CAUSE_SILENT) &&
         config.standbys(0).grant_id() == standby.grant().grant_id();
}

bool needs_standby(const ShardEditor& editor, const RecordList& selected, const RecordList& replicas) {
  if (replicas.size() < 2) return false;
  if (!selected.empty() && !has_rack(replicas, selected.front()->server())) return false;
  const Observations& observations = editor.get_observations();
  const RecordList one_per_rack =
      filter_records(replicas, [&](const auto& replica) { return !is_rack_duplicate(editor.get_shard(), replica); });
  if (observations.rack_count > observations.count_usable(one_per_rack)) return true;
  return std::ranges::any_of(replicas, [&](const proto::GrantRecord* replica) {
    return observations.is_usable(*replica) && !has_rack(selected, replica->server());
  });
}

// Whether `standby` has to leave even though the shard is short of standbys.
bool must_leave(const ShardEditor& editor, const proto::GrantRecord& standby, const RecordList& selected) {
  const MemberView& member = editor.get_observations().get_member(standby);
  // With an even number of copies, a standby has the deciding vote.
  const bool is_evicted =
      editor.find_evacuation(standby) == proto::MOVE_CAUSE_METADATA && editor.get_config().copies() % 2 == 1;
  return member.is_gone() || !standby.grant().is_standby() ||
         list_standbys(editor.get_shard()).size() == kMaxStandbyCount || has_rack(selected, standby.server()) ||
         ((member.is_draining || is_evicted || has_server(list_final_replicas(editor.get_shard()), standby.server())) &&
          editor.get_progress().standby_auctions.failure_count > 0);
}

// Makes the first of `selected` the second of `next`, if it should take over from the first standby of two replicas.
bool order_for_hand_over(const proto::ShardConfig& config, const RecordList& selected, RecordList& next) {
  if (config.replicas_size() != 2 || config.has_lost_majority() || config.standbys().empty() || selected.empty())
    return false;
  const GrantId first_id{config.standbys(0).grant_id()};
  const auto successor = std::ranges::find(next, selected.front());
  if (successor == next.end() || get_grant_id(*next.front()) != first_id || has_record(selected, first_id))
    return false;
  std::iter_swap(next.begin() + 1, successor);
  return true;
}

// A silent standby cannot request the synchronization that gives its writes to the replicas. Gateways may still reach
// it, so the synchronization is repeated until gossip calls it down. Each repetition costs a seal.
void sync_for_silent_standbys(ShardEditor& editor) {
  const Observations& observations = editor.get_observations();
  const proto::ShardRecord& shard = editor.get_shard();
  const uint64_t committed_number = editor.get_state().get_shards()[editor.get_index()].config().number();
  if (shard.config().number() != committed_number || replication::is_sync_pending(shard.config())) return;
  const RecordList silent = filter_records(list_standbys(shard), [&](const proto::GrantRecord& standby) {
    return observations.get_member(standby).is_silent();
  });
  if (silent.empty()) return;
  if (observations.list_unmerged_standbys(shard).empty()) {
    const TimePoint config_time = editor.get_progress().config_time;
    const auto may_have_run = [&](const proto::GrantRecord* standby) {
      return observations.get_member(*standby).gossip_alive_time >= config_time;
    };
    if (std::ranges::none_of(silent, may_have_run)) return;
    const TimePoint repeat_time = config_time + kSilentStandbySyncInterval;
    if (observations.now < repeat_time) return editor.schedule_check(repeat_time);
  }
  if (editor.defer_config(ConfigPacing::kSynchronizations, /*max_absent_count=*/1)) return;
  FEDPOOL_COVER("pool.sync_for_silent_standby");
  editor.set_config(replication::renew_config(shard.config()));
}

}  // namespace

RecordList select_standbys(const RecordList& candidates, const RecordList& replicas) {
  RecordList selected;
  if (replicas.size() < 2) return selected;
  for (const proto::GrantRecord* candidate : candidates) {
    if (!has_rack(replicas, candidate->server())) return {candidate};
    if (!has_server(replicas, candidate->server()) && !has_rack(selected, candidate->server())) {
      selected.push_back(candidate);
    }
  }
  return selected;
}

void update_standbys(ShardEditor& editor) {
  sync_for_silent_standbys(editor);
  const Observations& observations = editor.get_observations();
  const RecordList replicas = list_final_replicas(editor.get_shard());
  const RecordList present = list_standbys(editor.get_shard());
  const RecordList intents = list_standby_intents(editor.get_shard());
  if (!observations.are_usable(intents)) return;
  // An intent may replace the standby in the rack of a replica that has not joined yet.
  if (!intents.empty() && !observations.are_usable(list_replica_intents(editor.get_shard()))) return;

  RecordList candidates = filter_records(present, [&](const proto::GrantRecord& standby) {
    return standby.grant().is_standby() && !editor.has_failed(standby) && !editor.is_evacuating(standby);
  });
  candidates.insert(candidates.end(), intents.begin(), intents.end());
  const RecordList selected = select_standbys(candidates, replicas);
  const bool is_short = needs_standby(editor, selected, replicas);

  // A standby that is silent or slow is better than none. One that has to go waits until an auction has had its turn.
  RecordList next = filter_records(present, [&](const proto::GrantRecord& standby) {
    return has_record(selected, get_grant_id(standby)) || (is_short && !must_leave(editor, standby, selected)) ||
           !can_drop_standby(editor, standby) || awaits_hand_over(editor, standby, selected);
  });
  for (const proto::GrantRecord* intent : intents) {
    if (has_record(selected, get_grant_id(*intent)) && next.size() < kMaxStandbyCount) {
      next.push_back(intent);
    } else {
      editor.release_intent(get_grant_id(*intent));
    }
  }
  const bool needs_hand_over = order_for_hand_over(editor.get_config(), selected, next);
  if (next != present) editor.set_config(replication::set_standbys(editor.get_config(), editor.make_members(next)));
  if (needs_hand_over && !editor.get_config().is_standby_leaving()) {
    FEDPOOL_COVER("pool.hand_over_vote");
    editor.set_config(replication::hand_over_vote(editor.get_config()));
  }

  if (is_short && next.size() < kMaxStandbyCount && editor.can_demand() &&
      list_replica_intents(editor.get_shard()).empty() &&
      observations.now >= editor.get_progress().standby_auctions.retry_time) {
    editor.add_demand({}, replicas, selected).shard.standby_count = 1;
  }
}

}  // namespace fedpool::pool

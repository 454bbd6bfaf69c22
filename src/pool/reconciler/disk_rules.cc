#include <fmt/core.h>

#include <algorithm>

#include "base/test_hooks.h"
#include "pool/reconciler/shard_availability.h"
#include "pool/reconciler/shard_rules.h"
#include "replication/member_identity.h"

namespace fedpool::pool {
namespace {

using proto::ShardMember;
using replication::MemberSet;
using replication::ShardQuorum;

// Returns the state that the observations show, or `recorded` if they show nothing more.
ShardMember::DiskState observe_disk(const Observations& observations, const ShardMember& member,
                                    ShardMember::DiskState recorded) {
  const MemberView& view = observations.members.at(get_server_id(member.server()));
  // Only a confirmed recovery plan records REMOVED.
  if (recorded == ShardMember::REMOVED || (view.peer.is_removed && FEDPOOL_PLANTED_BUG("pool.removal_changes_quorum")))
    return ShardMember::REMOVED;
  if (!view.is_reachable() || view.is_busy) return recorded;
  const proto::GrantReport* report = observations.find_report(member.server(), GrantId{member.grant_id()});
  if (report == nullptr || report->is_superseded()) return ShardMember::OLD;
  if (recorded != ShardMember::UNVERIFIED || view.peer.incarnation != Incarnation{member.incarnation()})
    return recorded;
  if (replication::verifies_member(view.disk_evidence, member)) return ShardMember::INTACT;
  return view.disk_evidence.is_rolled_back() && !report->is_current() ? ShardMember::OLD : recorded;
}

// Makes durable what only the members' reports show: they have caught up since their restart.
void record_caught_up_members(ShardEditor& editor) {
  const ShardQuorum quorum(editor.get_config());
  const MemberSet caught_up =
      editor.get_observations().select_current(quorum) & ~quorum.select_by_disk_state(ShardMember::INTACT);
  for (const size_t index : replication::MemberIndices(caught_up)) {
    const GrantId grant_id{quorum.get_members()[index]->grant_id()};
    editor.set_config(replication::record_disk_state(editor.get_config(), grant_id, ShardMember::INTACT));
  }
}

// Continues with the remaining replicas if a confirmed recovery plan has given up the majority.
void maybe_drop_removed_replicas(ShardEditor& editor) {
  RecordList removed;
  for (const ShardMember& replica : editor.get_config().replicas()) {
    if (replica.disk_state() == ShardMember::REMOVED)
      removed.push_back(&get_record(editor.get_shard(), GrantId{replica.grant_id()}));
  }
  if (removed.empty()) return;
  const ShardQuorum quorum(editor.get_config());
  const MemberSet survivors = quorum.get_replicas() & ~quorum.select_by_disk_state(ShardMember::REMOVED);
  // A standby does not catch up, so its vote counts only if its disk is intact.
  if (survivors.none() || quorum.is_sync_quorum(survivors | quorum.select_by_disk_state(ShardMember::INTACT))) return;
  FEDPOOL_COVER("pool.lost_majority");
  editor.record_event("servers_removed", fmt::format("continues without the removed {}", format_servers(removed)));
  record_caught_up_members(editor);
  editor.set_config(replication::drop_removed_replicas(editor.get_config()));
}

// A member that the config omits may have the only surviving copy of a write.
void restore_dropped_members(ShardEditor& editor) {
  RecordList standbys = list_standbys(editor.get_shard());
  const size_t present_count = standbys.size();
  for (const proto::GrantRecord& record : editor.get_shard().grants()) {
    if (editor.is_retained(record) && editor.get_observations().is_usable(record) &&
        standbys.size() < kMaxStandbyCount) {
      standbys.push_back(&record);
    }
  }
  if (standbys.size() > present_count) {
    editor.set_config(replication::set_standbys(editor.get_config(), editor.make_members(standbys)));
  }
}

// The acceptance ends without effect if the remaining members have every acknowledged write.
void apply_accepted_loss(ShardEditor& editor) {
  const Observations& observations = editor.get_observations();
  // A replica whose disk is older than its grant would count as old again. update_ledgers() awards the grant first.
  const RecordList replicas = list_replicas(editor.get_shard());
  const auto is_reachable = [&](const auto* replica) { return observations.get_member(*replica).is_reachable(); };
  if (observations.count_usable(replicas) == 0 && std::ranges::any_of(replicas, is_reachable)) return;
  if (needs_loss_acceptance(ShardQuorum(editor.get_config()), observations)) {
    std::optional<proto::ShardConfig> config = replication::accept_loss(editor.get_config());
    if (!config) return;  // update_replicas() acquires a replica first.
    FEDPOOL_COVER("pool.loss_accepted");
    editor.record_event("loss_accepted", "continues with the data that remains, as the operator has decided");
    editor.set_config(*std::move(config));
    restore_dropped_members(editor);
  } else if (needs_loss_acceptance(ShardQuorum(predict_config(editor.get_config(), observations)), observations)) {
    return;  // admit_members() has yet to readmit a member.
  }
  editor.clear_accepted_loss();
}

// For a shard whose plan has marked no loss. Only the disks of rebooted members are in doubt, and the recovery stands
// for their confirmation.
void trust_remaining_disks(ShardEditor& editor) {
  const ShardQuorum quorum(editor.get_config());
  if (may_lack_writes(quorum) || !needs_loss_acceptance(quorum, editor.get_observations())) return;
  std::optional<proto::ShardConfig> config = replication::accept_loss(editor.get_config());
  if (!config) return;
  FEDPOOL_COVER("pool.disks_trusted");
  editor.record_event("disks_trusted", "continues with the disks of its rebooted members, as the operator has decided");
  editor.set_config(*std::move(config));
  restore_dropped_members(editor);
}

}  // namespace

std::map<GrantId, ShardMember::DiskState> list_disk_changes(const proto::ShardConfig& config,
                                                            const Observations& observations) {
  std::map<GrantId, ShardMember::DiskState> changes;
  for (const MemberField* members : {&config.replicas(), &config.next_replicas(), &config.standbys()}) {
    for (const ShardMember& member : *members) {
      const ShardMember::DiskState recorded = replication::get_disk_state(config, member);
      const ShardMember::DiskState observed = observe_disk(observations, member, recorded);
      if (observed != recorded) changes[GrantId{member.grant_id()}] = observed;
    }
  }
  return changes;
}

void record_disk_states(ShardEditor& editor) {
  std::map<GrantId, bool> replacements;
  const proto::ShardConfig& config = editor.get_config();
  for (const MemberField* members : {&config.replicas(), &config.next_replicas(), &config.standbys()}) {
    for (const ShardMember& member : *members) {
      const MemberView& view = editor.get_observations().members.at(get_server_id(member.server()));
      const bool is_replaced = view.peer.is_disk_lost || (member.is_replaced() && !view.is_reachable());
      if (is_replaced != member.is_replaced()) replacements[GrantId{member.grant_id()}] = is_replaced;
    }
  }
  for (const auto& [grant_id, state] : list_disk_changes(config, editor.get_observations())) {
    editor.set_config(replication::record_disk_state(editor.get_config(), grant_id, state));
  }
  for (const auto& [grant_id, is_replaced] : replacements) {
    editor.set_config(replication::record_replacement(editor.get_config(), grant_id, is_replaced));
  }
}

void handle_losses(ShardEditor& editor) {
  const bool is_listed = editor.get_config().number() == editor.get_progress().recovery_number;
  maybe_drop_removed_replicas(editor);
  if (editor.get_shard().is_loss_accepted()) {
    apply_accepted_loss(editor);
  } else if (is_listed) {
    trust_remaining_disks(editor);
  }
}

}  // namespace fedpool::pool

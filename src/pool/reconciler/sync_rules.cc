#include <fmt/core.h>

#include <algorithm>

#include "base/quantity.h"
#include "base/server_ref.h"
#include "base/test_hooks.h"
#include "pool/reconciler/shard_rules.h"
#include "replication/member_identity.h"
#include "replication/write_history.h"

namespace fedpool::pool {
namespace {

// A server with this many recent outages is moved off even if it has returned.
constexpr uint32_t kFlappingOutageCount = 2;
// A synchronization and the new epochs add to the queue that has made a member miss writes.
constexpr Duration kLateRenewalInterval = 15s;

const MemberView& get_member_view(const ShardEditor& editor, const proto::ShardMember& member) {
  return editor.get_observations().members.at(get_server_id(member.server()));
}

bool has_writes_of(const MemberView& view, const proto::ShardMember& member) {
  return FEDPOOL_PLANTED_BUG("pool.trust_every_restart") ||
         (replication::continues_member(view.disk_evidence, member) &&
          !FEDPOOL_PLANTED_BUG("pool.ignore_disk_evidence"));
}

bool may_be_clone(const MemberView& view, const proto::ShardMember& member) {
  return view.peer.incarnation != Incarnation{member.incarnation()} &&
         replication::may_be_clone(view.peer.server, view.disk_evidence, member);
}

// Whether `peer` serves under no config that names the original of the suspended `member`. Only one disk is cloned or
// lost at a time, so a peer with a new disk or address has left no process behind.
bool has_excluded_original(const ShardEditor& editor, const proto::ShardMember& peer,
                           const proto::ShardMember& member) {
  const MemberView& view = get_member_view(editor, peer);
  if (!view.is_reachable()) return view.peer.is_fenced || view.peer.is_disk_lost;
  const proto::GrantReport* report = editor.get_observations().find_report(peer.server(), GrantId{peer.grant_id()});
  if (report == nullptr || may_be_clone(view, peer)) return true;
  return replication::is_suspended(member) && report->config_number() >= member.joined_number();
}

// Whether the original of a possible clone may still be in a majority of an earlier config. That majority would share
// no process with one that has the clone, and so miss its writes.
// With `ignores_reachable_peers`, whether it may be so even after those have stored a suspension.
bool may_original_serve(const ShardEditor& editor, const proto::ShardMember& member,
                        bool ignores_reachable_peers = false) {
  if (!may_be_clone(get_member_view(editor, member), member) || FEDPOOL_PLANTED_BUG("pool.admit_clone_at_once")) {
    return false;
  }
  const replication::ShardQuorum quorum(editor.get_config());
  const replication::MemberSet uninformed = quorum.select_members([&](const auto& peer) {
    return !has_excluded_original(editor, peer, member) &&
           !(ignores_reachable_peers && get_member_view(editor, peer).is_reachable());
  });
  return replication::WriteHistory(quorum).may_form_majority(*quorum.find_member(GrantId{member.grant_id()}),
                                                             uninformed);
}

// A member is suspended only if that can admit it. Otherwise it keeps its incarnation, so that `server confirm` needs
// no manager. A suspension is repeated for each new process, whose later confirmation it can then recognize.
bool must_wait_for_peers(const ShardEditor& editor, const proto::ShardMember& member) {
  if (!replication::is_suspended(member)) return may_original_serve(editor, member, /*ignores_reachable_peers=*/true);
  const uint64_t counter = replication::get_confirmation_counter(get_member_view(editor, member).disk_evidence);
  return member.outdated_confirmation_id() == counter && may_original_serve(editor, member);
}

// A config may have been stored without these.
bool lacks_identifiers(const proto::ServerRef& recorded, const proto::ServerRef& reported) {
  return (recorded.host_id() == 0 && reported.host_id() != 0) ||
         (recorded.host_record_id() == 0 && reported.host_record_id() != 0);
}

// Returns the first member whose server has a new incarnation or ServerRef, holds all its grants of the shard, and can
// be suspended or admitted now.
const proto::ShardMember* find_restarted_member(const ShardEditor& editor) {
  const Observations& observations = editor.get_observations();
  const proto::ShardConfig& config = editor.get_config();
  const auto& records = editor.get_shard().grants();
  for (const MemberField* members : {&config.replicas(), &config.next_replicas(), &config.standbys()}) {
    for (const proto::ShardMember& member : *members) {
      const health::PeerState& peer = observations.members.at(get_server_id(member.server())).peer;
      if (to_number(peer.incarnation) == member.incarnation() && is_same_ref(peer.server, member.server()) &&
          !lacks_identifiers(member.server(), peer.server)) {
        continue;
      }
      const bool lacks_grant = std::any_of(records.begin(), records.end(), [&](const proto::GrantRecord& record) {
        return record.state() == proto::GrantRecord::ACTIVE && record.server().server_id() == peer.server.server_id() &&
               !observations.is_usable(record);
      });
      if (!lacks_grant && !must_wait_for_peers(editor, member)) return &member;
    }
  }
  return nullptr;
}

// Each config makes the replicas synchronize again, so in a cold start all members of a shard rejoin in one.
bool is_first_report_pending(const ShardEditor& editor) {
  const Observations& observations = editor.get_observations();
  return observations.now < observations.get_startup_end_time() &&
         std::ranges::any_of(
             editor.get_shard().grants(),
             [&](const auto& record) {
               const MemberView& member = observations.get_member(record);
               return !member.is_silent() && !member.has_report;
             });
}

bool is_renewal_due(const ShardEditor& editor) {
  const Observations& observations = editor.get_observations();
  const proto::ShardConfig& config = editor.get_config();
  const TimePoint config_time = editor.get_progress().config_time;
  bool needs_sync = false;
  Duration interval = kMinRenewalInterval;
  for (const proto::GrantRecord& record : editor.get_shard().grants()) {
    const proto::GrantReport* report = observations.find_report(record);
    if (record.state() != proto::GrantRecord::ACTIVE || report == nullptr) continue;
    const MemberView& member = observations.get_member(record);
    if (!record.grant().is_standby() && member.reconnection_time > config_time) return true;
    if (member.peer.is_late) interval = kLateRenewalInterval;
    needs_sync |= report->needs_sync() && report->config_number() == config.number();
  }
  if (needs_sync) editor.schedule_check(config_time + interval);
  return needs_sync && !replication::is_sync_pending(config) && observations.now >= config_time + interval &&
         observations.are_usable(list_replicas(editor.get_shard()));
}

uint64_t get_synced_number(const ShardEditor& editor, GrantId grant_id) {
  const proto::GrantReport* report = editor.get_observations().find_report(get_record(editor.get_shard(), grant_id));
  return report == nullptr ? 0 : report->synced_number();
}

uint64_t record_copied_bytes(ShardEditor& editor) {
  const uint64_t copied_bytes = editor.get_observations().count_copied_bytes(editor.get_shard());
  editor.get_counters().set_moved_bytes(editor.get_counters().moved_bytes() + copied_bytes);
  return copied_bytes;
}

void complete_sync(ShardEditor& editor) {
  if (replication::has_learners(editor.get_config()))
    return editor.set_config(replication::promote_learners(editor.get_config()));
  if (is_moving(editor.get_shard())) {
    editor.record_event("move_completed", fmt::format("the replicas are on {}; copied {}",
                                                      format_servers(list_final_replicas(editor.get_shard())),
                                                      format_size(record_copied_bytes(editor))));
    editor.get_counters().set_completed_move_count(editor.get_counters().completed_move_count() + 1);
  }
  editor.set_config(replication::complete_sync(editor.get_config()));
}

// Whether all replicas have restarted since the committed config, and every member can report its digests.
bool should_compare_members(const ShardEditor& editor) {
  const proto::ShardConfig& config = editor.get_config();
  const proto::ShardConfig& committed = editor.get_state().get_shards()[editor.get_index()].config();
  // A restart with evidence of the disk keeps joined_number. The member may then have served since its start, and the
  // digests of 0.5.0 also cover the seals that it has not stored.
  const auto has_restarted = [&](const proto::ShardMember& replica, const proto::ShardMember& previous) {
    return replica.joined_number() > committed.number() ||
           (editor.get_observations().is_version_gate_open && replica.incarnation() != previous.incarnation());
  };
  if (!std::ranges::equal(config.replicas(), committed.replicas(), has_restarted)) return false;
  if (config.replicas_size() == 1 || is_moving(editor.get_shard())) return false;
  const replication::ShardQuorum quorum(config);
  return editor.get_observations().select_usable(quorum) == quorum.get_all() &&
         replication::WriteHistory(quorum).is_recovery_quorum(quorum.get_all(), {});
}

enum class Comparison : uint8_t { kPending, kEqual, kFailed };

// If the compared replicas are equal and the compared standbys are empty, their synchronization would change nothing.
Comparison compare_digests(const ShardEditor& editor, const replication::ShardQuorum& quorum) {
  const Observations& observations = editor.get_observations();
  const bool is_restart = replication::is_comparing(quorum.get_config());
  const proto::GrantReport* first_report = nullptr;  // Of a replica, because those come first.
  Comparison result = Comparison::kEqual;
  for (const size_t index : replication::MemberIndices(replication::select_compared_members(quorum))) {
    const proto::GrantRecord& record = get_record(editor.get_shard(), GrantId{quorum.get_members()[index]->grant_id()});
    if (observations.get_member(record).is_silent()) return Comparison::kFailed;
    const proto::GrantReport* report = observations.find_report(record);
    // Except after a restart, a replica without digests makes all replicas synchronize under this config.
    if (report == nullptr || report->config_number() != quorum.get_config().number() ||
        (report->seal_digest() == 0 && !is_restart)) {
      return Comparison::kPending;
    }
    if (first_report == nullptr) first_report = report;
    const bool is_equal = report->seal_digest() != 0 && report->seal_digest() == first_report->seal_digest() &&
                          report->block_digest() == (quorum.get_standbys()[index] ? 0 : first_report->block_digest());
    if (!is_equal && !FEDPOOL_PLANTED_BUG("pool.ignore_digests")) result = Comparison::kFailed;
  }
  return result;
}

// Returns whether it has changed the config.
bool finish_comparison(ShardEditor& editor) {
  if (!replication::is_comparing(editor.get_config()) && !replication::is_comparing_replicas(editor.get_config()))
    return false;
  const replication::ShardQuorum quorum(editor.get_config());
  const Comparison result = compare_digests(editor, quorum);
  if (result == Comparison::kFailed) {
    FEDPOOL_COVER("pool.digests_differ");
    editor.set_config(replication::renew_config(editor.get_config()));
    return true;
  }
  const replication::MemberSet compared = replication::select_compared_members(quorum);
  const auto lookup = [&](GrantId grant_id) {
    return compared[*quorum.find_member(grant_id)] ? quorum.get_config().number() : get_synced_number(editor, grant_id);
  };
  if (result == Comparison::kPending ||
      (!replication::is_comparing(quorum.get_config()) && !replication::can_complete_sync(quorum.get_config(), lookup)))
    return false;
  FEDPOOL_COVER("pool.digests_equal");
  complete_sync(editor);
  return true;
}

// A returned replica and its replacement synchronize at the same time. The first to finish had less to copy, and stays.
bool has_leaving_replica_caught_up(const ShardEditor& editor) {
  const proto::ShardConfig& config = editor.get_config();
  if (editor.get_shard().move_cause() != proto::MOVE_CAUSE_SILENT) return false;
  if (config.replicas_size() != config.next_replicas_size()) return false;
  const auto should_leave = [&](const proto::GrantRecord* replica) {
    return editor.is_evacuating(*replica) ||
           editor.get_observations().get_member(*replica).outage_count >= kFlappingOutageCount;
  };
  const auto is_synced = [&](const proto::GrantRecord* replica) {
    return get_synced_number(editor, get_grant_id(*replica)) == config.number();
  };
  return std::ranges::none_of(list_leaving_replicas(editor.get_shard()), should_leave) &&
         std::ranges::all_of(list_replicas(editor.get_shard()), is_synced);
}

// After the promotion, reads also need a majority of the next replicas.
bool does_move_block_reads(const ShardEditor& editor) {
  const Observations& observations = editor.get_observations();
  const auto is_silent = [&](const proto::GrantRecord* replica) {
    return observations.get_member(*replica).is_silent();
  };
  if (std::ranges::none_of(list_new_replicas(editor.get_shard()), is_silent)) return false;
  const replication::ShardQuorum quorum(editor.get_config());
  const replication::MemberSet current = observations.select_current(quorum);
  return quorum.is_sync_quorum(current) && !quorum.is_read_quorum(observations.select_usable(quorum), current);
}

// Returns an empty string if the move should go on.
std::string_view find_cancel_reason(const ShardEditor& editor) {
  if (has_leaving_replica_caught_up(editor)) return "the previous replica has returned and caught up";
  if (does_move_block_reads(editor)) return "reads would wait for the unreachable destination";
  const Observations& observations = editor.get_observations();
  const proto::ShardRecord& shard = editor.get_shard();
  const auto has_failed = [&](const proto::GrantRecord* replica) { return editor.has_failed(*replica); };
  const RecordList new_replicas = list_new_replicas(shard);
  if (new_replicas.empty()) {
    const bool has_better_choice = std::ranges::any_of(list_final_replicas(shard), has_failed) &&
                                   observations.count_usable(list_leaving_replicas(shard)) > 0;
    return has_better_choice ? "a retained replica has failed" : "";
  }
  // Otherwise the failed replica is replaced within the move, and the other new replicas keep their data.
  const bool should_cancel =
      std::ranges::all_of(new_replicas, has_failed) ||
      (std::ranges::any_of(new_replicas, has_failed) && observations.are_usable(list_replicas(shard)));
  return should_cancel ? "the destination has failed" : "";
}

}  // namespace

proto::ShardConfig readmit_server(proto::ShardConfig config, const MemberView& view) {
  return replication::rejoin_server(std::move(config), view.peer.server, view.peer.incarnation,
                                    std::bind_front(has_writes_of, std::cref(view)), view.disk_evidence);
}

void admit_members(ShardEditor& editor) {
  const uint64_t committed_number = editor.get_config().number();
  if (is_first_report_pending(editor)) return;
  while (const proto::ShardMember* member = find_restarted_member(editor)) {
    const MemberView& view = get_member_view(editor, *member);
    if (may_original_serve(editor, *member)) {
      FEDPOOL_COVER("pool.suspend_possible_clone");
      editor.set_config(replication::suspend_server(editor.get_config(), member->server(), view.disk_evidence));
      continue;
    }
    if (editor.defer_config(ConfigPacing::kSynchronizations, /*max_absent_count=*/1)) return;
    FEDPOOL_COVER("pool.rejoin");
    editor.set_config(readmit_server(editor.get_config(), view));
  }
  if (should_compare_members(editor)) {
    editor.set_config(replication::request_comparison(editor.get_config()));
  } else if (editor.get_config().number() == committed_number && is_renewal_due(editor) &&
             !editor.defer_config(ConfigPacing::kSynchronizations, /*max_absent_count=*/0)) {
    editor.set_config(replication::renew_config(editor.get_config()));
  }
}

void finish_move(ShardEditor& editor) {
  const auto lookup = [&](GrantId grant_id) {
    return FEDPOOL_PLANTED_BUG("pool.complete_before_sync") ? editor.get_config().number()
                                                            : get_synced_number(editor, grant_id);
  };
  if (replication::can_complete_sync(editor.get_config(), lookup)) return complete_sync(editor);
  if (finish_comparison(editor)) return;
  if (!is_moving(editor.get_shard())) return;
  const std::string_view reason = find_cancel_reason(editor);
  if (reason.empty()) return;
  FEDPOOL_COVER("pool.cancel_move");
  editor.record_event("move_cancelled", fmt::format("the move is cancelled after {} because {}",
                                                    format_size(record_copied_bytes(editor)), reason));
  proto::PoolCounters& counters = editor.get_counters();
  counters.set_cancelled_move_count(counters.cancelled_move_count() + 1);
  counters.set_unused_grant_count(counters.unused_grant_count() + list_new_replicas(editor.get_shard()).size());
  editor.set_config(replication::cancel_move(editor.get_config()));
}

void request_comparison(ShardEditor& editor) {
  const Observations& observations = editor.get_observations();
  const proto::ShardConfig& config = editor.get_config();
  const proto::ShardConfig& committed = editor.get_state().get_shards()[editor.get_index()].config();
  if (config.number() == committed.number() || !replication::is_sync_pending(config)) return;
  // A difference costs a further config. It is likely after an unfinished synchronization, and in a mere renewal.
  const bool is_promotion =
      replication::has_learners(committed) && is_moving(editor.get_shard()) && !replication::has_learners(config);
  if (replication::is_sync_pending(committed) && !is_promotion) return;
  if (!is_moving(editor.get_shard()) && config.standbys_size() == committed.standbys_size() &&
      observations.are_usable(list_standbys(editor.get_shard())))
    return;
  if (observations.are_usable(list_final_replicas(editor.get_shard())))
    editor.set_config(replication::request_replica_comparison(config));
}

}  // namespace fedpool::pool

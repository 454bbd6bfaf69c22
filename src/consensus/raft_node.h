#pragma once

#include <map>
#include <optional>
#include <set>
#include <vector>

#include "base/disk_evidence.h"
#include "base/random.h"
#include "base/units.h"
#include "consensus/abandoned_ranges.h"
#include "consensus/group_id.h"
#include "consensus/log_summary.h"
#include "consensus/raft_recovery.h"

namespace fedpool::consensus {

struct DurableRaftState {
  proto::RaftHardState hard_state;
  proto::RaftSnapshot snapshot;
  std::vector<proto::RaftEntry> entries;
};

struct OutgoingMessage {
  proto::ServerRef recipient;
  proto::RaftMessage message;
};

// The caller handles outputs in order. For each, it must:
//   1. store `hard_state` and `log_changes` atomically and durably;
//   2. only then send `messages`, which may be lost, duplicated or reordered;
//   3. only then apply the log up to `commit_index`.
struct RaftOutput {
  std::optional<proto::RaftHardState> hard_state;  // Present whenever log_changes is.
  std::optional<LogChanges> log_changes;
  std::vector<OutgoingMessage> messages;
  uint64_t commit_index = 0;
};

// One replica's part of Raft, with pre-vote, check-quorum, snapshots, joint consensus, leadership transfer and read
// index. It performs no I/O and reads no clock.
//
// It differs from the paper in two ways. An idle group is nearly silent, because a PeerView stands in for fast
// heartbeats. And stored state is not trusted to be the latest: see session_vector.h and raft_recovery.h.
class RaftNode {
 public:
  // `state` has no log for a new replica. If `evidence` shows that `state` is the latest, the stored session continues.
  // Otherwise a new one starts with a recovery. `detector` and `random` must outlive the node.
  RaftNode(proto::ServerRef local_server, const proto::DiskEvidence& evidence, DurableRaftState state,
           const PeerView& detector, Random& random, TimePoint now);

  // Makes an empty replica the only voter and the leader of a new group.
  void bootstrap_group(std::string state, Bootstrap bootstrap);

  void handle_message(const proto::RaftMessage& message, TimePoint now);
  // Ends the recovery if `evidence` shows that the stored state was the latest.
  void apply_evidence(const proto::DiskEvidence& evidence);
  // Makes a follower check that its leader still has the replica that it was elected with.
  void probe_leader();
  void probe_servers(const std::vector<proto::ServerRef>& servers);
  // Whether the voters cannot prove that their config is the latest, so that an election could fork the group. The
  // caller must then search all servers for a newer log.
  [[nodiscard]] bool needs_search() const { return !leader_ && (has_inconclusive_majority_ || has_lost_majority()); }
  // Increases when a voter may have forgotten a newer log, or is lost, and when a leader appears.
  [[nodiscard]] uint64_t get_search_number() const;
  // A search that started at `search_number` has found no newer log. Permits the election until that number changes.
  void record_complete_search(uint64_t search_number) { completed_search_number_ = search_number; }
  // Call it after any other mutator, when the failure detector changes, and at the time that it returned.
  TimePoint advance_time(TimePoint now);
  RaftOutput take_output();
  // `state` is the result of applying the log up to `index`.
  void compact_log(uint64_t index, std::string state) { log_.compact_prefix(index, std::move(state)); }

  [[nodiscard]] bool is_leader() const { return role_ == Role::kLeader; }
  [[nodiscard]] bool is_recovering() const { return recovery_.has_value(); }
  // Whether the replica recovers only for lack of evidence, and the operator has not confirmed the disk.
  [[nodiscard]] bool awaits_confirmation() const;
  // The voters whose recovery the operator can end by confirming their disks, if that may give the group a quorum.
  [[nodiscard]] std::vector<proto::ServerRef> list_unconfirmed_voters() const;
  [[nodiscard]] bool has_responsive_majority() const;
  // The commit index in the latest append that this replica has received.
  [[nodiscard]] uint64_t get_leader_commit_index() const { return leader_commit_index_; }
  // The group no longer needs this replica. The caller should delete it, and pass get_dismissal_position() and
  // get_abandoned_ranges() in the hard state of any later replica of the group on this server.
  [[nodiscard]] bool is_dismissed() const { return is_dismissed_; }
  [[nodiscard]] const proto::RaftPosition& get_dismissal_position() const { return hard_state_.dismissal_position(); }
  [[nodiscard]] const AbandonedRanges& get_abandoned_ranges() const { return hard_state_.abandoned_ranges(); }
  [[nodiscard]] uint64_t get_term() const { return hard_state_.term(); }
  [[nodiscard]] uint64_t get_commit_index() const { return hard_state_.commit_index(); }
  [[nodiscard]] const std::optional<proto::ServerRef>& get_leader() const { return leader_; }
  [[nodiscard]] const RaftLog& get_log() const { return log_; }
  // See RaftMessage.position.
  [[nodiscard]] LogPosition get_reported_position() const;
  [[nodiscard]] bool may_campaign() const;
  // Returns nullopt if the log may lack entries that this server has acknowledged, or its snapshot is not applied.
  [[nodiscard]] std::optional<LogSummary> summarize_log(uint64_t applied_index) const;

  // The remaining methods require is_leader().

  // Returns the index of `entry`, which must not be a config. See Group::propose_command() for `is_deferrable`.
  uint64_t propose_entry(proto::RaftEntry entry, bool is_deferrable = false);
  // The leadership is confirmed as of this call once get_confirmed_sequence() reaches the result.
  uint64_t request_confirmation();
  [[nodiscard]] uint64_t get_confirmed_sequence() const;
  // Replicates to the new servers among `voters`, and makes `voters` the config once they have caught up and a
  // majority of `voters` has answered since the call. It replaces a request that is still waiting for that; an empty
  // list cancels it. Requires is_config_stable().
  void request_voters(std::vector<proto::ServerRef> voters);
  [[nodiscard]] const std::vector<proto::ServerRef>& get_requested_voters() const { return requested_voters_; }
  // Whether the config is committed and not joint, and an entry of this term is committed.
  [[nodiscard]] bool is_config_stable() const;
  // Whether the server is responsive and stores this group's entries.
  [[nodiscard]] bool is_follower_healthy(ServerId server_id) const;
  // Whether a new server among the requested voters is ready to vote.
  [[nodiscard]] bool is_caught_up(ServerId server_id) const;
  // Steps down in favor of a healthy voter that has the whole log. Returns false if there is none.
  bool transfer_leadership();

 private:
  enum class Role { kFollower, kPreCandidate, kCandidate, kLeader };

  struct Follower {
    proto::ServerRef server;
    uint64_t next_index = 0;
    uint64_t match_index = 0;
    uint64_t commit_index = 0;
    uint64_t acknowledged_sequence = 0;
    uint64_t pending_sequence = 0;  // Of the oldest unanswered append; 0 if there is none.
    bool is_recovering = true;
    TimePoint send_time;  // When the next retry or heartbeat is due.
    TimePoint progress_time;
  };

  // raft_node.cc: sessions, elections and following.
  void start_session(uint64_t previous_number);
  bool merge_abandoned_ranges(const proto::RaftMessage& message);
  void send_abandoned_ranges(const proto::ServerRef& recipient);
  bool merge_sessions(const proto::RaftMessage& message);
  void forget_session(ServerId server_id);
  void maybe_finish_recovery();
  void finish_recovery();
  void dispatch_message(const proto::RaftMessage& message);
  void answer_non_voter(const proto::ServerRef& server);
  void dismiss_replica(LogPosition committed_position);
  void maybe_dismiss_orphan();
  void set_term(uint64_t term);
  void set_leader(const proto::ServerRef& leader);
  void become_follower();
  void schedule_election(Duration min_delay);
  void handle_election_timeout();
  void start_campaign(Role role);
  void handle_vote(const proto::RaftMessage& message);
  void count_vote(ServerId voter_id, bool is_conclusive);
  bool check_election_won();
  void handle_append(const proto::RaftMessage& message);
  void accept_entries(const proto::RaftMessage::Append& append);
  void probe_voters(const proto::RaftConfig& config);
  proto::RaftMessage& send_message(const proto::ServerRef& recipient);
  [[nodiscard]] LogPosition get_commit_position() const;
  [[nodiscard]] bool is_state_latest(const proto::DiskEvidence& evidence) const;
  [[nodiscard]] bool is_log_complete() const;
  [[nodiscard]] bool is_awaiting_reports(const proto::RaftConfig& config) const;
  [[nodiscard]] bool has_lost_majority() const;
  [[nodiscard]] bool has_conclusive_vote(ServerId voter_id) const;
  // Whether the conclusive votes intersect every majority, as half of an even number of voters do.
  [[nodiscard]] bool has_every_commit() const;
  [[nodiscard]] TimePoint get_contact_deadline(ServerId server_id, TimePoint message_time) const;

  // raft_node_leader.cc: replication and voter changes.
  void become_leader();
  void step_down();
  TimePoint advance_leader();
  void append_config(proto::RaftConfig config);
  void advance_commit_index();
  void advance_voter_change();
  void update_followers();
  void reset_follower(const proto::ServerRef& server);
  void send_append(Follower& follower, bool includes_payload);
  void handle_append_reply(Follower& follower, const proto::RaftMessage::AppendReply& reply);
  [[nodiscard]] bool have_requested_voters_answered() const;
  [[nodiscard]] bool is_config_committed() const;
  [[nodiscard]] uint64_t get_quorum_value(uint64_t local_value, uint64_t Follower::* field) const;

  proto::ServerRef local_server_;
  ServerId local_id_;
  Incarnation incarnation_;
  const PeerView& detector_;
  Random& random_;
  TimePoint now_;

  proto::RaftHardState hard_state_;
  bool is_hard_state_changed_ = false;
  RaftLog log_;
  std::vector<OutgoingMessage> messages_;

  std::optional<RaftRecovery> recovery_;
  uint64_t abstention_term_ = 0;   // An earlier session may have voted in the terms up to this one.
  bool has_disk_verdict_ = false;  // The disk is confirmed or known to be old.
  std::set<ServerId> unconfirmed_peer_ids_;
  bool is_dismissed_ = false;
  bool has_inconclusive_majority_ = false;
  uint64_t search_invalidation_count_ = 0;
  std::optional<uint64_t> completed_search_number_;
  std::map<ServerId, LogPosition> peer_dismissal_positions_;

  Role role_ = Role::kFollower;
  std::optional<proto::ServerRef> leader_;
  TimePoint leader_message_time_;
  LogPosition leader_position_;
  uint64_t leader_commit_index_ = 0;
  uint64_t led_term_ = 0;  // The latest term in which this process has been the leader.
  TimePoint election_time_;
  uint32_t election_attempt_count_ = 0;
  std::map<ServerId, bool> granted_votes_;  // Whether each is conclusive.

  std::map<ServerId, Follower> followers_;
  std::vector<proto::ServerRef> requested_voters_;
  uint64_t requested_match_index_ = 0;
  uint64_t urgent_index_ = 0;  // Of the last proposed entry that is not deferrable.
  uint64_t voter_request_sequence_ = 0;
  uint64_t sequence_ = 0;
  uint64_t requested_sequence_ = 0;
};

}  // namespace fedpool::consensus

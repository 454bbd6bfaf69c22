#include "consensus/raft_node.h"

#include <algorithm>
#include <utility>

#include "base/test_hooks.h"
#include "consensus/rebuild_term.h"
#include "consensus/session_vector.h"

namespace fedpool::consensus {
namespace {

using Message = proto::RaftMessage;

// The retry interval grows by this much per attempt, so that an election also completes on slow disks.
constexpr Duration kElectionInterval = 200ms;
constexpr uint32_t kMaxElectionBackoff = 8;
// A responsive server may be unable to report, for example if its metadata store is full.
constexpr uint32_t kMaxReportAttemptCount = 6;
// A message proves that its sender is alive for this long, whatever the failure detector says.
constexpr Duration kMinContactTimeout = 1s;
// Covers a replica that has stopped on a responsive server.
constexpr Duration kMaxContactTimeout = 12s;
// Reached only while the disk is stalled. The oldest message is then dropped.
constexpr size_t kMaxQueuedMessageCount = 256;

}  // namespace

RaftNode::RaftNode(proto::ServerRef local_server, const proto::DiskEvidence& evidence, DurableRaftState state,
                   const PeerView& detector, Random& random, TimePoint now)
    : local_server_(std::move(local_server)),
      local_id_(get_server_id(local_server_)),
      incarnation_(Incarnation{evidence.continued_incarnations(0)}),
      detector_(detector),
      random_(random),
      now_(now),
      hard_state_(std::move(state.hard_state)),
      log_(std::move(state.snapshot), std::move(state.entries)),
      has_disk_verdict_(evidence.is_confirmed() || evidence.is_rolled_back()),
      is_dismissed_(log_.get_config().is_provisional() && is_voter(log_.get_config(), local_id_)) {
  if (log_.get_last_index() == 0) hard_state_.set_is_incomplete(true);
  if (is_state_latest(evidence)) {
    FEDPOOL_COVER("consensus.session_continued");
    finish_recovery();
  } else {
    start_session(get_session(hard_state_.sessions(), local_id_));
  }
  election_time_ = now;
  leader_message_time_ = now;
}

void RaftNode::bootstrap_group(std::string state, Bootstrap bootstrap) {
  proto::RaftSnapshot snapshot;
  snapshot.set_index(bootstrap.first_position);
  snapshot.set_term(bootstrap.first_position);
  *snapshot.mutable_config()->add_voters() = local_server_;
  snapshot.mutable_config()->set_is_provisional(bootstrap.is_provisional);
  snapshot.set_state(std::move(state));
  log_.install_snapshot(std::move(snapshot));
  hard_state_.set_commit_index(bootstrap.first_position);
  set_term(bootstrap.first_position - 1);
  if (bootstrap.first_position > 1)
    add_abandoned_range(*hard_state_.mutable_abandoned_ranges(), {}, bootstrap.first_position);
  finish_recovery();
  start_campaign(Role::kCandidate);
}

void RaftNode::handle_message(const Message& message, TimePoint now) {
  now_ = now;
  const ServerId sender_id = get_server_id(message.sender());
  if (sender_id == local_id_ || is_dismissed_ || !merge_abandoned_ranges(message)) return;
  const bool is_current = merge_sessions(message);
  if (is_current && message.term() > get_term()) {
    set_term(message.term());
    become_follower();
  }
  if (is_current && is_voter(log_.get_config(), sender_id)) {
    peer_dismissal_positions_.erase(sender_id);
    if (message.is_log_empty()) peer_dismissal_positions_[sender_id] = to_position(message.position());
    unconfirmed_peer_ids_.erase(sender_id);
    if (message.awaits_confirmation()) unconfirmed_peer_ids_.insert(sender_id);
  }
  if (is_current && recovery_) {
    if (!recovery_->has_report(sender_id)) abstention_term_ = std::max(abstention_term_, message.term());
    recovery_->add_report(message);
    maybe_finish_recovery();
  }
  if (is_current && message.term() == get_term()) {
    dispatch_message(message);
  } else if (message.body_case() != Message::BODY_NOT_SET) {
    Message& reply = send_message(message.sender());
    // A superseded sender gets no probe: two clones would otherwise supersede each other without a pause.
    const bool is_superseded =
        get_session(message.sessions(), sender_id) < get_session(hard_state_.sessions(), sender_id);
    if (recovery_ && !recovery_->has_report(sender_id) && !is_superseded) reply.mutable_probe();
  }
}

void RaftNode::apply_evidence(const proto::DiskEvidence& evidence) {
  has_disk_verdict_ |= evidence.is_confirmed();
  if (recovery_ && is_state_latest(evidence)) finish_recovery();
}

bool RaftNode::awaits_confirmation() const { return recovery_ && !has_disk_verdict_ && !hard_state_.is_incomplete(); }

bool RaftNode::has_responsive_majority() const {
  return includes_majority(log_.get_config(), [&](ServerId server_id) { return detector_.is_responsive(server_id); });
}

std::vector<proto::ServerRef> RaftNode::list_unconfirmed_voters() const {
  if (!has_responsive_majority()) return {};
  std::vector<proto::ServerRef> voters = list_voters(log_.get_config());
  std::erase_if(voters, [&](const proto::ServerRef& voter) {
    const ServerId server_id = get_server_id(voter);
    return !detector_.is_responsive(server_id) ||
           !(server_id == local_id_ ? awaits_confirmation() : unconfirmed_peer_ids_.contains(server_id));
  });
  return voters;
}

void RaftNode::probe_leader() {
  if (leader_ && !is_leader()) send_message(*leader_).mutable_probe();
}

TimePoint RaftNode::advance_time(TimePoint now) {
  now_ = now;
  if (is_dismissed_) return TimePoint::max();
  maybe_finish_recovery();
  if (role_ == Role::kFollower && leader_) {
    const TimePoint deadline = get_contact_deadline(get_server_id(*leader_), leader_message_time_);
    if (now < deadline) return deadline;
    leader_.reset();
    schedule_election(0s);
  }
  if (!is_leader() && now >= election_time_) handle_election_timeout();
  return is_leader() ? advance_leader() : election_time_;
}

RaftOutput RaftNode::take_output() {
  RaftOutput output{
      .log_changes = log_.take_changes(), .messages = std::exchange(messages_, {}), .commit_index = get_commit_index()};
  if (std::exchange(is_hard_state_changed_, false) || output.log_changes) output.hard_state = hard_state_;
  return output;
}

void RaftNode::start_session(uint64_t previous_number) {
  raise_session(*hard_state_.mutable_sessions(), local_id_, draw_next_session(previous_number, random_));
  is_hard_state_changed_ = true;
  ++search_invalidation_count_;
  recovery_.emplace(local_id_, detector_);
  become_follower();
}

// Returns false if a rebuild has abandoned the log of the sender, or the local one. The two then share no term.
bool RaftNode::merge_abandoned_ranges(const Message& message) {
  if (FEDPOOL_PLANTED_BUG("consensus.forget_abandoned_ranges")) return true;
  // A sender that knows the range has an abandoned dismissal position at most.
  const LogPosition position = to_position(message.position());
  if (!message.is_log_empty() && is_abandoned(get_abandoned_ranges(), position) &&
      !is_abandoned(message.abandoned_ranges(), position)) {
    send_abandoned_ranges(message.sender());
    return false;
  }
  bool is_changed = false;
  for (const proto::AbandonedRange& range : message.abandoned_ranges()) {
    is_changed |= add_abandoned_range(*hard_state_.mutable_abandoned_ranges(), to_position(range.last_retained()),
                                      range.rebuild_term());
  }
  is_hard_state_changed_ |= is_changed;
  if (!is_changed || !is_abandoned(get_abandoned_ranges(), log_.get_last_position())) return true;
  FEDPOOL_COVER("consensus.abandoned_replica_dismissed");
  proto::RaftConfig config = log_.get_config();
  config.mutable_next_voters()->Add(requested_voters_.begin(), requested_voters_.end());
  for (const proto::ServerRef& voter : list_voters(config)) {
    if (get_server_id(voter) != local_id_) send_abandoned_ranges(voter);
  }
  become_follower();
  dismiss_replica(get_commit_position());
  return false;
}

// Without sessions, the message has no other effect.
void RaftNode::send_abandoned_ranges(const proto::ServerRef& recipient) {
  Message& message = send_message(recipient);
  message.clear_sessions();
  message.clear_term();
  message.clear_position();
}

// Returns whether `message` belongs to the latest sessions of both its sender and this replica.
bool RaftNode::merge_sessions(const Message& message) {
  SessionVector& sessions = *hard_state_.mutable_sessions();
  const ServerId sender_id = get_server_id(message.sender());
  const auto is_required = [&](ServerId server_id) {
    return server_id == local_id_ || server_id == sender_id || is_voter(log_.get_config(), server_id) ||
           followers_.contains(server_id);
  };
  for (const proto::RaftSession& session : message.sessions()) {
    const ServerId server_id{session.server_id()};
    if (server_id == local_id_) {
      if (session.number() <= get_session(sessions, local_id_)) continue;
      FEDPOOL_COVER("consensus.session_superseded");
      hard_state_.set_is_incomplete(true);
      start_session(session.number());
    } else if (is_required(server_id) &&
               (server_id == sender_id || !FEDPOOL_PLANTED_BUG("consensus.ignore_relayed_sessions")) &&
               raise_session(sessions, server_id, session.number())) {
      is_hard_state_changed_ = true;
      forget_session(server_id);
    }
  }
  prune_sessions(sessions, is_required);
  return get_session(message.sessions(), local_id_) == get_session(sessions, local_id_) &&
         get_session(message.sessions(), sender_id) == get_session(sessions, sender_id);
}

// Discards what the previous session of `server_id` has promised.
void RaftNode::forget_session(ServerId server_id) {
  granted_votes_.erase(server_id);
  if (is_voter(log_.get_config(), server_id)) ++search_invalidation_count_;
  if (const auto follower = followers_.find(server_id); follower != followers_.end()) {
    reset_follower(follower->second.server);
  }
  if (leader_ && get_server_id(*leader_) == server_id) leader_.reset();
  if (!leader_) {
    const TimePoint scheduled_time = election_time_;
    election_attempt_count_ = 0;
    schedule_election(0s);
    if (scheduled_time >= now_) election_time_ = std::min(election_time_, scheduled_time);
  }
}

bool RaftNode::is_state_latest(const proto::DiskEvidence& evidence) const {
  return !hard_state_.is_incomplete() &&
         continues_incarnation(evidence, Incarnation{hard_state_.recovered_incarnation()});
}

// The fault model needs none of these reports. Each one that arrives guards against one further old disk.
bool RaftNode::is_awaiting_reports(const proto::RaftConfig& config) const {
  return recovery_ && !leader_ && election_attempt_count_ < kMaxReportAttemptCount &&
         !includes_all_voters(
             config,
             [&](ServerId server_id) {
               return server_id == local_id_ || recovery_->has_report(server_id) || !detector_.is_responsive(server_id);
             });
}

bool RaftNode::is_log_complete() const {
  return !recovery_ || (log_.get_last_position() >= get_reported_position() &&
                        recovery_->is_log_complete(log_.get_last_position(), log_.get_config()) &&
                        !is_awaiting_reports(log_.get_config()));
}

// An inconclusive recovery ends with an election.
void RaftNode::maybe_finish_recovery() {
  if (recovery_ && FEDPOOL_PLANTED_BUG("consensus.skip_recovery")) finish_recovery();
  if (!recovery_ || !is_log_complete()) return;
  // The lost voters and an earlier session of this replica may have deposed a leader that has lost its majority.
  const bool has_leader_log = leader_ && !has_lost_majority() && log_.get_last_position() >= leader_position_;
  if (!has_leader_log && !recovery_->is_conclusive(log_.get_last_position(), log_.get_config())) return;
  finish_recovery();
}

void RaftNode::finish_recovery() {
  recovery_.reset();
  hard_state_.clear_is_incomplete();
  hard_state_.set_recovered_incarnation(to_number(incarnation_));
  // Makes the abstention durable.
  if (get_term() <= abstention_term_ && hard_state_.voted_for() == 0) hard_state_.set_voted_for(to_number(local_id_));
  is_hard_state_changed_ = true;
  if (leader_ && !is_leader()) send_message(*leader_);
}

void RaftNode::dispatch_message(const Message& message) {
  const ServerId sender_id = get_server_id(message.sender());
  if (const auto follower = followers_.find(sender_id); follower != followers_.end()) {
    follower->second.is_recovering &= message.is_recovering();
    if (message.has_append_reply()) handle_append_reply(follower->second, message.append_reply());
  } else if ((message.has_probe() || message.has_vote()) && !is_voter(log_.get_config(), sender_id)) {
    answer_non_voter(message.sender());
  }
  // A leader sends neither of these two before it has stepped down.
  if ((message.has_probe() || message.vote().is_pre_vote()) && leader_ && get_server_id(*leader_) == sender_id) {
    become_follower();
  }
  switch (message.body_case()) {
    case Message::kProbe:
      send_message(message.sender());
      break;
    case Message::kVote:
      handle_vote(message);
      break;
    case Message::kVoteGrant:
      if (role_ == (message.vote_grant().is_pre_vote() ? Role::kPreCandidate : Role::kCandidate)) {
        count_vote(sender_id, !message.vote_grant().is_inconclusive());
      }
      break;
    case Message::kAppend:
      handle_append(message);
      break;
    case Message::kTransfer:
      if (!recovery_ && !is_leader()) start_campaign(Role::kCandidate);
      break;
    case Message::kDismiss:
      // A longer log means that the leader has added this server again since it sent the message.
      if (log_.get_last_position() <= to_position(message.position())) dismiss_replica(to_position(message.dismiss()));
      break;
    case Message::kRedirect:
      if (!leader_ && !is_voter(log_.get_config(), get_server_id(message.redirect()))) {
        send_message(message.redirect()).mutable_probe();
      }
      break;
    case Message::kAppendReply:
    case Message::BODY_NOT_SET:
      break;
  }
}

void RaftNode::answer_non_voter(const proto::ServerRef& server) {
  if (is_leader()) {
    if (is_config_stable()) *send_message(server).mutable_dismiss() = to_message(get_commit_position());
  } else if (leader_) {
    *send_message(server).mutable_redirect() = *leader_;
  }
}

void RaftNode::dismiss_replica(LogPosition committed_position) {
  is_dismissed_ = true;
  if (FEDPOOL_PLANTED_BUG("consensus.forget_dismissal")) return;
  *hard_state_.mutable_dismissal_position() =
      to_message(std::max(committed_position, to_position(get_dismissal_position())));
}

// No leader hears from a replica whose voters have mostly left or failed since, or have no log at all.
void RaftNode::maybe_dismiss_orphan() {
  if (now_ < leader_message_time_ + kMaxContactTimeout) return;
  LogPosition committed_position;
  const bool may_have_quorum = includes_majority(log_.get_config(), [&](ServerId server_id) {
    const auto entry = peer_dismissal_positions_.find(server_id);
    const LogPosition position = entry == peer_dismissal_positions_.end() ? LogPosition() : entry->second;
    committed_position = std::max(committed_position, position);
    return position <= log_.get_last_position() && detector_.is_responsive(server_id);
  });
  const bool is_obsolete = committed_position > log_.get_last_position() && !may_have_quorum;
  const bool has_no_candidate = includes_all_voters(log_.get_config(), [&](ServerId server_id) {
    return peer_dismissal_positions_.contains(server_id) || (server_id != local_id_ && detector_.is_lost(server_id));
  });
  // No quorum needs the log of a server that is not a voter, and a leader can add it again.
  if (is_obsolete || has_no_candidate || (!may_campaign() && !may_have_quorum)) dismiss_replica(committed_position);
}

void RaftNode::set_term(uint64_t term) {
  hard_state_.set_term(term);
  hard_state_.clear_voted_for();
  is_hard_state_changed_ = true;
}

void RaftNode::set_leader(const proto::ServerRef& leader) {
  leader_ = leader;
  election_attempt_count_ = 0;
  has_inconclusive_majority_ = false;
  ++search_invalidation_count_;
}

void RaftNode::become_follower() {
  role_ = Role::kFollower;
  leader_.reset();
  followers_.clear();
  requested_voters_.clear();
  schedule_election(kElectionInterval);
}

void RaftNode::schedule_election(Duration min_delay) {
  const uint32_t backoff = std::clamp(election_attempt_count_, 1U, kMaxElectionBackoff);
  election_time_ = now_ + backoff * (min_delay + Duration(random_.draw_below(kElectionInterval.count())));
}

// A voter whose removal is not committed may hold the only log that can win.
bool RaftNode::may_campaign() const {
  return is_voter(log_.get_config(), local_id_) || is_voter(log_.get_config_at(get_commit_index()), local_id_);
}

void RaftNode::handle_election_timeout() {
  maybe_dismiss_orphan();
  if (is_dismissed_) return;
  ++election_attempt_count_;
  if (may_campaign() && is_log_complete() && detector_.is_responsive(local_id_)) {
    if (recovery_) probe_voters(log_.get_config());
    start_campaign(Role::kPreCandidate);
    return;
  }
  become_follower();
  probe_voters(log_.get_config());
}

void RaftNode::start_campaign(Role role) {
  become_follower();
  role_ = role;
  granted_votes_.clear();
  if (role == Role::kCandidate) {
    set_term(get_term() + (has_lost_majority() ? kRebuildTermIncrement : 1));
    hard_state_.set_voted_for(to_number(local_id_));
    // No message may have the new term without the range, or an abandoned replica could adopt that term.
    if (has_lost_majority())
      add_abandoned_range(*hard_state_.mutable_abandoned_ranges(), log_.get_last_position(), get_term());
  }
  for (const proto::ServerRef& voter : list_voters(log_.get_config())) {
    if (get_server_id(voter) == local_id_) continue;
    Message::Vote& vote = *send_message(voter).mutable_vote();
    vote.set_is_pre_vote(role == Role::kPreCandidate);
    *vote.mutable_config() = log_.get_config();
    // A recovering voter contacts these servers, which its own config may lack.
    for (auto* servers : {vote.mutable_config()->mutable_voters(), vote.mutable_config()->mutable_next_voters()}) {
      for (proto::ServerRef& server : *servers) detector_.update_address(server);
    }
  }
  count_vote(local_id_, !recovery_);
}

void RaftNode::handle_vote(const Message& message) {
  const ServerId candidate_id = get_server_id(message.sender());
  const Message::Vote& vote = message.vote();

  const LogPosition position = to_position(message.position());
  if (leader_ || position < get_reported_position()) return;
  if (recovery_ && (!recovery_->is_log_complete(position, vote.config()) || is_awaiting_reports(vote.config()))) {
    // The candidate's config may name voters that the local one lacks.
    probe_voters(vote.config());
    return;
  }
  if (!vote.is_pre_vote()) {
    const uint64_t voted_for = hard_state_.voted_for();
    if (get_term() <= abstention_term_ || (voted_for != 0 && voted_for != to_number(candidate_id))) return;
    hard_state_.set_voted_for(to_number(candidate_id));
    is_hard_state_changed_ = true;
    become_follower();
  }
  Message::VoteGrant& grant = *send_message(message.sender()).mutable_vote_grant();
  grant.set_is_pre_vote(vote.is_pre_vote());
  // A server without a log may have lost a tombstone long ago, so another disk may be old at the same time.
  grant.set_is_inconclusive(recovery_ &&
                            (log_.get_last_index() == 0 || !recovery_->is_conclusive(position, vote.config())));
}

uint64_t RaftNode::get_search_number() const {
  const auto is_lost = [&](const proto::ServerRef& voter) { return detector_.is_lost(get_server_id(voter)); };
  return search_invalidation_count_ + std::ranges::count_if(list_voters(log_.get_config()), is_lost);
}

bool RaftNode::has_conclusive_vote(ServerId voter_id) const {
  return granted_votes_.contains(voter_id) && granted_votes_.at(voter_id);
}

bool RaftNode::has_every_commit() const {
  return intersects_every_majority(log_.get_config(), /*local_id=*/ServerId{},
                                   std::bind_front(&RaftNode::has_conclusive_vote, this));
}

bool RaftNode::check_election_won() {
  const proto::RaftConfig& config = log_.get_config();
  const auto has_voted = [&](ServerId server_id) { return granted_votes_.contains(server_id); };
  if (has_lost_majority()) {
    const auto is_settled = [&](ServerId server_id) { return has_voted(server_id) || detector_.is_lost(server_id); };
    if (!includes_all_voters(config, is_settled)) return false;
    if (has_every_commit()) return true;
  } else {
    if (includes_majority(config, std::bind_front(&RaftNode::has_conclusive_vote, this))) return true;
    if (!includes_majority(config, has_voted)) return false;
    FEDPOOL_COVER("consensus.inconclusive_majority");
    has_inconclusive_majority_ = true;
  }
  return FEDPOOL_PLANTED_BUG("consensus.skip_search") || completed_search_number_ == get_search_number();
}

void RaftNode::count_vote(ServerId voter_id, bool is_conclusive) {
  granted_votes_[voter_id] = is_conclusive;
  if (!check_election_won()) return;
  if (role_ == Role::kPreCandidate) {
    start_campaign(Role::kCandidate);
  } else {
    become_leader();
  }
}

void RaftNode::handle_append(const Message& message) {
  const Message::Append& append = message.append();
  if (role_ != Role::kFollower) become_follower();
  set_leader(message.sender());
  leader_message_time_ = now_;
  leader_position_ = to_position(message.position());
  leader_commit_index_ = append.commit_index();
  peer_dismissal_positions_.clear();

  const uint64_t previous_index = append.previous_index();
  // A rebuild may have retained an uncommitted entry in place of one that this replica has committed.
  if (!get_abandoned_ranges().empty() && log_.get_snapshot().index() <= previous_index &&
      previous_index <= get_commit_index() && log_.get_term(previous_index) != append.previous_term()) {
    return dismiss_replica(get_commit_position());
  }
  bool is_accepted = previous_index <= get_commit_index() || (previous_index <= log_.get_last_index() &&
                                                              log_.get_term(previous_index) == append.previous_term());
  if (!is_accepted && append.snapshot().index() == previous_index) {
    FEDPOOL_COVER("consensus.snapshot_installed");
    log_.install_snapshot(append.snapshot());
    hard_state_.set_commit_index(previous_index);
    is_accepted = true;
  }
  if (is_accepted) accept_entries(append);
  maybe_finish_recovery();
  if (recovery_ && is_accepted) probe_voters(log_.get_config());

  Message::AppendReply& reply = *send_message(message.sender()).mutable_append_reply();
  reply.set_sequence(append.sequence());
  reply.set_is_accepted(is_accepted);
  reply.set_index(is_accepted ? previous_index + append.entries_size() : get_commit_index());
  reply.set_commit_index(get_commit_index());
}

void RaftNode::accept_entries(const Message::Append& append) {
  uint64_t index = append.previous_index();
  for (const proto::RaftEntry& entry : append.entries()) {
    if (++index <= get_commit_index()) continue;
    if (index <= log_.get_last_index()) {
      if (log_.get_term(index) == entry.term()) continue;
      FEDPOOL_COVER("consensus.log_truncated");
      log_.truncate_suffix(index);
    }
    log_.append_entry(entry);
  }
  hard_state_.set_commit_index(std::max(get_commit_index(), std::min(append.commit_index(), index)));
}

void RaftNode::probe_voters(const proto::RaftConfig& config) { probe_servers(list_voters(config)); }

void RaftNode::probe_servers(const std::vector<proto::ServerRef>& servers) {
  for (const proto::ServerRef& server : servers) {
    if (get_server_id(server) != local_id_) send_message(server).mutable_probe();
  }
}

// The result is valid until the next call.
Message& RaftNode::send_message(const proto::ServerRef& recipient) {
  if (messages_.size() == kMaxQueuedMessageCount) messages_.erase(messages_.begin());
  Message& message = messages_.emplace_back(OutgoingMessage{.recipient = recipient}).message;
  *message.mutable_sender() = local_server_;
  message.set_term(get_term());
  *message.mutable_position() = to_message(get_reported_position());
  message.set_is_log_empty(log_.get_last_index() == 0);
  message.set_is_recovering(is_recovering());
  message.set_awaits_confirmation(awaits_confirmation());
  message.set_is_learner(!may_campaign());
  *message.mutable_sessions() = hard_state_.sessions();
  *message.mutable_abandoned_ranges() = get_abandoned_ranges();
  return message;
}

LogPosition RaftNode::get_reported_position() const {
  return std::max(log_.get_last_position(), to_position(get_dismissal_position()));
}

// A leader knows exactly what its term has committed. A later leader commits nothing without an entry of its own term.
std::optional<LogSummary> RaftNode::summarize_log(uint64_t applied_index) const {
  if (hard_state_.is_incomplete() || applied_index < log_.get_snapshot().index() ||
      log_.get_last_position() < get_reported_position()) {
    return std::nullopt;
  }
  LogSummary summary{.position = log_.get_last_position(), .config = log_.get_config()};
  const bool is_commit_index_exact = summary.position.term == led_term_ && get_commit_position().term == led_term_;
  const uint64_t last_index = is_commit_index_exact ? get_commit_index() : log_.get_last_index();
  for (uint64_t index = applied_index + 1; index <= last_index; ++index) {
    if (log_.get_entry(index).has_command()) summary.unapplied_commands.push_back(log_.get_entry(index).command());
  }
  return summary;
}

LogPosition RaftNode::get_commit_position() const { return {log_.get_term(get_commit_index()), get_commit_index()}; }

bool RaftNode::has_lost_majority() const {
  return !includes_majority(log_.get_config(), [&](ServerId server_id) { return !detector_.is_lost(server_id); });
}

TimePoint RaftNode::get_contact_deadline(ServerId server_id, TimePoint message_time) const {
  return message_time + (detector_.is_responsive(server_id) ? kMaxContactTimeout : kMinContactTimeout);
}

}  // namespace fedpool::consensus

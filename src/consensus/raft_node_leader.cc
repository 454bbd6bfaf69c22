#include <algorithm>

#include "base/check.h"
#include "base/test_hooks.h"
#include "consensus/raft_node.h"

namespace fedpool::consensus {
namespace {

constexpr Duration kHeartbeatInterval = 5s;
constexpr Duration kRetryInterval = 500ms;
constexpr Duration kUnresponsiveRetryInterval = 2s;
// Small, so that a follower with little metadata space can compact its log between two appends.
constexpr size_t kMaxAppendBytes = 32 * kKiB;

}  // namespace

uint64_t RaftNode::propose_entry(proto::RaftEntry entry, bool is_deferrable) {
  FEDPOOL_CHECK(is_leader(), "proposal on a server that does not lead term={}", get_term());
  entry.set_term(get_term());
  log_.append_entry(std::move(entry));
  if (!is_deferrable) urgent_index_ = log_.get_last_index();
  return log_.get_last_index();
}

uint64_t RaftNode::request_confirmation() { return requested_sequence_ = ++sequence_; }

uint64_t RaftNode::get_confirmed_sequence() const {
  return get_quorum_value(sequence_, &Follower::acknowledged_sequence);
}

void RaftNode::request_voters(std::vector<proto::ServerRef> voters) {
  FEDPOOL_CHECK(is_leader() && is_config_stable(), "config_index={} is not stable", log_.get_config_index());
  requested_voters_ = std::move(voters);
  requested_match_index_ = get_commit_index();
  voter_request_sequence_ = request_confirmation();
  update_followers();
}

bool RaftNode::is_config_stable() const { return !is_joint(log_.get_config()) && is_config_committed(); }

bool RaftNode::is_config_committed() const {
  return log_.get_config_index() <= get_commit_index() && log_.get_term(get_commit_index()) == get_term();
}

bool RaftNode::is_follower_healthy(ServerId server_id) const {
  const auto follower = followers_.find(server_id);
  if (follower == followers_.end()) return detector_.is_responsive(server_id);
  return now_ < get_contact_deadline(server_id, follower->second.progress_time);
}

bool RaftNode::is_caught_up(ServerId server_id) const {
  const Follower& follower = followers_.at(server_id);
  return !follower.is_recovering && follower.match_index >= requested_match_index_;
}

bool RaftNode::transfer_leadership() {
  for (const proto::ServerRef& voter : list_voters(log_.get_config())) {
    const auto entry = followers_.find(get_server_id(voter));
    if (entry == followers_.end() || !detector_.is_responsive(entry->first)) continue;
    if (entry->second.is_recovering || entry->second.match_index < log_.get_last_index()) continue;
    FEDPOOL_COVER("consensus.leadership_transferred");
    send_message(voter).mutable_transfer();
    step_down();
    return true;
  }
  return false;
}

void RaftNode::become_leader() {
  role_ = Role::kLeader;
  led_term_ = get_term();
  set_leader(local_server_);
  finish_recovery();
  if (has_lost_majority()) {
    FEDPOOL_COVER("consensus.group_rebuilt");
    proto::RaftConfig config;
    config.set_rebuild_count(log_.get_config().rebuild_count() + (has_every_commit() ? 0 : 1));
    for (const proto::ServerRef& voter : list_voters(log_.get_config())) {
      if (!detector_.is_lost(get_server_id(voter))) *config.add_voters() = voter;
    }
    if (!is_voter(config, local_id_)) *config.add_voters() = local_server_;
    append_config(std::move(config));
  } else {
    propose_entry({});
  }
  update_followers();
}

void RaftNode::step_down() {
  become_follower();
  probe_voters(log_.get_config());
}

// Returns when it must run again.
TimePoint RaftNode::advance_leader() {
  advance_commit_index();
  advance_voter_change();
  const auto is_healthy = [&](ServerId server_id) { return is_follower_healthy(server_id); };
  if (is_leader() && !(is_healthy(local_id_) && includes_majority(log_.get_config(), is_healthy))) {
    FEDPOOL_COVER("consensus.leader_lost_quorum");
    step_down();
  }
  if (!is_leader()) return election_time_;

  TimePoint deadline = TimePoint::max();
  for (auto& [server_id, follower] : followers_) {
    const bool is_idle = follower.pending_sequence == 0;
    const bool is_behind = follower.match_index < log_.get_last_index() ||
                           follower.commit_index < std::min(get_commit_index(), urgent_index_) ||
                           follower.acknowledged_sequence < requested_sequence_;
    // A retry has no payload, so that a slow follower does not receive a snapshot many times.
    if (now_ >= follower.send_time || (is_idle && is_behind)) send_append(follower, is_idle);
    deadline = std::min(deadline, follower.send_time);
    if (is_healthy(server_id)) deadline = std::min(deadline, get_contact_deadline(server_id, follower.progress_time));
  }
  return deadline;
}

void RaftNode::append_config(proto::RaftConfig config) {
  proto::RaftEntry entry;
  *entry.mutable_config() = std::move(config);
  propose_entry(std::move(entry));
}

void RaftNode::advance_commit_index() {
  const uint64_t index = get_quorum_value(log_.get_last_index(), &Follower::match_index);
  if (index <= get_commit_index() || log_.get_term(index) != get_term()) return;
  const bool was_config_stable = is_config_stable();
  hard_state_.set_commit_index(index);
  if (!was_config_stable && is_config_stable()) update_followers();
}

// The failure detector is optimistic about a server that it has just begun to watch. A config without a running
// majority could be neither committed nor replaced.
bool RaftNode::have_requested_voters_answered() const {
  const auto has_answered = [&](const proto::ServerRef& server) {
    if (get_server_id(server) == local_id_) return true;
    const Follower& follower = followers_.at(get_server_id(server));
    return !follower.is_recovering && follower.acknowledged_sequence >= voter_request_sequence_;
  };
  return 2 * std::ranges::count_if(requested_voters_, has_answered) > std::ssize(requested_voters_);
}

void RaftNode::advance_voter_change() {
  const auto is_ready = [&](const proto::ServerRef& server) {
    return is_voter(log_.get_config(), get_server_id(server)) || is_caught_up(get_server_id(server));
  };
  // A joint config that the present voters cannot commit would only make the next election need more servers.
  const bool has_quorum = get_confirmed_sequence() >= voter_request_sequence_;
  if (has_quorum && have_requested_voters_answered() && std::ranges::all_of(requested_voters_, is_ready)) {
    proto::RaftConfig config = log_.get_config();
    config.clear_is_provisional();
    config.mutable_next_voters()->Assign(requested_voters_.begin(), requested_voters_.end());
    requested_voters_.clear();
    append_config(std::move(config));
    advance_commit_index();
  }
  if (is_joint(log_.get_config()) && is_config_committed()) {
    proto::RaftConfig config = log_.get_config();
    config.mutable_voters()->Swap(config.mutable_next_voters());
    config.clear_next_voters();
    append_config(std::move(config));
    advance_commit_index();
  }
  if (is_config_stable() && !is_voter(log_.get_config(), local_id_)) {
    if (!transfer_leadership()) step_down();
    dismiss_replica(get_commit_position());
  }
}

// Makes followers_ match the config and the requested voters.
void RaftNode::update_followers() {
  proto::RaftConfig config = log_.get_config();
  config.mutable_next_voters()->Add(requested_voters_.begin(), requested_voters_.end());
  std::erase_if(followers_, [&](const auto& entry) {
    if (is_voter(config, entry.first)) return false;
    *send_message(entry.second.server).mutable_dismiss() = to_message(get_commit_position());
    return true;
  });
  for (const proto::ServerRef& server : list_voters(config)) {
    const ServerId server_id = get_server_id(server);
    if (server_id != local_id_ && !followers_.contains(server_id)) reset_follower(server);
  }
}

void RaftNode::reset_follower(const proto::ServerRef& server) {
  // Starting at the last entry saves a round trip after an election.
  const uint64_t next_index = std::max(log_.get_last_index(), log_.get_snapshot().index() + 1);
  Follower& follower = followers_.try_emplace(get_server_id(server), Follower{.progress_time = now_}).first->second;
  follower = {.server = server, .next_index = next_index, .send_time = now_, .progress_time = follower.progress_time};
}

void RaftNode::send_append(Follower& follower, bool includes_payload) {
  proto::RaftMessage::Append& append = *send_message(follower.server).mutable_append();
  const uint64_t previous_index = std::max(follower.next_index - 1, log_.get_snapshot().index());
  append.set_sequence(++sequence_);
  append.set_previous_index(previous_index);
  append.set_previous_term(log_.get_term(previous_index));
  append.set_commit_index(get_commit_index());
  if (includes_payload) {
    if (follower.next_index <= previous_index) *append.mutable_snapshot() = log_.get_snapshot();
    size_t byte_count = 0;
    for (uint64_t index = previous_index + 1; index <= log_.get_last_index() && byte_count < kMaxAppendBytes; ++index) {
      *append.add_entries() = log_.get_entry(index);
      byte_count += log_.get_entry(index).ByteSizeLong();
    }
    follower.pending_sequence = sequence_;
  }
  const bool is_responsive = detector_.is_responsive(get_server_id(follower.server));
  follower.send_time = now_ + (is_responsive ? kRetryInterval : kUnresponsiveRetryInterval);
}

void RaftNode::handle_append_reply(Follower& follower, const proto::RaftMessage::AppendReply& reply) {
  if (reply.sequence() <= follower.acknowledged_sequence || reply.sequence() > sequence_) return;
  if (reply.index() > log_.get_last_index()) return;
  follower.acknowledged_sequence = reply.sequence();
  // A follower that answers only retries, because it cannot store a payload, is not healthy. Nor is one that has the
  // log and cannot finish its recovery, because it counts toward no commit.
  if (reply.is_accepted() && (!follower.is_recovering || reply.index() > follower.match_index) &&
      (reply.sequence() == follower.pending_sequence || reply.index() == log_.get_last_index())) {
    follower.progress_time = now_;
  }
  follower.commit_index = reply.commit_index();
  if (reply.is_accepted()) follower.match_index = std::max(follower.match_index, reply.index());
  follower.next_index = std::max(follower.match_index, reply.index()) + 1;
  if (reply.sequence() >= follower.pending_sequence) {
    follower.pending_sequence = 0;
    follower.send_time = now_ + kHeartbeatInterval;
  }
}

uint64_t RaftNode::get_quorum_value(uint64_t local_value, uint64_t Follower::* field) const {
  return get_majority_value(log_.get_config(), [&](ServerId server_id) -> uint64_t {
    if (server_id == local_id_) return local_value;
    const Follower& follower = followers_.at(server_id);
    return follower.is_recovering ? 0 : follower.*field;
  });
}

}  // namespace fedpool::consensus

#include "consensus/voter_maintainer.h"

#include <absl/container/flat_hash_set.h>

#include <algorithm>

#include "base/test_hooks.h"

namespace fedpool::consensus {
namespace {

using ServerList = std::vector<proto::ServerRef>;

// Follows the failure detection. A server that restarts within it keeps its vote.
constexpr Duration kReplacementDelay = 2s;
constexpr Duration kCatchUpTimeout = 10s;
// Keeps a server that has failed from becoming a voter again at once, unless it has returned and a voter is missing.
constexpr Duration kExclusionDuration = 30s;
constexpr Duration kReviewInterval = 5s;
constexpr Duration kShortReviewInterval = 500ms;

bool are_lists_equivalent(const ServerList& left, const ServerList& right) {
  return std::is_permutation(left.begin(), left.end(), right.begin(), right.end(),
                             [](const proto::ServerRef& first, const proto::ServerRef& second) {
                               return first.SerializeAsString() == second.SerializeAsString();
                             });
}

int64_t count_rack_servers(const ServerList& servers, const std::string& rack) {
  return std::count_if(servers.begin(), servers.end(), [&](const auto& server) { return server.rack() == rack; });
}

std::map<std::string, size_t> count_voters_by_rack(const ServerList& voters) {
  std::map<std::string, size_t> counts;
  for (const proto::ServerRef& voter : voters) ++counts[voter.rack()];
  return counts;
}

// Drops the last voters of a rack that has half of the votes, if the other racks can then form a majority. Two or five
// racks get five voters, so that one of the two, or any three of the five, are a majority.
void limit_largest_rack(ServerList& voters) {
  while (!voters.empty()) {
    const std::map<std::string, size_t> counts = count_voters_by_rack(voters);
    const auto& [rack, count] = *std::ranges::max_element(counts, {}, [](const auto& entry) { return entry.second; });
    const bool is_sixth_harmful = voters.size() == kVoterCount && (counts.size() == 2 || counts.size() == 5);
    if (!is_sixth_harmful && (counts.size() <= 2 || 2 * count < voters.size())) return;
    voters.erase(std::prev(std::ranges::find(voters.rbegin(), voters.rend(), rack, &proto::ServerRef::rack).base()));
  }
}

}  // namespace

ServerList select_voters(const ServerList& candidates, ServerList voters) {
  for (int64_t rack_limit = 1; rack_limit <= static_cast<int64_t>(kVoterCount); ++rack_limit) {
    for (const proto::ServerRef& candidate : candidates) {
      if (voters.size() == kVoterCount) return voters;
      if (count_rack_servers(voters, candidate.rack()) < rack_limit &&
          !contains_server(voters, get_server_id(candidate))) {
        voters.push_back(candidate);
      }
    }
  }
  return voters;
}

void VoterMaintainer::set_preferred_servers(ServerList servers) {
  preferred_servers_ = std::move(servers);
  is_settled_ = false;
  request_review();
}

TimePoint VoterMaintainer::advance_time(TimePoint now) {
  if (!node_.is_config_stable()) {
    is_settled_ = false;
    return TimePoint::max();
  }
  const bool is_change_finished = !is_settled_ && node_.get_requested_voters().empty();
  const bool is_health_known = includes_all_voters(node_.get_log().get_config(), [&](ServerId server_id) {
    return node_.is_follower_healthy(server_id) != unhealthy_since_.contains(server_id);
  });
  if (now < review_time_ && !is_change_finished && is_health_known) return review_time_;

  review_time_ = now + kReviewInterval;
  ServerList voters = choose_voters(now);
  // A new voter must hear from the present ones, which it finds at the addresses in the config.
  ServerList present_voters = list_voters(node_.get_log().get_config());
  for (proto::ServerRef& voter : present_voters) peers_.update_address(voter);
  if (!are_lists_equivalent(present_voters, list_voters(node_.get_log().get_config())))
    voters = std::move(present_voters);
  is_settled_ = voters.empty() || are_lists_equivalent(voters, list_voters(node_.get_log().get_config()));
  if (voters.size() < kVoterCount || !is_settled_) review_time_ = std::min(review_time_, now + kShortReviewInterval);
  if (is_settled_) voters.clear();
  if (!are_lists_equivalent(voters, node_.get_requested_voters())) {
    node_.request_voters(std::move(voters));
    request_time_ = now;
    return now;
  }
  return review_time_;
}

// Returns an empty list if no set of voters would have a healthy majority.
ServerList VoterMaintainer::choose_voters(TimePoint now) {
  update_exclusions(now);
  ServerList failed_voters;
  ServerList candidates = list_retained_voters(now, failed_voters);
  for (const proto::ServerRef& server : node_.get_requested_voters()) {
    const ServerId server_id = get_server_id(server);
    if (is_voter(node_.get_log().get_config(), server_id)) continue;
    if (is_eligible(server) && (now < request_time_ + kCatchUpTimeout || node_.is_caught_up(server_id))) {
      candidates.push_back(server);
    } else {
      FEDPOOL_COVER("consensus.new_voter_abandoned");
      is_second_voter_urgent_ = true;
      exclude_server(server, now);
    }
  }
  for (const proto::ServerRef& server : preferred_servers_) {
    if (is_eligible(server)) candidates.push_back(peers_.get_current_reference(server));
  }
  absl::flat_hash_set<ServerId> preferred_ids;
  for (const proto::ServerRef& server : preferred_servers_) preferred_ids.insert(get_server_id(server));
  const auto get_rank = [&](const proto::ServerRef& server) {
    const ServerId server_id = get_server_id(server);
    return std::tuple(preferred_ids.contains(server_id), server_id == get_server_id(*node_.get_leader()),
                      is_voter(node_.get_log().get_config(), server_id),
                      contains_server(node_.get_requested_voters(), server_id), server.server_id() * tie_breaker_);
  };
  std::ranges::sort(candidates, std::greater(), get_rank);
  // A drain may stay blocked. Until it has moved the data, its server is the last choice, but keeps its rack's votes.
  const auto is_draining = std::bind_front(&VoterMaintainer::has_undrained_grants, this);
  ServerList draining_servers;
  std::ranges::copy_if(candidates, std::back_inserter(draining_servers), is_draining);
  std::erase_if(candidates, is_draining);
  // A replacement may be in the same silent rack, so a single voter first adds the servers that do answer.
  is_second_voter_urgent_ &= list_voters(node_.get_log().get_config()).size() == 1;
  if (!is_second_voter_urgent_ || candidates.size() < kMinFaultTolerantVoterCount) add_sampled_servers(candidates);
  candidates.insert(candidates.end(), draining_servers.begin(), draining_servers.end());

  // A failed voter stays if there is no replacement, because it may return, unless its server has a new disk.
  std::erase_if(failed_voters, [&](const proto::ServerRef& voter) {
    return std::ranges::count(candidates, voter.name(), &proto::ServerRef::name) > 0;
  });
  ServerList voters = select_voters(candidates);
  // A failed voter also stays if its only replacement would give a rack half of the votes. Five voters could not
  // recover from a power loss without one of three racks.
  if (count_voters_by_rack(voters).size() >= 3) {
    candidates.insert(candidates.end(), failed_voters.begin(), failed_voters.end());
    ServerList balanced_voters = select_voters(candidates);
    const auto has_half = [&](const proto::ServerRef& voter) {
      return 2 * count_rack_servers(voters, voter.rack()) >= std::ssize(voters);
    };
    if (std::ranges::any_of(voters, has_half)) voters = std::move(balanced_voters);
  }
  voters = select_voters(failed_voters, std::move(voters));
  limit_largest_rack(voters);
  // The same holds if a dropped server had taken the position of the second failed voter.
  if (std::ranges::any_of(failed_voters,
                          [&](const auto& voter) { return contains_server(voters, get_server_id(voter)); })) {
    ServerList refilled_voters = select_voters(failed_voters, voters);
    limit_largest_rack(refilled_voters);
    if (refilled_voters.size() == kVoterCount) voters = std::move(refilled_voters);
  }
  retain_draining_voters(voters);
  add_draining_server(voters);
  size_t healthy_count = 0;
  for (proto::ServerRef& voter : voters) {
    voter = peers_.get_current_reference(voter);
    healthy_count += node_.is_follower_healthy(get_server_id(voter)) ? 1 : 0;
  }
  return 2 * healthy_count > voters.size() ? voters : ServerList();
}

ServerList VoterMaintainer::list_retained_voters(TimePoint now, ServerList& failed_voters) {
  ServerList voters;
  std::map<ServerId, TimePoint> previous_times = std::exchange(unhealthy_since_, {});
  for (const proto::ServerRef& voter : node_.get_log().get_config().voters()) {
    const ServerId server_id = get_server_id(voter);
    if (is_leaving(server_id)) {
      exclude_server(voter, now);
      continue;
    }
    TimePoint deadline = TimePoint::max();
    if (!node_.is_follower_healthy(server_id)) {
      unhealthy_since_.insert(previous_times.extract(server_id));
      deadline = unhealthy_since_.try_emplace(server_id, now).first->second + kReplacementDelay;
    }
    if (now < deadline) {
      voters.push_back(voter);
      review_time_ = std::min(review_time_, deadline);
    } else {
      failed_voters.push_back(voter);
      exclude_server(voter, now);
    }
  }
  return voters;
}

// A drain without a replacement must not leave the group's state on a single disk.
void VoterMaintainer::retain_draining_voters(ServerList& voters) const {
  for (const proto::ServerRef& voter : node_.get_log().get_config().voters()) {
    const health::PeerState* state = peers_.find_state(get_server_id(voter));
    if (voters.size() < kMinFaultTolerantVoterCount && state != nullptr &&
        (state->is_draining || evicted_ids_.contains(get_server_id(voter))) && !state->is_gone() &&
        !contains_server(voters, get_server_id(voter))) {
      voters.push_back(voter);
    }
  }
}

// Two voters tolerate no failure, so even a draining server is better than no third.
void VoterMaintainer::add_draining_server(ServerList& voters) const {
  if (voters.size() != 2 || !are_lists_equivalent(voters, list_voters(node_.get_log().get_config()))) return;
  for (const proto::ServerRecord& record : membership_.list_known_servers()) {
    const ServerId server_id = get_server_id(record.server());
    if (record.liveness() == proto::ServerRecord::ALIVE && record.offer().state() == proto::ServerOffer::DRAINING &&
        !contains_server(voters, server_id) && node_.is_follower_healthy(server_id)) {
      return voters.push_back(record.server());
    }
  }
}

// Samples from gossip for as long as that adds a voter or spreads the voters over more racks.
void VoterMaintainer::add_sampled_servers(ServerList& candidates) {
  for (int64_t rack_limit = 1; rack_limit <= static_cast<int64_t>(kVoterCount);) {
    const ServerList voters = select_voters(candidates);
    const auto is_within_limit = [&](const auto& voter) {
      return count_rack_servers(voters, voter.rack()) <= rack_limit;
    };
    if (voters.size() == kVoterCount && std::all_of(voters.begin(), voters.end(), is_within_limit)) return;
    const std::vector<proto::ServerRecord> sample = membership_.sample_candidates({
        .count = 1,
        .is_rack_permitted = [&](const std::string& rack) { return count_rack_servers(voters, rack) < rack_limit; },
        .is_server_permitted =
            [&](const proto::ServerRecord& record) {
              const ServerId server_id = get_server_id(record.server());
              return is_eligible(record.server()) && !contains_server(candidates, server_id);
            },
    });
    if (sample.empty()) {
      ++rack_limit;
    } else {
      // The request will have this rack. Choosing by another one would add and drop the server in turn.
      candidates.push_back(peers_.get_current_reference(sample.front().server()));
    }
  }
}

void VoterMaintainer::exclude_server(const proto::ServerRef& server, TimePoint now) {
  const ServerId server_id = get_server_id(server);
  excluded_until_[server_id] = now + kExclusionDuration;
  if (!is_available(server_id) && !membership_.is_removed(server_id)) silent_servers_[server_id] = server;
}

void VoterMaintainer::update_exclusions(TimePoint now) {
  const ServerList voters = list_voters(node_.get_log().get_config());
  const auto available_count =
      std::ranges::count_if(voters, [&](const auto& voter) { return is_available(get_server_id(voter)); });
  std::erase_if(excluded_until_, [&](const auto& entry) {
    const bool has_returned = silent_servers_.contains(entry.first) && is_available(entry.first);
    return entry.second <= now || voters.size() < kMinFaultTolerantVoterCount ||
           (has_returned && std::cmp_less(available_count, kVoterCount));
  });
  std::erase_if(silent_servers_, [&](const auto& entry) { return !excluded_until_.contains(entry.first); });
}

ServerList VoterMaintainer::list_silent_servers() const {
  ServerList servers;
  for (const auto& [server_id, server] : silent_servers_) servers.push_back(server);
  return servers;
}

// Whether the server is not a voter and may become one.
bool VoterMaintainer::is_eligible(const proto::ServerRef& server) const {
  const ServerId server_id = get_server_id(server);
  // A replica of 0.5.0 would pass the term of a rebuilt group to an abandoned one.
  if (!node_.get_abandoned_ranges().empty() &&
      membership_.get_cluster_record().protocol_version() < rpc::kGatedProtocolVersion) {
    const std::optional<proto::ServerRecord> record = membership_.find_server(server_id);
    if (!record || record->offer().max_protocol_version() < rpc::kGatedProtocolVersion) return false;
  }
  // A new disk replaces the server's former identity. Beside it, the next failure of that server would cost two votes.
  for (const proto::ServerRef& voter : node_.get_log().get_config().voters()) {
    // A healthy voter at another address is another host that was given the same name.
    const bool is_other_host = voter.address() != server.address() && node_.is_follower_healthy(get_server_id(voter));
    if (voter.name() == server.name() && !is_other_host && !excluded_until_.contains(get_server_id(voter)))
      return false;
  }
  return !is_voter(node_.get_log().get_config(), server_id) && !excluded_until_.contains(server_id) &&
         !membership_.is_removed(server_id) && !is_leaving(server_id) && node_.is_follower_healthy(server_id);
}

bool VoterMaintainer::has_undrained_grants(const proto::ServerRef& server) const {
  const health::PeerState* state = peers_.find_state(get_server_id(server));
  return state != nullptr && state->has_undrained_grants;
}

bool VoterMaintainer::is_available(ServerId server_id) const {
  return peers_.is_responsive(server_id) && !is_leaving(server_id);
}

bool VoterMaintainer::is_leaving(ServerId server_id) const {
  // Fault tolerance comes first.
  if (evicted_ids_.contains(server_id) && includes_all_voters(node_.get_log().get_config(), [&](ServerId voter_id) {
        return node_.is_follower_healthy(voter_id);
      }))
    return true;
  const health::PeerState* state = peers_.find_state(server_id);
  return state != nullptr && ((state->is_draining && !state->has_undrained_grants) || state->is_gone());
}

}  // namespace fedpool::consensus

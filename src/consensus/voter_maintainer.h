#pragma once

#include <map>
#include <vector>

#include "consensus/group_peers.h"
#include "consensus/raft_node.h"

namespace fedpool::consensus {

// Two majorities of six share two voters, so four running voters elect a leader even if one of their disks is old. Five
// voters would need four too.
inline constexpr size_t kVoterCount = 6;
inline constexpr size_t kMinFaultTolerantVoterCount = 3;

// Extends `voters` to kVoterCount distinct servers, as far as `candidates` suffice. Each step takes the first candidate
// among those whose rack has the fewest voters.
std::vector<proto::ServerRef> select_voters(const std::vector<proto::ServerRef>& candidates,
                                            std::vector<proto::ServerRef> voters = {});

// Decides the voters of a group during one leadership.
class VoterMaintainer {
 public:
  VoterMaintainer(RaftNode& node, const GroupPeers& peers, membership::Membership& membership, Random& random)
      : node_(node), peers_(peers), membership_(membership), tie_breaker_(random() | 1) {}

  void set_preferred_servers(std::vector<proto::ServerRef> servers);
  void set_evicted_servers(std::set<ServerId> server_ids) {
    evicted_ids_ = std::move(server_ids);
    request_review();
  }
  // Makes the next advance_time() review the voters.
  void request_review() { review_time_ = TimePoint::min(); }

  // Requests a change from the node if one is due. Returns when it must run again, if the node does not change before.
  TimePoint advance_time(TimePoint now);
  // The former voters that were silent or leaving. The caller watches them, so that their return is noticed.
  [[nodiscard]] std::vector<proto::ServerRef> list_silent_servers() const;
  // Whether the latest review found nothing to change.
  [[nodiscard]] bool is_settled() const { return is_settled_; }

 private:
  std::vector<proto::ServerRef> choose_voters(TimePoint now);
  std::vector<proto::ServerRef> list_retained_voters(TimePoint now, std::vector<proto::ServerRef>& failed_voters);
  void retain_draining_voters(std::vector<proto::ServerRef>& voters) const;
  void add_draining_server(std::vector<proto::ServerRef>& voters) const;
  void add_sampled_servers(std::vector<proto::ServerRef>& candidates);
  void exclude_server(const proto::ServerRef& server, TimePoint now);
  void update_exclusions(TimePoint now);
  [[nodiscard]] bool is_eligible(const proto::ServerRef& server) const;
  [[nodiscard]] bool has_undrained_grants(const proto::ServerRef& server) const;
  [[nodiscard]] bool is_available(ServerId server_id) const;
  [[nodiscard]] bool is_leaving(ServerId server_id) const;

  RaftNode& node_;
  const GroupPeers& peers_;
  membership::Membership& membership_;
  uint64_t tie_breaker_;  // Spreads the votes of different groups over equally suitable servers.
  std::vector<proto::ServerRef> preferred_servers_;
  std::map<ServerId, TimePoint> unhealthy_since_;
  std::map<ServerId, TimePoint> excluded_until_;
  std::map<ServerId, proto::ServerRef> silent_servers_;  // A subset of excluded_until_.
  std::set<ServerId> evicted_ids_;
  TimePoint request_time_;
  TimePoint review_time_ = TimePoint::min();
  bool is_settled_ = false;
  bool is_second_voter_urgent_ = false;  // The only voter has abandoned a candidate.
};

}  // namespace fedpool::consensus

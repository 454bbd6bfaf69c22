#pragma once

#include <map>
#include <set>

#include "simulation/cluster/simulated_server.h"

namespace fedpool::simulation {

// Checks every Raft group for forks: each term has one leader, and all replicas apply the same entry at each index.
// A group may discard commits only if its latest committed config has a single voter, or a confirmed recovery plan
// lists it and its majority was servers that are removed, or that no running server knew at the confirmation.
class LogMonitor {
 public:
  // A disk at a time when its server was the only voter of a group.
  struct SoleVoterImage {
    SimulatedServer* server;
    consensus::GroupId group_id;
    HostImage image;
  };

  // Call it before `server` starts. Both must stay at their addresses.
  void attach_server(SimulatedServer& server);

  void permit_rebuild(consensus::GroupId group_id);

  // Returns every group that has committed an entry.
  [[nodiscard]] std::vector<consensus::GroupId> list_groups() const;
  [[nodiscard]] const proto::RaftConfig& get_committed_config(consensus::GroupId group_id) const {
    return logs_.at(group_id).rbegin()->second.config;
  }
  // Oldest first.
  [[nodiscard]] const std::vector<SoleVoterImage>& get_sole_voter_images() const { return sole_voter_images_; }

 private:
  // Each recreation and each rebuild of a group starts a later generation of its log.
  struct Generation {
    uint64_t recreation_count;
    uint64_t rebuild_count;

    auto operator<=>(const Generation&) const = default;
  };

  struct CommittedLog {
    std::map<uint64_t, size_t> hash_by_index;
    proto::RaftConfig config;
    bool has_lost_majority = false;
  };

  void check_commit(SimulatedServer& server, const consensus::Group& group, const proto::RaftEntry& entry);
  bool check_majority_lost(CommittedLog& log, const std::set<ServerId>& unknown_voter_ids) const;

  std::vector<const SimulatedServer*> servers_;
  std::map<consensus::GroupId, std::set<ServerId>> unknown_voters_by_recovered_group_;
  std::map<consensus::GroupId, std::map<Generation, CommittedLog>> logs_;
  std::map<std::pair<consensus::GroupId, uint64_t>, ServerId> leader_by_term_;
  std::vector<SoleVoterImage> sole_voter_images_;
};

}  // namespace fedpool::simulation

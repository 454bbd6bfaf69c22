#pragma once

#include <functional>
#include <map>
#include <memory>
#include <set>
#include <vector>

#include "consensus/raft_recovery.h"
#include "health/peer_monitor.h"

namespace fedpool::consensus {

// The servers that one replica watches.
class GroupPeers final : public PeerView {
 public:
  GroupPeers(health::PeerMonitor& monitor, const membership::Membership& membership,
             const proto::DiskEvidence& disk_evidence, std::function<void()> listener)
      : monitor_(monitor), membership_(membership), disk_evidence_(disk_evidence), listener_(std::move(listener)) {}

  void set_watched_servers(const std::vector<proto::ServerRef>& servers);
  // Returns whether the set has changed.
  bool set_lost_servers(const std::set<ServerId>& server_ids) {
    return std::exchange(lost_ids_, server_ids) != server_ids;
  }
  // On the first follower outside its rack, makes the watch of `leader_id` urgent on behalf of all `voters`.
  void watch_leader(ServerId leader_id, const std::vector<proto::ServerRef>& voters);
  [[nodiscard]] const health::PeerState* find_state(ServerId server_id) const { return monitor_.find_state(server_id); }
  [[nodiscard]] const proto::ServerRef& get_current_reference(const proto::ServerRef& server) const;

  // True for a server that is not watched.
  [[nodiscard]] bool is_responsive(ServerId server_id) const override;
  void update_address(proto::ServerRef& server) const override { server = get_current_reference(server); }
  [[nodiscard]] bool is_lost(ServerId server_id) const override;
  [[nodiscard]] bool is_replaced(ServerId server_id) const override;

 private:
  health::PeerMonitor& monitor_;
  const membership::Membership& membership_;
  const proto::DiskEvidence& disk_evidence_;
  std::function<void()> listener_;
  std::set<ServerId> lost_ids_;
  std::map<ServerId, std::unique_ptr<health::PeerWatch>> watches_;
};

}  // namespace fedpool::consensus

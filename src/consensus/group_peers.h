#pragma once

#include <functional>
#include <map>
#include <memory>
#include <vector>

#include "consensus/peer_monitor.h"
#include "consensus/raft_recovery.h"

namespace fedpool::consensus {

// The servers that one replica watches.
class GroupPeers final : public FailureDetector {
 public:
  GroupPeers(PeerMonitor& monitor, const membership::Membership& membership, std::function<void()> listener)
      : monitor_(monitor), membership_(membership), listener_(std::move(listener)) {}

  void set_watched_servers(const std::vector<proto::ServerRef>& servers);
  // Returns nullptr if the server is not watched.
  [[nodiscard]] const PeerState* find_state(ServerId server_id) const;
  [[nodiscard]] const proto::ServerRef& get_current_reference(const proto::ServerRef& server) const;

  // Records whether a watched server has said that it has no replica of the group.
  void set_absent(ServerId server_id, bool is_absent);
  [[nodiscard]] bool is_absent(ServerId server_id) const;

  // True for a server that is not watched.
  [[nodiscard]] bool is_responsive(ServerId server_id) const override;
  [[nodiscard]] bool is_removed(ServerId server_id) const override { return membership_.is_forgotten(server_id); }

 private:
  struct Peer {
    std::unique_ptr<PeerWatch> watch;
    bool is_absent = false;
  };

  PeerMonitor& monitor_;
  const membership::Membership& membership_;
  std::function<void()> listener_;
  std::map<ServerId, Peer> peers_;
};

}  // namespace fedpool::consensus

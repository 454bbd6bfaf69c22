#include "consensus/group_peers.h"

namespace fedpool::consensus {

void GroupPeers::set_watched_servers(const std::vector<proto::ServerRef>& servers) {
  std::map<ServerId, Peer> previous_peers = std::exchange(peers_, {});
  for (const proto::ServerRef& server : servers) {
    peers_.insert(previous_peers.extract(get_server_id(server)));
    Peer& peer = peers_[get_server_id(server)];
    if (!peer.watch) peer.watch = monitor_.watch_peer(server, listener_);
  }
}

const PeerState* GroupPeers::find_state(ServerId server_id) const {
  const auto peer = peers_.find(server_id);
  return peer == peers_.end() ? nullptr : &peer->second.watch->get_state();
}

const proto::ServerRef& GroupPeers::get_current_reference(const proto::ServerRef& server) const {
  const PeerState* state = find_state(get_server_id(server));
  return state == nullptr ? server : state->server;
}

void GroupPeers::set_absent(ServerId server_id, bool is_absent) {
  const auto peer = peers_.find(server_id);
  if (peer != peers_.end() && std::exchange(peer->second.is_absent, is_absent) != is_absent) listener_();
}

bool GroupPeers::is_absent(ServerId server_id) const {
  const auto peer = peers_.find(server_id);
  return peer != peers_.end() && peer->second.is_absent;
}

bool GroupPeers::is_responsive(ServerId server_id) const {
  const PeerState* state = find_state(server_id);
  return state == nullptr || (state->is_responsive && !is_absent(server_id));
}

}  // namespace fedpool::consensus

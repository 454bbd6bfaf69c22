#include "consensus/group_peers.h"

namespace fedpool::consensus {

void GroupPeers::set_watched_servers(const std::vector<proto::ServerRef>& servers, ServerId urgent_id) {
  auto previous_watches = std::exchange(watches_, {});
  for (const proto::ServerRef& server : servers) {
    watches_.insert(previous_watches.extract(get_server_id(server)));
    std::unique_ptr<PeerWatch>& watch = watches_[get_server_id(server)];
    if (!watch) watch = monitor_.watch_peer(server, listener_);
    watch->set_urgent(get_server_id(server) == urgent_id);
  }
}

const proto::ServerRef& GroupPeers::get_current_reference(const proto::ServerRef& server) const {
  const PeerState* state = find_state(get_server_id(server));
  return state == nullptr ? server : state->server;
}

bool GroupPeers::is_responsive(ServerId server_id) const {
  const PeerState* state = find_state(server_id);
  return state == nullptr || state->is_responsive;
}

}  // namespace fedpool::consensus

#include "consensus/group_peers.h"

#include <ranges>

#include "base/test_hooks.h"

namespace fedpool::consensus {

void GroupPeers::set_watched_servers(const std::vector<proto::ServerRef>& servers) {
  auto previous_watches = std::exchange(watches_, {});
  for (const proto::ServerRef& server : servers) {
    watches_.insert(previous_watches.extract(get_server_id(server)));
    std::unique_ptr<health::PeerWatch>& watch = watches_[get_server_id(server)];
    if (!watch) watch = monitor_.watch_peer(server, listener_);
    watch->set_urgent(false);
    watch->set_subscribers({});
  }
}

void GroupPeers::watch_leader(ServerId leader_id, const std::vector<proto::ServerRef>& voters) {
  health::PeerWatch& watch = *watches_.at(leader_id);
  std::vector<proto::ServerRef> followers = voters;
  std::erase_if(followers, [&](const proto::ServerRef& voter) { return get_server_id(voter) == leader_id; });
  auto watcher = std::ranges::find_if(
      followers, [&](const auto& voter) { return voter.rack() != watch.get_state().server.rack(); });
  if (watcher == followers.end()) watcher = followers.begin();
  if (followers.empty() || watcher->server_id() != monitor_.get_local_state().server.server_id()) return;
  followers.erase(watcher);
  std::vector<Address> addresses;
  addresses.reserve(followers.size());
  for (const proto::ServerRef& follower : followers) addresses.push_back(follower.address());
  watch.set_urgent(true);
  watch.set_subscribers(std::move(addresses));
}

const proto::ServerRef& GroupPeers::get_current_reference(const proto::ServerRef& server) const {
  const health::PeerState* state = find_state(get_server_id(server));
  return state == nullptr ? server : state->server;
}

bool GroupPeers::is_responsive(ServerId server_id) const {
  const health::PeerState* state = find_state(server_id);
  return state == nullptr || state->is_responsive;
}

bool GroupPeers::is_lost(ServerId server_id) const {
  return lost_ids_.contains(server_id) ||
         (FEDPOOL_PLANTED_BUG("consensus.removal_changes_quorum") && membership_.is_removed(server_id));
}

bool GroupPeers::is_replaced(ServerId server_id) const {
  const health::PeerState* state = find_state(server_id);
  if (state == nullptr || !state->is_disk_lost) return false;
  if (disk_evidence_.is_confirmed()) return true;
  // A namesake at another address may be a new server, so the local disk may be the faulty one.
  const std::optional<proto::ServerRecord> namesake = membership_.find_server_by_name(state->server.name());
  return namesake && get_server_id(namesake->server()) != server_id &&
         namesake->server().address() == state->server.address();
}

}  // namespace fedpool::consensus

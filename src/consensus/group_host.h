#pragma once

#include <functional>
#include <memory>

#include "consensus/consensus.pb.h"
#include "consensus/group.h"
#include "consensus/raft.pb.h"
#include "health/peer_monitor.h"
#include "store/metadata_store.h"

namespace fedpool::consensus {

using StateMachineFactory = std::function<std::unique_ptr<StateMachine>(Group&)>;
using CommitObserver = std::function<void(const Group&, const proto::RaftEntry&)>;

// Runs the replicas of all groups on one server. A replica appears when a leader chooses this server as a voter, and is
// deleted when it no longer is one. Destruction destroys the state machines and keeps their durable state.
class GroupHost {
 public:
  virtual ~GroupHost() = default;

  // Restores the stored groups of `kind` before it returns, and accepts new ones from then on. Call it before the event
  // loop next runs. Destroying the result stops these groups and destroys their state machines; the host must outlive
  // it.
  [[nodiscard]] virtual rpc::Registration register_kind(GroupKind kind, StateMachineFactory factory) = 0;

  // Creates a group with this server as its only voter and its leader, which then adds voters: `preferred_voters` first
  // (include this server to keep it the leader). Returns after start_leading() and Group::wait_for_voters(). If this
  // server already has the group, it only waits. Never create one `group_id` on two servers.
  virtual Task<Status> create_group(GroupId group_id, GroupKind kind, std::string snapshot,
                                    std::vector<proto::ServerRef> preferred_voters, Bootstrap bootstrap) = 0;

  // nullptr if this server has no replica. Valid until the caller's next suspension point.
  [[nodiscard]] virtual Group* find_group(GroupId group_id) = 0;
  // Whether this server has a tombstone that says so. It keeps the latest 1,024.
  [[nodiscard]] virtual bool is_destroyed(GroupId group_id) const = 0;
  // Stores such a tombstone, unless this server has a replica, which leaves one when the group ends. It outlasts
  // any number of others until a later call replaces `absent_servers` by an empty list.
  virtual Task<Status> record_destruction(GroupId group_id, std::vector<proto::ServerRef> absent_servers = {}) = 0;
  [[nodiscard]] virtual const proto::GroupTombstones& get_tombstones() const = 0;
  [[nodiscard]] virtual size_t get_group_count() const = 0;
  // Omits the replicas that can win no election.
  [[nodiscard]] virtual std::vector<proto::GroupReplicaState> list_replicas() const = 0;
  // Calls `observer` before a replica applies a committed entry, whose index is Group::get_applied_index().
  virtual void set_commit_observer(CommitObserver observer) = 0;

  // Call after the disk evidence has grown.
  virtual void handle_evidence_change() = 0;
  // For a clean shutdown: hands every leadership to another voter. Returns within a second.
  virtual Task<> transfer_leaderships() = 0;
};

// The references must outlive the result.
std::unique_ptr<GroupHost> start_group_host(Runtime& runtime, rpc::Endpoint& endpoint, store::MetadataStore& metadata,
                                            membership::Membership& membership, health::PeerMonitor& monitor,
                                            const proto::DiskEvidence& disk_evidence);

}  // namespace fedpool::consensus

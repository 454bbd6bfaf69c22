#pragma once

#include "base/task_scope.h"
#include "membership/fleet_view.h"
#include "rpc/endpoint.h"

namespace fedpool::membership {

// Anti-entropy: exchanges state by RPC when datagrams show a lasting difference. A converged fleet makes no
// calls.
class Synchronizer {
 public:
  Synchronizer(Runtime& runtime, rpc::Endpoint& endpoint, FleetView& view, std::vector<Address> join_addresses);

  // `peer` is the state of a datagram, and must be merged into the view first.
  void compare_header(const proto::GossipState& peer);
  // Fills the sample of a rack that has more servers than the view holds. While no datagram arrives, it also asks a
  // known server or a join address for the cluster record and the removed servers.
  void run_period();
  // Exchanges those two with `address`.
  Task<> exchange_cluster_state(Address address);

 private:
  using Scope = proto::SyncMembershipRequest::Scope;

  [[nodiscard]] proto::GossipState make_state(Scope scope) const;
  [[nodiscard]] size_t count_records() const;
  // Whether the view holds all servers of the rack, but disagrees with its summary on how many are alive.
  [[nodiscard]] bool is_sample_stale(const std::string& rack_name) const;
  // Returns whether the response had a full page of removed servers.
  Task<bool> exchange_state(Address address, Scope scope);
  Task<> sync_cluster_state(Address address);
  void sync_without_datagrams();
  Task<> sync_racks(Address address, Scope scope);
  Task<Result<proto::SyncMembershipRequest::Response>> handle_sync(proto::SyncMembershipRequest request);

  Runtime& runtime_;
  rpc::Endpoint& endpoint_;
  FleetView& view_;
  std::vector<Address> join_addresses_;
  // Since when every datagram from the own rack has shown other servers in it, or more racks.
  std::optional<TimePoint> mismatch_start_;
  Duration rack_sync_interval_;
  uint64_t silent_period_count_ = 0;  // Since the last datagram.
  bool has_received_datagram_ = false;
  rpc::Registration registration_;
  // Each runs at most one task, which includes the pause after its call.
  TaskScope cluster_sync_;
  TaskScope rack_sync_;
  TaskScope sample_sync_;
};

}  // namespace fedpool::membership

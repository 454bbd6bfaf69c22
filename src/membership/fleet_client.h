#pragma once

#include <string_view>
#include <vector>

#include "membership/membership.pb.h"
#include "rpc/endpoint.h"
#include "runtime/runtime.h"

namespace fedpool::membership {

// Returns "normal", "slow", "stalled" or "cloned".
std::string_view get_condition_name(proto::DiskCondition condition);
// Returns "up" or instead the abnormal condition of its disk, "draining", "drained", "maintenance", "unknown"
// or "down".
std::string_view get_state_name(const proto::ServerRecord& record);

// Queries the fleet from any process. Every method needs one live server among the join addresses, and returns within
// 2 s however many servers are silent. `runtime` and `endpoint` must outlive it.
class FleetClient {
 public:
  FleetClient(Runtime& runtime, rpc::Endpoint& endpoint, std::vector<Address> join_addresses)
      : runtime_(runtime), endpoint_(endpoint), join_addresses_(std::move(join_addresses)) {}

  // The cluster_id is zero if no join address that answers knows of an initialized cluster.
  Task<Result<proto::GetClusterRecordRequest::Response>> get_cluster_record();
  // Asks further servers for the cluster's protocol version, first those that a join address believes to be down. If
  // one has a higher version, the endpoint continues with that server, and closes its links to the older ones.
  Task<> search_protocol_version(uint64_t cluster_id);
  // Returns the servers of select_newest_identities(), sorted by name. Each live server is queried for this call.
  // A silent server has its last known values, and a liveness other than ALIVE.
  // With `includes_replaced`, returns every identity instead, in no useful order.
  Task<Result<std::vector<proto::ServerRecord>>> list_servers(bool includes_replaced = false);
  // Returns a summary of each rack, sorted by rack, without transferring the servers' records.
  Task<Result<std::vector<proto::RackSummary>>> list_racks();
  // As list_racks(), but some seconds old: calls only a join address.
  Task<Result<std::vector<proto::RackSummary>>> list_gossiped_racks();
  // Returns every known identity with this name or format_server_id(), the newest first, or kNotFound.
  // With `finds_replaced_disks`, it also asks up to 256 servers for other disks at the addresses of those.
  Task<Result<std::vector<proto::ServerRecord>>> find_servers_by_name(std::string name,
                                                                      bool finds_replaced_disks = false);
  // Returns the records of this identity that call it alive: that of its rack, and those of other servers' gossip,
  // which also cover a rack that only the caller cannot reach. Fails unless most of the queried servers answer.
  Task<Result<std::vector<proto::ServerRecord>>> find_live_records(proto::ServerRef server);
  // Returns the address of each of `servers` that its rack or a join address knows, or else the given one.
  Task<std::vector<Address>> locate_servers(std::vector<proto::ServerRef> servers);
  // Returns the number of servers that a join address knows of. Calls no other server.
  Task<Result<uint64_t>> estimate_server_count();
  // See Membership::remove_server. Returns once a server of each rack that answers has stored the removal. Fails if
  // only one server has, although others are believed to run.
  Task<Status> remove_servers(std::vector<ServerId> server_ids);

 private:
  Runtime& runtime_;
  rpc::Endpoint& endpoint_;
  std::vector<Address> join_addresses_;
};

}  // namespace fedpool::membership

#pragma once

#include <absl/functional/function_ref.h>

#include <functional>
#include <memory>
#include <optional>
#include <set>
#include <string>
#include <vector>

#include "membership/fleet_size.h"
#include "membership/membership.pb.h"
#include "rpc/cluster_secret.h"
#include "rpc/endpoint.h"
#include "runtime/runtime.h"
#include "store/metadata_store.h"

namespace fedpool::membership {

std::set<ServerId> to_server_ids(const google::protobuf::RepeatedField<uint64_t>& numbers);

// Only a recovery of the directory raises ClusterRecord.version by this much.
inline constexpr uint64_t kMinRecoveryVersionGap = uint64_t{1} << 35;

struct CandidateQuery {
  enum class Weighting { kUniform, kSpareResources };

  size_t count = 0;
  Weighting weighting = Weighting::kUniform;
  // An empty function permits everything.
  std::function<bool(const std::string& rack)> is_rack_permitted;
  std::function<bool(const proto::ServerRecord&)> is_server_permitted;
};

// One server's view of the fleet: all servers of its own rack, and a summary and a rotating sample of each other rack.
// The samples are complete in a fleet of up to about 700 servers. Everything here is a hint, and may be stale or wrong.
class Membership {
 public:
  virtual ~Membership() = default;

  // Replaces this server's offer. Cheap enough to call after every change of the ledger.
  virtual void publish_offer(const proto::ServerOffer& offer) = 0;

  // Draws up to query.count distinct servers that are reachable and in state UP. This server may be among them.
  virtual std::vector<proto::ServerRecord> sample_candidates(const CandidateQuery& query) = 0;
  // Sorted by rack. All servers of a silent rack count as down.
  [[nodiscard]] virtual std::vector<proto::RackSummary> get_rack_summaries() const = 0;
  // At most 2 s old. Costs nothing.
  [[nodiscard]] virtual FleetSize get_fleet_size() const = 0;

  // Returns the newest identity of each name in the local view, alive or not.
  [[nodiscard]] virtual std::vector<proto::ServerRecord> list_known_servers() const = 0;
  // Calls `visit` for each other server of this one's rack that is not down.
  virtual void visit_rack_peers(absl::FunctionRef<void(const proto::ServerRecord&)> /*visit*/) const {}
  // Both search the local view only. Of several identities with one name, the newest is returned.
  [[nodiscard]] virtual std::optional<proto::ServerRecord> find_server(ServerId server_id) const = 0;
  [[nodiscard]] virtual std::optional<proto::ServerRecord> find_server_by_name(std::string_view name) const = 0;
  // Like find_server, but asks server.rack() if the local view holds only a sample of it. Use it to learn the new
  // address of a silent server. Fails with kNotFound, or with the error of the calls.
  virtual Task<Result<proto::ServerRecord>> locate_server(proto::ServerRef server) = 0;

  // Sends one datagram to `server`, and returns when it is acknowledged, or nullopt after `timeout`. It needs no
  // connection, and so also reaches a server whose queues are longer than the timeouts of a link.
  virtual Task<std::optional<Duration>> measure_round_trip(proto::ServerRef /*server*/, Duration /*timeout*/) {
    co_return std::nullopt;
  }

  // Drops a server from the view of every server. If it still runs, it is listed again while it drains.
  virtual void remove_server(ServerId server_id) = 0;
  // Whether `server remove` has named the server. It may still run, so no quorum may depend on this.
  [[nodiscard]] virtual bool is_removed(ServerId server_id) const = 0;
  // Whether a confirmed `cluster recover` has given the server up, so that it counts as stopped for good. Implies
  // is_removed().
  [[nodiscard]] virtual bool is_fenced(ServerId server_id) const = 0;
  // Returns once this server knows that it is fenced itself. Each answer to measure_round_trip() tells it that.
  virtual Task<> wait_for_own_fence() { co_return; }
  // Exchanges the cluster record and the removed servers with `address`, over a connection instead of datagrams.
  virtual Task<> exchange_cluster_state(Address /*address*/) { co_return; }
  // Returns the servers that are removed and not fenced. Gossip keeps only their identifiers.
  [[nodiscard]] virtual std::vector<ServerId> list_unfenced_removals() const = 0;
  // Fails with kFailedPrecondition unless all of `server_ids` are fenced.
  [[nodiscard]] Status check_fenced(const std::set<ServerId>& server_ids) const;

  // Whether the operator has announced that `server` may be stopped now.
  [[nodiscard]] virtual bool is_in_maintenance(const proto::ServerRef& server) const = 0;
  // Returns where another process runs on a copy of this server's disk, or an empty address.
  [[nodiscard]] virtual Address get_clone_address() const = 0;

  // See membership/gateway_access.h. The highest generation spreads to every server.
  [[nodiscard]] virtual uint32_t get_gateway_generation(const std::string& name) const = 0;
  virtual void raise_gateway_generation(const std::string& name, uint32_t generation) = 0;

  // Survives a restart, though the latest version may take a moment to become durable.
  [[nodiscard]] virtual const proto::ClusterRecord& get_cluster_record() const = 0;
  // The highest version of the cluster record that any server has shown. The record itself may arrive a little later.
  [[nodiscard]] virtual uint64_t get_announced_cluster_version() const { return 0; }
  // Spreads `record` if its version is higher than the present one's. Fails with kFailedPrecondition if this server
  // already has another cluster_id. Servers with different nonzero identifiers ignore each other.
  virtual Status publish_cluster_record(const proto::ClusterRecord& record) = 0;
  // Returns once the present cluster record and removed servers are durable on this server.
  virtual Task<Status> wait_for_cluster_save() = 0;
  // Makes the known servers durable now, which otherwise takes seconds.
  virtual Task<Status> save_known_servers() = 0;
};

struct MembershipOptions {
  proto::ServerRef server;  // With the advertised address.
  Incarnation incarnation{};
  proto::ServerOffer offer;
  Address listen_address;  // Gossip uses the UDP port with the number of the RPC port.
  // May contain dead addresses and this server's own. Peers that were known before a restart are contacted too.
  std::vector<Address> join_addresses;
};

// Starts gossiping in the background. Fails if listen_address cannot be bound, or if the name or rack is invalid.
// `runtime`, `endpoint` and `metadata` must outlive the result.
Result<std::unique_ptr<Membership>> start_membership(Runtime& runtime, rpc::Endpoint& endpoint,
                                                     store::MetadataStore& metadata, const rpc::ClusterSecret& secret,
                                                     MembershipOptions options);

}  // namespace fedpool::membership

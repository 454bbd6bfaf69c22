#include "membership/membership.h"

#include "base/log.h"
#include "base/names.h"
#include "base/throttle.h"
#include "membership/fleet_service.h"
#include "membership/peer_discovery.h"
#include "membership/synchronizer.h"
#include "membership/view_queries.h"
#include "membership/view_storage.h"
#include "rpc/datagram_authentication.h"
#include "rpc/hedged_call.h"
#include "runtime/condition.h"

namespace fedpool::membership {
namespace {

using proto::ServerRecord;

// All periodic work shares one timer, so that an idle server wakes up rarely.
constexpr Duration kProtocolPeriod = 1s;
constexpr rpc::HedgeOptions kLocateOptions = {.delay = 400ms, .timeout = 1s, .priority = rpc::Priority::kBackground};
// Each call costs a connection, and in an overload all servers look for many peers at once.
constexpr size_t kLocateAddressCount = 2;

class GossipMembership final : public Membership, private FleetView::Observer {
 public:
  GossipMembership(Runtime& runtime, rpc::Endpoint& endpoint, store::MetadataStore& metadata,
                   const rpc::ClusterSecret& secret, ServerRecord own_record, std::vector<Address> join_addresses)
      : runtime_(runtime),
        endpoint_(endpoint),
        secret_(secret),
        view_(runtime, *this, std::move(own_record)),
        sender_(runtime, view_, secret),
        detector_(runtime, view_, sender_),
        discovery_(runtime, view_, sender_, join_addresses),
        storage_(runtime, metadata, view_),
        synchronizer_(runtime, endpoint, view_, std::move(join_addresses)),
        mirror_(runtime, endpoint, view_),
        service_(runtime, endpoint, view_, detector_, mirror_, storage_),
        period_timer_(runtime, [this] { run_period(); }) {}

  Status start_gossip(const Address& listen_address) {
    auto socket =
        runtime_.get_network().bind_datagram_socket(listen_address, [this](const Address& source, ByteSpan bytes) {
          if (const Status status = handle_datagram(bytes); !status.ok()) log_refusal(source, status);
        });
    FEDPOOL_RETURN_IF_ERROR(socket.status());
    sender_.set_socket(*std::move(socket));
    period_timer_.start_after(runtime_.get_random().add_jitter(kProtocolPeriod / 2));
    const Status status = storage_.load_view();
    view_.update_fleet_size();
    endpoint_.raise_cluster_protocol_version(get_cluster_record().protocol_version());
    return status;
  }

  void publish_offer(const proto::ServerOffer& offer) override { view_.set_own_offer(offer); }

  std::vector<ServerRecord> sample_candidates(const CandidateQuery& query) override {
    return draw_candidates(view_, query, runtime_.get_random());
  }

  std::vector<proto::RackSummary> get_rack_summaries() const override { return summarize_racks(view_); }

  FleetSize get_fleet_size() const override { return view_.get_fleet_size(); }

  std::vector<ServerRecord> list_known_servers() const override { return list_newest_identities(view_); }

  void visit_rack_peers(absl::FunctionRef<void(const ServerRecord&)> visit) const override {
    for (const auto& [server_id, record] : view_.get_own_rack().records) {
      if (server_id != view_.get_own_id() && record.liveness() != ServerRecord::DOWN) visit(record);
    }
  }

  std::optional<ServerRecord> find_server(ServerId server_id) const override {
    return look_up_server(view_, server_id);
  }

  std::optional<ServerRecord> find_server_by_name(std::string_view name) const override {
    return look_up_server(view_, name);
  }

  Task<Result<ServerRecord>> locate_server(proto::ServerRef server) override {
    std::optional<ServerRecord> record = find_server(ServerId{server.server_id()});
    // A sample may still hold the address at which the caller found the server silent.
    if (record && is_alive(*record) && record->server().address() != server.address()) co_return *record;
    const Rack* rack = view_.find_rack(server.rack());
    if (rack != nullptr && rack->is_sampled() && !rack->is_silent()) {
      proto::ListRackRequest request;
      request.set_cluster_id(get_cluster_record().cluster_id());
      request.set_rack(server.rack());
      request.set_server_id(server.server_id());
      const auto response =
          co_await rpc::call_any(runtime_, endpoint_, draw_addresses(*rack, kLocateAddressCount, runtime_.get_random()),
                                 request, kLocateOptions);
      FEDPOOL_CO_RETURN_IF_ERROR(response.status());
      if (!response->records().empty()) record = response->records(0);
    }
    if (record) co_return *record;
    co_return absl::NotFoundError(fmt::format("server={} is not known in rack={}", server.name(), server.rack()));
  }

  Task<std::optional<Duration>> measure_round_trip(proto::ServerRef server, Duration timeout) override {
    return detector_.measure_round_trip(std::move(server), timeout);
  }

  void remove_server(ServerId server_id) override { view_.remove_server(server_id, RemovalState::kRemoved); }
  bool is_fenced(ServerId server_id) const override {
    return view_.get_cluster().get_removed_servers().get_state(server_id) == RemovalState::kFenced;
  }
  Task<> wait_for_own_fence() override {
    while (!is_fenced(view_.get_own_id())) co_await cluster_changed_.wait();
  }
  std::vector<ServerId> list_unfenced_removals() const override {
    return view_.get_cluster().get_removed_servers().list_unfenced_ids();
  }
  bool is_removed(ServerId server_id) const override { return view_.get_cluster().is_removed(server_id); }
  const proto::ClusterRecord& get_cluster_record() const override { return view_.get_cluster().get_record(); }

  uint64_t get_announced_cluster_version() const override {
    return std::max(announced_cluster_version_, get_cluster_record().version());
  }
  Task<> exchange_cluster_state(Address address) override {
    return synchronizer_.exchange_cluster_state(std::move(address));
  }

  bool is_in_maintenance(const proto::ServerRef& server) const override { return view_.get_maintenance_ms(server) > 0; }
  Address get_clone_address() const override { return view_.get_clone_address(); }

  uint32_t get_gateway_generation(const std::string& name) const override {
    return view_.get_cluster().get_gateway_generation(name);
  }

  void raise_gateway_generation(const std::string& name, uint32_t generation) override {
    view_.raise_gateway_generation(name, generation);
  }

  Status publish_cluster_record(const proto::ClusterRecord& record) override {
    FEDPOOL_RETURN_IF_ERROR(view_.get_cluster().check_cluster_id(record.cluster_id()));
    view_.merge_cluster_record(record);
    return absl::OkStatus();
  }

  Task<Status> wait_for_cluster_save() override { return storage_.wait_for_cluster_save(); }
  Task<Status> save_known_servers() override { return storage_.save_racks(); }

 private:
  void handle_record_change(const ServerRecord& record, bool is_urgent) override {
    sender_.spread_record(record, is_urgent);
  }
  void handle_suspicion(const ServerRecord& record, bool is_confirmed) override {
    detector_.add_suspicion(record, is_confirmed);
  }
  void handle_topology_change(bool is_known_server) override {
    if (is_known_server) {
      storage_.schedule_address_save();
    } else {
      storage_.schedule_racks_save();
    }
  }

  void handle_cluster_change(bool is_urgent) override {
    endpoint_.raise_cluster_protocol_version(get_cluster_record().protocol_version());
    storage_.schedule_cluster_save();
    if (is_urgent) sender_.spread_header();
    cluster_changed_.notify_all();
  }

  void run_period() {
    period_timer_.start_at(runtime_.get_next_tick(kProtocolPeriod));
    if (++period_count_ % view_.get_periods_per_probe() == 0) {
      view_.review_removed_servers();
      view_.update_fleet_size();
      detector_.run_period();
      synchronizer_.run_period();
    }
    discovery_.run_period();
    mirror_.run_period();
  }

  Status handle_datagram(ByteSpan bytes) {
    const std::optional<ByteSpan> payload =
        bytes.size() <= kMaxDatagramBytes ? rpc::verify_datagram(secret_, bytes) : std::nullopt;
    if (!payload) return absl::UnauthenticatedError("wrong cluster secret or wire version");
    proto::GossipDatagram datagram;
    if (!datagram.ParseFromArray(payload->data(), static_cast<int>(payload->size()))) {
      return absl::InvalidArgumentError("malformed datagram");
    }
    // A join address may be another name for this server.
    const ServerRecord& sender = datagram.state().sender();
    if (get_server_id(sender) == view_.get_own_id()) return absl::OkStatus();
    FEDPOOL_RETURN_IF_ERROR(view_.merge_state(datagram.state(), FleetView::Rotation::kRotateSample));
    announced_cluster_version_ = std::max(announced_cluster_version_, datagram.state().cluster_version());
    discovery_.record_contact();
    detector_.handle_datagram(datagram);
    synchronizer_.compare_header(datagram.state());
    return absl::OkStatus();
  }

  void log_refusal(const Address& source, const Status& status) {
    if (!refusal_log_.try_acquire(runtime_.get_time())) return;
    log_warning("ignoring gossip from address={}: {}", source, get_message(status));
  }

  Runtime& runtime_;
  rpc::Endpoint& endpoint_;
  rpc::ClusterSecret secret_;
  Throttle refusal_log_{60s};
  uint64_t period_count_ = 0;
  uint64_t announced_cluster_version_ = 0;
  Condition cluster_changed_{runtime_};
  FleetView view_;
  GossipSender sender_;
  FailureDetector detector_;
  PeerDiscovery discovery_;
  ViewStorage storage_;
  Synchronizer synchronizer_;
  RackMirror mirror_;
  FleetService service_;
  Timer period_timer_;
};

}  // namespace

std::set<ServerId> to_server_ids(const google::protobuf::RepeatedField<uint64_t>& numbers) {
  std::set<ServerId> server_ids;
  for (const uint64_t number : numbers) server_ids.insert(ServerId{number});
  return server_ids;
}

Status Membership::check_fenced(const std::set<ServerId>& server_ids) const {
  for (const ServerId server_id : server_ids) {
    if (!is_fenced(server_id))
      return absl::FailedPreconditionError(fmt::format("server_id={:016x} is not fenced", to_number(server_id)));
  }
  return absl::OkStatus();
}

Result<std::unique_ptr<Membership>> start_membership(Runtime& runtime, rpc::Endpoint& endpoint,
                                                     store::MetadataStore& metadata, const rpc::ClusterSecret& secret,
                                                     MembershipOptions options) {
  FEDPOOL_RETURN_IF_ERROR(validate_name(options.server.name()));
  FEDPOOL_RETURN_IF_ERROR(validate_name(options.server.rack()));
  if (!is_valid_server(options.server)) {
    return absl::InvalidArgumentError(fmt::format("address={} must have 1 to {} bytes, and server_id={} must not be 0",
                                                  quote_text(options.server.address()), kMaxAddressBytes,
                                                  options.server.server_id()));
  }
  ServerRecord record;
  *record.mutable_server() = std::move(options.server);
  *record.mutable_offer() = std::move(options.offer);
  record.set_incarnation(to_number(options.incarnation));
  auto membership = std::make_unique<GossipMembership>(runtime, endpoint, metadata, secret, std::move(record),
                                                       std::move(options.join_addresses));
  FEDPOOL_RETURN_IF_ERROR(membership->start_gossip(options.listen_address));
  return membership;
}

}  // namespace fedpool::membership

#include "rpc/endpoint_factory.h"

#include <absl/cleanup/cleanup.h>
#include <absl/container/node_hash_map.h>

#include "base/log.h"
#include "rpc/black_hole_detector.h"
#include "rpc/method_table.h"
#include "rpc/rpc.pb.h"
#include "runtime/memory_stream.h"

namespace fedpool::rpc {
namespace {

constexpr Duration kConnectTimeout = 2s;
constexpr int kConnectRoundTripCount = 32;
// A host that has accepted the connection answers no second one sooner, and an overloaded process still spends
// processor time on each that was abandoned.
constexpr Duration kClientHandshakeTimeout = 20s;
constexpr int kHandshakeRoundTripCount = 80;
// A longer handshake shows that the peer was paused or unreachable, because its packets are small.
constexpr Duration kSlowHandshakeDuration = 200ms;
constexpr Duration kMinReconnectInterval = 10ms;
constexpr Duration kMaxReconnectInterval = 250ms;
// A gateway's requests try a dead server until its last replica has moved, so its interval goes on to grow as this
// fraction of the outage. The limit is below the silence after which a gateway skips the writes to a member.
constexpr int kOutageDivisor = 8;
constexpr Duration kMaxGatewayReconnectInterval = 750ms;
// How long the reconnect interval of an address is remembered after its link has closed.
constexpr Duration kDestinationLifetime = 2s;
constexpr Duration kRefusalLogInterval = 10s;
// Spreads the handshakes that follow a change of the primary key.
constexpr size_t kMaxReconnectionsPerReview = 16;

Address get_unix_address(const Address& address) { return "abstract:fedpool/" + address; }

class NetworkEndpoint final : public Endpoint, private PeerLink::Owner {
 public:
  NetworkEndpoint(Runtime& runtime, EndpointOptions options) : runtime_(runtime), options_(std::move(options)) {
    if (options_.link.bytes_per_second > 0) host_link_.emplace(runtime, options_.link);
  }

  ~NetworkEndpoint() override {
    for (const auto& [link_id, link] : links_) link->shut_down();
  }

  Status start_listening() {
    if (!options_.listen_address) return absl::OkStatus();
    FEDPOOL_RETURN_IF_ERROR(add_listener(*options_.listen_address));
    if (!options_.uses_unix_links) return absl::OkStatus();
    return add_listener(get_unix_address(options_.advertised_address.value_or(*options_.listen_address)));
  }

  [[nodiscard]] std::string get_local_name() const override {
    return options_.secret.get_subject() ? options_.secret.get_subject()->name : options_.identity.name;
  }

  LinkPtr get_link(const Address& address) override { return get_outgoing_link(address); }
  LinkPtr open_extra_link(const Address& address) override {
    return start_outgoing_link(address, 0s).shared_from_this();
  }
  void set_frame_handler(FrameHandler* handler) override { frame_handler_ = handler; }

  HostLink* get_host_link() override { return host_link_ ? &*host_link_ : nullptr; }
  KnownServers* get_known_servers() const override { return options_.known_servers; }
  std::span<const SecretKey> get_keys() const override { return options_.secret.get_keys(); }

  LinkReview review_links() override {
    if (KnownServers* const servers = get_known_servers())
      raise_cluster_protocol_version(servers->merge_protocol_version(get_cluster_protocol_version()));
    LinkReview review;
    size_t reconnection_count = 0;
    for (const auto& [link_id, link] : links_) {
      const uint32_t fingerprint = link->get_key_fingerprint();
      if (fingerprint == 0 || link->is_closed()) continue;
      if (link->is_outgoing() && get_known_servers() != nullptr)
        get_known_servers()->add_address(link->get_peer_address());
      if (std::ranges::count(options_.secret.get_keys(), fingerprint, &SecretKey::get_fingerprint) == 0 ||
          !check_peer(*link).ok() || (link->is_outgoing() && !check_server_version(link->get_version().peer).ok())) {
        link->close(absl::StatusCode::kUnavailable, "the peer is no longer accepted");
        ++review.closed_count;
      } else if (fingerprint != options_.secret.get_primary_key().get_fingerprint()) {
        const std::string& name = link->get_peer_identity().name;
        review.secondary_key_peer = name.empty() ? link->get_peer_address() : name;
        if (!link->is_outgoing()) continue;
        if (link->has_pending_calls()) {
          release_destination(*link);  // Later calls use a new link, so a later review can close this one.
        } else if (++reconnection_count <= kMaxReconnectionsPerReview) {
          link->close(absl::StatusCode::kUnavailable, "the secret has changed");
        }
      }
    }
    return review;
  }

 private:
  struct Destination {
    PeerLink* link = nullptr;
    TimePoint next_attempt_time = TimePoint::min();
    Duration reconnect_interval = kMinReconnectInterval;
    std::optional<Timer> expiry_timer;  // Set while `link` is null.
  };

  Task<Result<Buffer>> call_method(Address address, uint32_t method_id, std::string body, Duration timeout) override {
    const PeerLinkPtr link = get_outgoing_link(address);
    Result<Buffer> response = co_await link->call(method_id, std::move(body), timeout);
    if (is_hidden_refusal(*link, response.status())) co_return absl::UnavailableError(response.status().message());
    co_return response;
  }

  // A daemon treats a peer whose handshake fails like one that is down, because callers take any other code for the
  // callee's answer. A gateway keeps kUnauthenticated, so that it refuses its clients at once with a wrong secret.
  [[nodiscard]] bool is_hidden_refusal(const PeerLink& link, const Status& status) const {
    if (status.ok() || status != link.get_close_error()) return false;
    return absl::IsUnauthenticated(status) ? !listeners_.empty() : absl::IsFailedPrecondition(status) && !is_command();
  }

  [[nodiscard]] bool is_command() const { return listeners_.empty() && !options_.identity.is_gateway; }

  Task<Result<Buffer>> repeat_method_call(Address address, uint32_t method_id, std::string body,
                                          Duration timeout) override {
    if (!has_link(address) || !destinations_.at(address).link->is_established() || get_round_trip().is_overloaded()) {
      co_return absl::UnavailableError(address + ": a second link would be late too");
    }
    const PeerLinkPtr link = start_outgoing_link(address, 0s, SegmentSize::kSmall).shared_from_this();
    const absl::Cleanup close_link = [&] { link->close(absl::StatusCode::kUnavailable, "its only call has ended"); };
    co_return co_await link->call(method_id, std::move(body), timeout);
  }

  [[nodiscard]] bool has_link(const Address& address) const override {
    const auto destination = destinations_.find(address);
    return destination != destinations_.end() && destination->second.link != nullptr;
  }

  Scheduler& get_scheduler() override { return runtime_; }

  Registration register_method(uint32_t method_id, MethodHandler handler) override {
    return methods_.register_method(method_id, std::move(handler));
  }

  Status add_listener(const Address& address) {
    auto listener = runtime_.get_network().listen(address, [this](std::unique_ptr<Stream> stream) {
      PeerLink& link = add_link(HandshakeRole::kServer, stream->get_peer_address());
      const Duration timeout = get_round_trip().extend_delay(kHandshakeTimeout, kHandshakeRoundTripCount);
      link.start({}, authenticate_stream(runtime_, options_, HandshakeRole::kServer, std::move(stream), timeout));
    });
    if (!listener.ok()) return listener.status();
    listeners_.push_back(*std::move(listener));
    return absl::OkStatus();
  }

  PeerLink& add_link(HandshakeRole role, const Address& peer_address) {
    const uint64_t link_id = ++last_link_id_;
    Owner& owner = *this;
    return *(links_[link_id] = std::make_shared<PeerLink>(runtime_, owner, get_round_trip(), get_host_link(), role,
                                                          peer_address, link_id));
  }

  PeerLink& start_outgoing_link(const Address& address, Duration delay,
                                SegmentSize segment_size = SegmentSize::kPathMtu) {
    if (options_.uses_small_segments) segment_size = SegmentSize::kSmall;
    PeerLink& link = add_link(HandshakeRole::kClient, address);
    const bool is_own_address = address == options_.listen_address || address == options_.advertised_address;
    link.start(delay, is_own_address ? connect_to_self() : connect_to_peer(address, segment_size));
    declare_identity(link);
    return link;
  }

  PeerLinkPtr get_outgoing_link(const Address& address) {
    Destination& destination = destinations_[address];
    if (destination.link == nullptr || destination.link->is_closed()) {
      const TimePoint now = runtime_.get_time();
      const TimePoint attempt_time = std::max(now, destination.next_attempt_time);
      destination.next_attempt_time =
          attempt_time + get_round_trip().extend_delay(destination.reconnect_interval, kHedgeRoundTripCount);
      destination.reconnect_interval = extend_reconnect_interval(destination.reconnect_interval);
      destination.expiry_timer.reset();
      destination.link = &start_outgoing_link(address, attempt_time - now);
      // The timeouts that have led to small segments may instead come from a peer that is only late.
      if (black_holes_.get_segment_size(address, now) == SegmentSize::kSmall)
        destination.link->set_expected_delay(PeerLink::kSilenceTimeout);
    }
    return destination.link->shared_from_this();
  }

  [[nodiscard]] Duration extend_reconnect_interval(Duration interval) const {
    if (interval < kMaxReconnectInterval || !options_.identity.is_gateway)
      return std::min(2 * interval, kMaxReconnectInterval);
    return std::min(interval + interval / kOutageDivisor, kMaxGatewayReconnectInterval);
  }

  void declare_identity(PeerLink& link) const {
    if (options_.identity.name.empty()) return;
    proto::IdentifyRequest request;
    request.set_name(options_.identity.name);
    request.set_is_gateway(options_.identity.is_gateway);
    request.set_is_gateway_api(options_.identity.is_gateway_api);
    link.send_notification(get_method_id<proto::IdentifyRequest>(), to_bytes(request.SerializeAsString()));
  }

  static void accept_identity(PeerLink& link, const Frame& frame) {
    proto::IdentifyRequest request;
    if (request.ParseFromArray(frame.payload.data(), static_cast<int>(frame.payload.size()))) {
      link.set_declared_identity(
          {.name = request.name(), .is_gateway = request.is_gateway(), .is_gateway_api = request.is_gateway_api()});
    }
    link.send_response(frame.get_call_header().call_id, SerializedMessage());
  }

  Status check_peer(const PeerLink& link) const {
    return options_.access_policy != nullptr ? options_.access_policy->admit_peer(link.get_peer_identity()) : Status();
  }

  // Only servers listen, so this applies to every outgoing link.
  Status check_server_version(const SoftwareVersion& server_version) const {
    if (server_version.max_protocol_version >= get_cluster_protocol_version()) return absl::OkStatus();
    return absl::FailedPreconditionError(
        fmt::format("the server runs fedpool {}, but the cluster requires protocol version {}; upgrade that server",
                    format_release(server_version), get_cluster_protocol_version()));
  }

  Task<Result<AuthenticatedStream>> connect_to_peer(Address address, SegmentSize segment_size) {
    const TimePoint slow_time =
        runtime_.get_time() + get_round_trip().extend_delay(kSlowHandshakeDuration, kConnectRoundTripCount);
    Result<AuthenticatedStream> stream = co_await connect_by_any_transport(address, segment_size);
    if (runtime_.get_time() > slow_time) black_holes_.record_other_failure(address);
    if (stream.ok()) FEDPOOL_CO_RETURN_IF_ERROR(check_server_version(stream->version.peer));
    co_return stream;
  }

  Task<Result<AuthenticatedStream>> connect_by_any_transport(Address address, SegmentSize segment_size) {
    if (options_.uses_unix_links) {
      // Any local process can take the name of a remote server, so a failed handshake leads to TCP too.
      if (auto stream = co_await connect_and_authenticate(get_unix_address(address)); stream.ok()) co_return stream;
    }
    co_return co_await connect_and_authenticate(std::move(address), segment_size);
  }

  Task<Result<AuthenticatedStream>> connect_and_authenticate(Address address,
                                                             SegmentSize segment_size = SegmentSize::kPathMtu) {
    const Duration timeout = get_round_trip().extend_delay(kConnectTimeout, kConnectRoundTripCount);
    if (segment_size == SegmentSize::kPathMtu)
      segment_size = black_holes_.get_segment_size(address, runtime_.get_time());
    auto stream = co_await runtime_.get_network().connect(std::move(address), timeout, segment_size);
    if (!stream.ok()) co_return absl::UnavailableError(stream.status().message());
    co_return co_await authenticate_stream(runtime_, options_, HandshakeRole::kClient, *std::move(stream),
                                           kClientHandshakeTimeout);
  }

  Task<Result<AuthenticatedStream>> connect_to_self() {
    auto [client_end, server_end] = create_stream_pair(runtime_);
    PeerLink& server_link = add_link(HandshakeRole::kServer, server_end->get_peer_address());
    server_link.start({}, skip_handshake(std::move(server_end)));
    return skip_handshake(std::move(client_end));
  }

  Task<Result<AuthenticatedStream>> skip_handshake(std::unique_ptr<Stream> stream) const {
    co_return AuthenticatedStream{std::move(stream), {}, {options_.version, options_.version.max_protocol_version}};
  }

  void handle_data_frame(const LinkPtr& link, Frame frame) override {
    if (auto& peer_link = static_cast<PeerLink&>(*link); !peer_link.is_admitted()) {
      if (!check_peer(peer_link).ok()) return peer_link.close(absl::StatusCode::kUnavailable, "the peer is refused");
      peer_link.mark_admitted();
    }
    if (frame_handler_ != nullptr) frame_handler_->handle_frame(link, frame.header, std::move(frame.payload));
  }

  void handle_request(PeerLinkPtr link, Frame frame) override {
    const CallHeader header = frame.get_call_header();
    if (header.method_id == get_method_id<proto::IdentifyRequest>()) return accept_identity(*link, frame);
    if (options_.access_policy != nullptr) {
      const Status status = options_.access_policy->admit_request(link, header.method_id, frame.payload);
      if (!status.ok()) return link->send_response(header.call_id, status);
    }
    methods_.dispatch_request(std::move(link), std::move(frame));
  }

  void handle_link_close(const PeerLinkPtr& link) override {
    links_.erase(link->get_link_id());
    log_link_close(link->get_close_error());
    release_destination(*link);
    if (frame_handler_ != nullptr) frame_handler_->handle_link_close(link);
  }

  void release_destination(const PeerLink& link) {
    const auto position = destinations_.find(link.get_peer_address());
    if (position == destinations_.end() || position->second.link != &link) return;
    Destination& destination = position->second;
    destination.link = nullptr;
    if (link.has_timed_out()) {
      black_holes_.record_timeout(link.get_peer_address(), runtime_.get_time());
    } else {
      black_holes_.record_other_failure(link.get_peer_address());
    }
    if (link.has_received_input()) destination.reconnect_interval = kMinReconnectInterval;
    destination.expiry_timer.emplace(
        runtime_, [this, address = &position->first] { destinations_.erase(destinations_.find(*address)); });
    destination.expiry_timer->start_after(kDestinationLifetime);
  }

  // A command reports the error itself.
  void log_link_close(const Status& error) {
    if (absl::IsUnavailable(error) || is_command() || runtime_.get_time() < next_refusal_log_time_) {
      return log_debug("link closed: {}", get_message(error));
    }
    next_refusal_log_time_ = runtime_.get_time() + kRefusalLogInterval;
    log_warning("link refused: {}", get_message(error));
  }

  Runtime& runtime_;
  EndpointOptions options_;
  std::optional<HostLink> host_link_;
  FrameHandler* frame_handler_ = nullptr;
  MethodTable methods_;
  uint64_t last_link_id_ = 0;
  absl::btree_map<uint64_t, PeerLinkPtr> links_;
  absl::node_hash_map<Address, Destination> destinations_;
  BlackHoleDetector black_holes_;
  TimePoint next_refusal_log_time_ = TimePoint::min();
  std::vector<std::unique_ptr<Listener>> listeners_;
};

}  // namespace

Result<std::unique_ptr<Endpoint>> create_endpoint(Runtime& runtime, EndpointOptions options) {
  auto endpoint = std::make_unique<NetworkEndpoint>(runtime, std::move(options));
  FEDPOOL_RETURN_IF_ERROR(endpoint->start_listening());
  return endpoint;
}

}  // namespace fedpool::rpc

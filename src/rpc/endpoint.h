#pragma once

#include <algorithm>
#include <functional>
#include <memory>
#include <optional>
#include <string>

#include "base/buffer.h"
#include "base/checksum.h"
#include "base/ids.h"
#include "base/status.h"
#include "base/task.h"
#include "base/units.h"
#include "rpc/attached_data.h"
#include "rpc/cluster_secret.h"
#include "rpc/connection_budget.h"
#include "rpc/known_servers.h"
#include "rpc/software_version.h"
#include "runtime/condition.h"

namespace fedpool::rpc {

inline constexpr size_t kMaxFrameHeaderBytes = 1 * kMiB;
// Also the limit of a serialized request or response.
inline constexpr size_t kMaxFramePayloadBytes = 32 * kMiB;
// A link closes if its peer leaves more than this unread.
inline constexpr size_t kMaxPendingWriteBytes = 128 * kMiB;

template <typename Request>
uint32_t get_method_id() {
  static const uint32_t method_id = compute_crc32c(to_bytes(Request().GetTypeName()));
  return method_id;
}

// Who opened a link. A holder of the cluster secret declares this, and the holder of a gateway credential proves it.
struct PeerIdentity {
  std::string name;  // Empty for a server.
  bool is_gateway = false;
  std::optional<uint32_t> credential_generation;
  // The HTTP API of the gateway `name`, which may administer the cluster until that gateway is revoked.
  bool is_gateway_api = false;
};

struct HostLink;

struct LinkVersion {
  SoftwareVersion peer;
  uint16_t protocol_version = 0;  // The highest that both sides support.
};

struct LinkReview {
  size_t closed_count = 0;
  std::string secondary_key_peer;  // The name or address of a peer whose link does not use the primary key.
};
// For a call whose handler does not wait, and before a second server is asked. Both grow with the round trips.
inline constexpr Duration kCallTimeout = 2s;
inline constexpr Duration kHedgeDelay = 25ms;

// One authenticated connection. A closed link stays closed; Endpoint::get_link then returns a new one.
class Link {
 public:
  virtual ~Link() = default;

  // Queues a one-way data frame; copies `header` but not `payload`. Frames arrive in order until the link closes.
  virtual void send_frame(ByteSpan header, Buffer payload) = 0;
  // Queues a data frame that gets no answer. It shares the packet of the next other frame, or is sent after
  // `max_delay`.
  virtual void defer_frame(ByteSpan header, Duration max_delay) = 0;
  // False while connecting.
  [[nodiscard]] virtual bool is_closed() const = 0;
  [[nodiscard]] virtual size_t get_pending_write_bytes() const = 0;
  // Closes the link, and discards its pending writes.
  virtual void abort_connection() {}
  // Sends a ping, and returns by how much its round trip exceeds the lowest recent one, at most `limit`. That is its
  // wait for links and processors. The caller must hold a reference to the link until the task ends.
  virtual Task<Duration> measure_queueing_delay(Duration /*limit*/) { co_return 0s; }
  [[nodiscard]] virtual const Address& get_peer_address() const = 0;
  [[nodiscard]] virtual const PeerIdentity& get_peer_identity() const = 0;
  // All zero while connecting.
  [[nodiscard]] virtual const LinkVersion& get_version() const = 0;
};

using LinkPtr = std::shared_ptr<Link>;

// Callbacks run from the event loop, never inside a Link or Endpoint method.
class FrameHandler {
 public:
  virtual ~FrameHandler() = default;

  // `header` is valid only during the call, and has no particular alignment.
  virtual void handle_frame(const LinkPtr& link, ByteSpan header, Buffer payload) = 0;
  virtual void handle_link_close(const LinkPtr& link) = 0;
};

// Destruction unregisters a method and cancels its running handlers.
class MethodRegistration {
 public:
  virtual ~MethodRegistration() = default;
};

using Registration = std::unique_ptr<MethodRegistration>;

// The peer links of one process: Protobuf calls for control, and data frames for block I/O.
// A method is a request message with a nested message `Response`, and is identified by its type name.
class Endpoint {
 public:
  virtual ~Endpoint() = default;

  // Returns the PeerIdentity::name under which the servers know this process.
  [[nodiscard]] virtual std::string get_local_name() const { return ""; }

  // Returns the outgoing link to `address`, and connects in the background if there is none.
  // An idle link is closed only while no caller holds a reference to it.
  virtual LinkPtr get_link(const Address& address) = 0;
  // As get_link(), but always connects anew, and no call uses that link.
  virtual LinkPtr open_extra_link(const Address& address) { return get_link(address); }
  // Sets the receiver of all data frames; nullptr discards them.
  virtual void set_frame_handler(FrameHandler* handler) = 0;
  // Closes the links whose key or peer is no longer accepted, and some outgoing ones that do not use the primary key.
  // Call it about once a second if either can change.
  virtual LinkReview review_links() { return {}; }

  // Returns EndpointOptions::known_servers.
  [[nodiscard]] virtual KnownServers* get_known_servers() const { return nullptr; }
  // Returns the keys of EndpointOptions::secret.
  [[nodiscard]] virtual std::span<const SecretKey> get_keys() const { return {}; }

  // Returns nullptr unless EndpointOptions::link declares a rate.
  virtual HostLink* get_host_link() { return nullptr; }

  RoundTripEstimator& get_round_trip() { return round_trip_; }

  // Whether this process knows that every server supports kGatedProtocolVersion. Gateways and commands may still be
  // older; Link::get_version() tells. An open gate never closes, but a process learns of it late: a server by gossip,
  // and any other process when it reads the cluster record. It therefore decides what to send, never what to accept.
  [[nodiscard]] bool is_version_gate_open() const { return cluster_protocol_version_ >= kGatedProtocolVersion; }
  [[nodiscard]] uint32_t get_cluster_protocol_version() const { return cluster_protocol_version_; }
  // Records ClusterRecord.protocol_version. Afterwards, an outgoing link to a server below that version is refused.
  void raise_cluster_protocol_version(uint32_t version) {
    cluster_protocol_version_ = std::max(cluster_protocol_version_, version);
  }

  // Sends `request` once, also to this endpoint's own address. Returns the handler's result, kUnavailable if the link
  // fails, or kDeadlineExceeded. `request` is serialized before this function returns. A background call that needs
  // a new link first waits for the ConnectionBudget, for up to another `timeout`.
  template <typename Request>
  Task<Result<typename Request::Response>> call(const Address& address, const Request& request, Duration timeout,
                                                Priority priority = Priority::kForeground) {
    const auto method = priority == Priority::kBackground ? &Endpoint::call_within_budget : &Endpoint::call_method;
    return parse_response<typename Request::Response>(
        (this->*method)(address, get_method_id<Request>(), request.SerializeAsString(), timeout));
  }

  template <typename Request>
  Task<Result<typename Request::Response>> call(const Address& address, const Request& request,
                                                Priority priority = Priority::kForeground) {
    return call(address, request, round_trip_.extend_delay(kCallTimeout, 2 * kTimeoutRoundTripCount), priority);
  }

  // Repeats an idempotent call that is late on an established link, on a link of its own with small segments. For a
  // caller that cannot wait for the BlackHoleDetector. Fails at once without such a link, and in an overload.
  template <typename Request>
  Task<Result<typename Request::Response>> repeat_call(const Address& address, const Request& request,
                                                       Duration timeout) {
    return parse_response<typename Request::Response>(
        repeat_method_call(address, get_method_id<Request>(), request.SerializeAsString(), timeout));
  }

  // As call(), but does not copy the response's field `data`.
  template <typename Request, typename Response = Request::Response>
  Task<Result<WithAttachedData<Response>>> call_for_data(Address address, Request request, Duration timeout) {
    Result<Buffer> body =
        co_await call_method(std::move(address), get_method_id<Request>(), request.SerializeAsString(), timeout);
    if (!body.ok()) co_return body.status();
    Buffer data = take_last_bytes_field(*body, Response::kDataFieldNumber);
    Result<Response> response = parse_message<Response>(*std::move(body));
    if (!response.ok()) co_return response.status();
    co_return WithAttachedData<Response>{*std::move(response), std::move(data)};
  }

  // `handler(Request)` or `handler(Request, LinkPtr)` returns a Task<Result<>> of Request::Response, or of
  // WithAttachedData<Request::Response>. Handlers run concurrently, and to completion even if the caller disconnects.
  template <typename Request, typename Handler>
  [[nodiscard]] Registration serve(Handler handler) {
    return register_method(get_method_id<Request>(), [handler = std::move(handler)](Buffer body, LinkPtr link) {
      return run_handler<Request>(handler, std::move(body), std::move(link));
    });
  }

 protected:
  using MethodHandler = std::function<Task<Result<SerializedMessage>>(Buffer body, LinkPtr link)>;

  virtual Task<Result<Buffer>> call_method(Address address, uint32_t method_id, std::string body, Duration timeout) = 0;
  virtual Task<Result<Buffer>> repeat_method_call(Address address, uint32_t /*method_id*/, std::string /*body*/,
                                                  Duration /*timeout*/) {
    co_return absl::UnavailableError(address + ": there is no second link");
  }
  virtual Registration register_method(uint32_t method_id, MethodHandler handler) = 0;
  [[nodiscard]] virtual bool has_link(const Address& address) const = 0;
  virtual Scheduler& get_scheduler() = 0;

 private:
  Task<Result<Buffer>> call_within_budget(Address address, uint32_t method_id, std::string body, Duration timeout);

  template <typename Message>
  static Result<Message> parse_message(Buffer body) {
    Message message;
    if (message.ParseFromArray(body.data(), static_cast<int>(body.size()))) return message;
    return absl::InvalidArgumentError("malformed message of type " + message.GetTypeName());
  }

  RoundTripEstimator round_trip_;
  ConnectionBudget connection_budget_;
  uint32_t cluster_protocol_version_ = 0;

  template <typename Response>
  static Task<Result<Response>> parse_response(Task<Result<Buffer>> pending_call) {
    Result<Buffer> body = co_await pending_call;
    if (!body.ok()) co_return body.status();
    co_return parse_message<Response>(*std::move(body));
  }

  template <typename Request, typename Handler>
  static auto invoke_handler(const Handler& handler, Request& request, LinkPtr& link) {
    if constexpr (std::is_invocable_v<Handler, Request, LinkPtr>) {
      return handler(std::move(request), std::move(link));
    } else {
      return handler(std::move(request));
    }
  }

  template <typename Request, typename Handler>
  static Task<Result<SerializedMessage>> run_handler(const Handler& handler, Buffer body, LinkPtr link) {
    Result<Request> request = parse_message<Request>(std::move(body));
    if (!request.ok()) co_return request.status();
    const auto response = co_await invoke_handler(handler, *request, link);
    if (!response.ok()) co_return response.status();
    co_return serialize_message(*response);
  }
};

}  // namespace fedpool::rpc

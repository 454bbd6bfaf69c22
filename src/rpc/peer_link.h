#pragma once

#include <absl/container/btree_map.h>

#include "base/task_scope.h"
#include "base/windowed_minimum.h"
#include "rpc/endpoint.h"
#include "rpc/frame.h"
#include "rpc/handshake.h"
#include "runtime/condition.h"

namespace fedpool::rpc {

class PeerLink;
using PeerLinkPtr = std::shared_ptr<PeerLink>;

// Frames, calls and failure detection on one connection.
//
// The client side detects a dead connection: while it awaits an answer it pings a silent peer, and closes the link
// after kSilenceTimeout. Otherwise TCP's exponential retransmission delay would outlast a partition by as long again.
// In an overload that timeout grows up to fourfold, because each closed link costs another handshake. It also starts
// later after a slow handshake, for as long as the pings stay slow, because the peer alone may be overloaded.
class PeerLink final : public Link, public std::enable_shared_from_this<PeerLink>, private StreamHandler {
 public:
  static constexpr Duration kPingInterval = 500ms;
  static constexpr Duration kSilenceTimeout = 3s;
  static constexpr Duration kIdleTimeout = 60s;  // Longer than the interval of any periodic call.

  // Holds exactly one reference to each open link. Callbacks run from the event loop.
  class Owner {
   public:
    virtual ~Owner() = default;
    virtual void handle_data_frame(const LinkPtr& link, Frame frame) = 0;
    virtual void handle_request(PeerLinkPtr link, Frame frame) = 0;
    virtual void handle_link_close(const PeerLinkPtr& link) = 0;
  };

  PeerLink(Scheduler& scheduler, Owner& owner, RoundTripEstimator& round_trip, HostLink* host_link, HandshakeRole role,
           Address peer_address, uint64_t link_id);

  // Runs `connection` after `delay`. Frames are queued until it completes.
  void start(Duration delay, Task<Result<AuthenticatedStream>> connection);
  void close(absl::StatusCode code, std::string_view reason);
  // Closes the link without a callback to the owner.
  void shut_down();

  void send_frame(ByteSpan header, Buffer payload) override;
  void defer_frame(ByteSpan header, Duration max_delay) override;
  [[nodiscard]] bool is_closed() const override { return !close_error_.ok(); }
  [[nodiscard]] size_t get_pending_write_bytes() const override;
  void abort_connection() override { close(absl::StatusCode::kUnavailable, "the send queue was discarded"); }
  Task<Duration> measure_queueing_delay(Duration limit) override;

  // The caller must hold a reference to the link until the task ends.
  Task<Result<Buffer>> call(uint32_t method_id, std::string body, Duration timeout);
  // Sends a request whose response is discarded.
  void send_notification(uint32_t method_id, ByteSpan body);
  void send_response(uint64_t call_id, const Result<SerializedMessage>& response);

  [[nodiscard]] bool has_pending_calls() const { return !pending_calls_.empty(); }
  [[nodiscard]] uint64_t get_link_id() const { return link_id_; }
  [[nodiscard]] const Address& get_peer_address() const override { return peer_address_; }
  [[nodiscard]] const PeerIdentity& get_peer_identity() const override { return peer_identity_; }
  [[nodiscard]] const LinkVersion& get_version() const override { return version_; }
  // Has no effect on an identity that the handshake has proved.
  void set_declared_identity(PeerIdentity identity);
  // Whether the access policy has admitted get_peer_identity().
  [[nodiscard]] bool is_admitted() const { return is_admitted_; }
  void mark_admitted() { is_admitted_ = true; }
  // See AuthenticatedStream. 0 while connecting.
  [[nodiscard]] uint32_t get_key_fingerprint() const { return key_fingerprint_; }
  [[nodiscard]] bool is_outgoing() const { return role_ == HandshakeRole::kClient; }
  [[nodiscard]] const Status& get_close_error() const { return close_error_; }
  [[nodiscard]] bool is_established() const { return stream_ != nullptr; }
  [[nodiscard]] bool has_received_input() const { return last_input_time_ != TimePoint::min(); }
  // Whether the link was established, and then closed after kSilenceTimeout.
  // Call before the handshake ends. Has the effect of a handshake that takes `delay`.
  void set_expected_delay(Duration delay) { expected_delay_ = delay; }
  [[nodiscard]] bool has_timed_out() const { return silent_check_count_ >= kSilenceTimeout / kPingInterval; }

 private:
  struct PendingCall {
    Condition completed;
    std::optional<Result<Buffer>> response;
  };

  Task<> establish(Duration delay, Task<Result<AuthenticatedStream>> connection);
  // The payload is a copy of `payload_prefix`, followed by `payload_suffix`.
  void write_frame(FrameType type, ByteSpan header = {}, ByteSpan payload_prefix = {}, Buffer payload_suffix = {});
  void write_deferred_frames();
  void handle_data(Buffer data) override;
  void handle_close(Status status) override;
  void dispatch_frame(const LinkPtr& self, Frame frame);
  void complete_call(Frame frame);
  void maybe_send_ping();
  [[nodiscard]] bool is_ping_overdue() const;
  void handle_pong();
  void report_progress();
  void record_answer_delay(Duration delay);
  void schedule_liveness_check();
  void check_liveness();
  void release_resources();

  Scheduler& scheduler_;
  Owner& owner_;
  RoundTripEstimator& round_trip_;
  HostLink* host_link_;  // Null without a declared rate, and for a connection that stays on this host.
  HandshakeRole role_;
  Address peer_address_;
  uint64_t link_id_;
  PeerIdentity peer_identity_;
  LinkVersion version_;
  bool is_admitted_ = false;
  uint32_t key_fingerprint_ = 0;

  std::unique_ptr<Stream> stream_;  // Null while connecting.
  ByteQueue queued_output_;         // Used while connecting.
  ByteQueue input_;
  Status close_error_;
  std::string deferred_frames_;
  TimePoint deferral_deadline_;
  Timer deferral_timer_{scheduler_, [this] { write_deferred_frames(); }};

  uint64_t last_call_id_ = 0;
  absl::btree_map<uint64_t, PendingCall*> pending_calls_;

  std::optional<TimePoint> ping_time_;  // Of the unanswered ping.
  Condition pong_received_{scheduler_};
  WindowedMinimum round_trips_{30s};

  TimePoint last_input_time_ = TimePoint::min();
  TimePoint next_progress_report_time_ = TimePoint::min();
  bool is_answer_expected_ = false;   // A frame was sent after the last input.
  TimePoint answer_wait_start_time_;  // When the first of those was sent.
  bool is_idle_ = false;              // liveness_timer_ measures kIdleTimeout.
  int silent_check_count_ = 0;
  Duration expected_delay_{};
  TimePoint late_answer_time_ = TimePoint::min();  // Until then, a silence is explained by the latest late answer.

  Timer early_input_timer_;
  Timer liveness_timer_;
  Timer close_timer_;
  TaskScope tasks_;
};

}  // namespace fedpool::rpc

#include "rpc/peer_link.h"

#include <absl/cleanup/cleanup.h>

#include "base/check.h"
#include "base/test_hooks.h"
#include "rpc/call_errors.h"
#include "rpc/link_shaper.h"

namespace fedpool::rpc {
namespace {

constexpr int kHandshakeRoundTripCount = 3;
constexpr int kPingRoundTripCount = 8;
constexpr Duration kMaxAnswerDelay = 20s;

using LivenessTick = std::chrono::duration<int64_t, std::ratio<1, 20>>;

Status make_message_size_error(size_t byte_count) {
  return absl::ResourceExhaustedError(
      fmt::format("a message of {} bytes exceeds the limit of {} bytes", byte_count, kMaxFramePayloadBytes));
}

Status make_timeout_error(const Address& address, Duration timeout) {
  return absl::DeadlineExceededError(fmt::format("{}: no response within {} ms", address, timeout / 1ms));
}

}  // namespace

PeerLink::PeerLink(Scheduler& scheduler, Owner& owner, RoundTripEstimator& round_trip, HostLink* host_link,
                   HandshakeRole role, Address peer_address, uint64_t link_id)
    : scheduler_(scheduler),
      owner_(owner),
      round_trip_(round_trip),
      host_link_(host_link),
      role_(role),
      peer_address_(std::move(peer_address)),
      link_id_(link_id),
      early_input_timer_(scheduler, [this] { handle_data({}); }),
      liveness_timer_(scheduler, [this] { check_liveness(); }),
      close_timer_(scheduler, [this] {
        release_resources();
        owner_.handle_link_close(shared_from_this());
      }) {}

void PeerLink::start(Duration delay, Task<Result<AuthenticatedStream>> connection) {
  tasks_.spawn(establish(delay, std::move(connection)));
}

Task<> PeerLink::establish(Duration delay, Task<Result<AuthenticatedStream>> connection) {
  if (delay > Duration::zero()) co_await sleep_for(scheduler_, delay);
  const TimePoint start_time = scheduler_.get_time();
  Result<AuthenticatedStream> result = co_await connection;
  if (!result.ok()) co_return close(result.status().code(), get_message(result.status()));
  version_ = result->version;
  key_fingerprint_ = result->key_fingerprint;
  if (const auto& subject = result->subject) {
    peer_identity_ = {.name = subject->name, .is_gateway = true, .credential_generation = subject->generation};
  }
  stream_ = std::move(result->stream);
  stream_->set_handler(*this);
  if (host_link_ != nullptr) {
    const auto& is_on_same_host = host_link_->options.is_on_same_host;
    if (is_on_same_host ? is_on_same_host(stream_->get_peer_address()) : stream_->is_local()) host_link_ = nullptr;
  }
  while (!queued_output_.empty()) stream_->write(queued_output_.take_buffer());
  if (role_ == HandshakeRole::kClient) {
    const TimePoint now = scheduler_.get_time();
    round_trip_.add_sample(peer_address_, (now - start_time) / kHandshakeRoundTripCount);
    record_answer_delay(std::max(now - start_time, expected_delay_));
    schedule_liveness_check();
  }
  input_.push(std::move(result->early_input));
  if (!input_.empty()) early_input_timer_.post();
}

void PeerLink::set_declared_identity(PeerIdentity identity) {
  if (peer_identity_.credential_generation) return;
  peer_identity_ = std::move(identity);
  is_admitted_ = false;
}

void PeerLink::send_frame(ByteSpan header, Buffer payload) {
  FEDPOOL_CHECK(header.size() <= kMaxFrameHeaderBytes && payload.size() <= kMaxFramePayloadBytes,
                "header_bytes={} payload_bytes={}", header.size(), payload.size());
  write_frame(FrameType::kData, header, {}, std::move(payload));
}

void PeerLink::defer_frame(ByteSpan header, Duration max_delay) {
  FEDPOOL_CHECK(header.size() <= kMaxFrameHeaderBytes, "header_bytes={}", header.size());
  if (is_closed()) return;
  const FramePrefix prefix{FrameType::kData, static_cast<uint32_t>(header.size()), 0};
  deferred_frames_.append(to_text(get_object_bytes(prefix))).append(to_text(header));
  if (max_delay <= Duration::zero()) return write_deferred_frames();
  const TimePoint deadline = scheduler_.get_time() + max_delay;
  if (deferral_timer_.is_pending() && deferral_deadline_ <= deadline) return;
  deferral_deadline_ = deadline;
  deferral_timer_.start_at(deadline);
}

void PeerLink::write_deferred_frames() {
  deferral_timer_.cancel();
  const std::string frames = std::exchange(deferred_frames_, {});
  if (is_closed()) return;
  if (!stream_) return queued_output_.push_copy(to_bytes(frames));
  if (host_link_ != nullptr) host_link_->outgoing.record_frame(frames.size());
  stream_->write_copy(to_bytes(frames));
}

size_t PeerLink::get_pending_write_bytes() const {
  return stream_ ? stream_->get_pending_write_bytes() : queued_output_.size();
}

void PeerLink::write_frame(FrameType type, ByteSpan header, ByteSpan payload_prefix, Buffer payload_suffix) {
  if (get_pending_write_bytes() > kMaxPendingWriteBytes)
    close(absl::StatusCode::kUnavailable, "the send queue is full");
  if (is_closed()) return;
  if (!deferred_frames_.empty()) write_deferred_frames();
  const FramePrefix prefix{type, static_cast<uint32_t>(header.size()),
                           static_cast<uint32_t>(payload_prefix.size() + payload_suffix.size())};
  if (stream_) {
    if (host_link_ != nullptr) host_link_->outgoing.record_frame(prefix.header_bytes + prefix.payload_bytes);
    stream_->write_copy(get_object_bytes(prefix));
    if (!header.empty()) stream_->write_copy(header);
    if (!payload_prefix.empty()) stream_->write_copy(payload_prefix);
    if (!payload_suffix.empty()) stream_->write(std::move(payload_suffix));
  } else {
    queued_output_.push_copy(get_object_bytes(prefix));
    queued_output_.push_copy(header);
    queued_output_.push_copy(payload_prefix);
    queued_output_.push(std::move(payload_suffix));
  }
  if (!std::exchange(is_answer_expected_, true)) answer_wait_start_time_ = scheduler_.get_time();
  if (std::exchange(is_idle_, false)) schedule_liveness_check();
}

Task<Result<Buffer>> PeerLink::call(uint32_t method_id, std::string body, Duration timeout) {
  if (body.size() > kMaxFramePayloadBytes) co_return make_message_size_error(body.size());
  const TimePoint deadline = scheduler_.get_time() + timeout;
  if (stream_ && is_answer_expected_ && scheduler_.get_time() >= answer_wait_start_time_ + kPingInterval)
    maybe_send_ping();
  // A request behind an overdue ping would only lengthen that queue, and repeated calls would do so without a bound.
  while (is_ping_overdue() && !is_closed()) {
    if (!co_await pong_received_.wait_until(deadline)) co_return make_timeout_error(peer_address_, timeout);
  }
  const CallHeader header{.call_id = ++last_call_id_, .method_id = method_id};
  write_frame(FrameType::kRequest, get_object_bytes(header), to_bytes(body));

  PendingCall call{Condition(scheduler_)};
  pending_calls_.emplace(header.call_id, &call);
  const absl::Cleanup unregister_call = [&] { pending_calls_.erase(header.call_id); };
  if (!is_closed()) co_await call.completed.wait_until(deadline);
  // An occasional call should not cost a second wake-up, only to find the link idle.
  if (call.response && !is_closed() && !is_answer_expected_ && pending_calls_.size() == 1 && !ping_time_) {
    is_idle_ = true;
    liveness_timer_.start_after(kIdleTimeout);
  }
  if (call.response) co_return *std::move(call.response);
  if (is_closed()) co_return close_error_;
  co_return make_timeout_error(peer_address_, timeout);
}

void PeerLink::send_notification(uint32_t method_id, ByteSpan body) {
  const CallHeader header{.call_id = ++last_call_id_, .method_id = method_id};
  write_frame(FrameType::kRequest, get_object_bytes(header), body);
}

void PeerLink::send_response(uint64_t call_id, const Result<SerializedMessage>& response) {
  const CallHeader header{.call_id = call_id, .status_code = static_cast<uint32_t>(response.status().code())};
  if (!response.ok())
    return write_frame(FrameType::kResponse, get_object_bytes(header), to_bytes(encode_call_error(response.status())));
  const size_t byte_count = response->prefix.size() + response->attached_data.size();
  if (byte_count > kMaxFramePayloadBytes) return send_response(call_id, make_message_size_error(byte_count));
  write_frame(FrameType::kResponse, get_object_bytes(header), to_bytes(response->prefix), response->attached_data);
}

void PeerLink::handle_data(Buffer data) {
  const LinkPtr self = shared_from_this();
  last_input_time_ = scheduler_.get_time();
  is_answer_expected_ = false;
  silent_check_count_ = 0;
  input_.push(std::move(data));
  while (!is_closed() && !input_.empty()) {
    Result<std::optional<Frame>> frame = take_frame(input_);
    if (!frame.ok()) return close(absl::StatusCode::kUnavailable, get_message(frame.status()));
    if (!*frame) return report_progress();
    stream_->record_received_payload((*frame)->payload.size());
    if (host_link_ != nullptr && (*frame)->type != FrameType::kResponse)
      host_link_->incoming.record_frame((*frame)->header.size() + (*frame)->payload.size());
    dispatch_frame(self, **std::move(frame));
  }
}

void PeerLink::handle_close(Status status) {
  close(absl::StatusCode::kUnavailable, status.ok() ? "the peer closed the connection" : get_message(status));
}

void PeerLink::dispatch_frame(const LinkPtr& self, Frame frame) {
  switch (frame.type) {
    case FrameType::kData:
      return owner_.handle_data_frame(self, std::move(frame));
    case FrameType::kRequest:
      return owner_.handle_request(shared_from_this(), std::move(frame));
    case FrameType::kResponse:
      return complete_call(std::move(frame));
    case FrameType::kPing:
      return write_frame(FrameType::kPong);
    case FrameType::kPong:
      return handle_pong();
  }
}

void PeerLink::complete_call(Frame frame) {
  const CallHeader header = frame.get_call_header();
  const auto position = pending_calls_.find(header.call_id);
  if (position == pending_calls_.end()) return;
  PendingCall& call = *position->second;
  if (header.status_code == 0) {
    call.response = std::move(frame.payload);
  } else {
    call.response = decode_call_error(static_cast<absl::StatusCode>(header.status_code), frame.payload);
  }
  call.completed.notify_all();
}

Task<Duration> PeerLink::measure_queueing_delay(Duration limit) {
  if (!stream_ || is_closed()) co_return 0s;
  maybe_send_ping();
  const TimePoint start_time = *ping_time_;
  co_await pong_received_.wait_until(start_time + std::min(round_trips_.get_minimum(), kPingInterval) + limit);
  const Duration round_trip = scheduler_.get_time() - start_time;
  co_return std::min(round_trip - std::min(round_trip, round_trips_.get_minimum()), limit);
}

// A further ping cannot be answered sooner than the first.
void PeerLink::maybe_send_ping() {
  if (ping_time_) return;
  ping_time_ = scheduler_.get_time();
  write_frame(FrameType::kPing);
}

bool PeerLink::is_ping_overdue() const { return ping_time_ && scheduler_.get_time() >= *ping_time_ + kPingInterval; }

void PeerLink::handle_pong() {
  if (!ping_time_) return;
  record_answer_delay(last_input_time_ - *ping_time_);
  round_trips_.add_sample(last_input_time_ - *std::exchange(ping_time_, std::nullopt), last_input_time_);
  pong_received_.notify_all();
}

// On a slow network the client's pings wait behind its large frames, so the server answers before they arrive.
void PeerLink::report_progress() {
  if (role_ == HandshakeRole::kClient || last_input_time_ < next_progress_report_time_) return;
  next_progress_report_time_ = last_input_time_ + kPingInterval;
  write_frame(FrameType::kPong);
}

void PeerLink::record_answer_delay(Duration delay) {
  late_answer_time_ = scheduler_.get_time() + std::min(2 * delay, kMaxAnswerDelay);
}

void PeerLink::schedule_liveness_check() {
  const TimePoint deadline = scheduler_.get_time() + round_trip_.extend_delay(kPingInterval, kPingRoundTripCount);
  // The checks of all links that are not silent share wake-ups.
  liveness_timer_.start_at(ping_time_ ? deadline : std::chrono::ceil<LivenessTick>(deadline));
}

// Counts checks instead of elapsed time, so that a pause of this process does not close the link.
void PeerLink::check_liveness() {
  const Duration silence = has_received_input() ? scheduler_.get_time() - last_input_time_ : Duration::max();
  // Input after a ping does not show that the ping has arrived, and later calls wait for its answer.
  if (!is_answer_expected_ && pending_calls_.empty() && !ping_time_) {
    if (is_idle_ && silence >= kIdleTimeout && weak_from_this().use_count() == 1) {
      return close(absl::StatusCode::kUnavailable, "the link is idle");
    }
    is_idle_ = true;
    return liveness_timer_.start_after(kIdleTimeout);
  }
  if (silence >= kPingInterval) {
    if (scheduler_.get_time() >= late_answer_time_) ++silent_check_count_;
    if (has_timed_out()) {
      FEDPOOL_COVER("rpc.silent_link_closed");
      return close(absl::StatusCode::kUnavailable, "the peer does not respond");
    }
    maybe_send_ping();
  }
  schedule_liveness_check();
}

void PeerLink::close(absl::StatusCode code, std::string_view reason) {
  if (is_closed()) return;
  close_error_ = Status(code, fmt::format("{}: {}", peer_address_, reason));
  close_timer_.post();
  pong_received_.notify_all();
  for (const auto& [call_id, call] : pending_calls_) call->completed.notify_all();
}

void PeerLink::shut_down() {
  close(absl::StatusCode::kUnavailable, "the endpoint was destroyed");
  close_timer_.cancel();
  release_resources();
}

void PeerLink::release_resources() {
  tasks_.cancel_all();
  early_input_timer_.cancel();
  liveness_timer_.cancel();
  deferral_timer_.cancel();
  stream_.reset();
  queued_output_.clear();
  input_.clear();
}

}  // namespace fedpool::rpc

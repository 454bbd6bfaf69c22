#include "nbd/transmission.h"

namespace fedpool::nbd {
namespace {

// An estimate of the coroutine frames of one request.
constexpr uint64_t kRequestStateBytes = 4 * kKiB;
// No further read starts beyond this many bytes of reads and unsent replies, which a client can hold for any time.
constexpr uint64_t kMaxReadAheadBytes = 32 * kMiB;
// Further parts would only wait in memory, and receiving them in a burst would delay the other connections.
constexpr uint64_t kMaxPoolBacklogBytes = 16 * kMiB;
// A request that stays the oldest for this long waits for a quorum, and must not hide the requests behind it.
constexpr Duration kBacklogTimeout = 2s;
// A connection that is not reading gets no notification when its peer closes.
constexpr Duration kAdmissionPollInterval = 20ms;

// The time for a confirmed write to take its shard back from another gateway.
constexpr Duration kTakeoverDuration = 2s;

// A write starts only if the connection was open this recently. Each check costs a system call.
constexpr Duration kMaxOpenCheckAge = 1ms;
constexpr Duration kIdlePollInterval = 2s;
// Well below the 30 s after which Linux abandons a connection.
constexpr Duration kDisconnectGracePeriod = 10s;
// The time for a client to read the replies that its host has received.
constexpr Duration kLingerDuration = 100ms;
constexpr Duration kDeliveryPollInterval = 1ms;
// More than a kernel buffers for one socket.
constexpr size_t kMaxFinalInputBytes = 64 * kMiB;

uint64_t get_payload_bytes(const Request& request) {
  return request.command == kCommandWrite ? request.length.value() : 0;
}

bool is_write(const Request& request) {
  return request.command == kCommandWrite || request.command == kCommandTrim || request.command == kCommandWriteZeroes;
}

TimePoint get_grace_end_time(TimePoint open_time, TimePoint completion_time) {
  if (FEDPOOL_PLANTED_BUG("nbd.no_grace_period")) return TimePoint::min();
  if (FEDPOOL_PLANTED_BUG("nbd.endless_grace_period")) return TimePoint::max();
  return std::max(open_time, completion_time) + kDisconnectGracePeriod;
}

// `input` starts with `payload_bytes` of a write, followed by requests.
bool contains_disconnect_request(ByteQueue input, uint64_t payload_bytes) {
  while (input.size() >= payload_bytes + sizeof(Request)) {
    input.drop_bytes(payload_bytes);
    const auto request = input.take_value<Request>();
    if (request.command == kCommandDisconnect) return true;
    payload_bytes = get_payload_bytes(request);
  }
  return false;
}

}  // namespace

Transmission::Transmission(Scheduler& scheduler, Channel& channel, const Attachment& attachment,
                           const ServerOptions& options, Usage& pool_usage)
    : scheduler_(scheduler),
      channel_(channel),
      options_(options),
      executor_(scheduler, channel, attachment, *this),
      prober_(
          scheduler, channel.get_stream(), [this] { return executor_.send_probe(); }, attachment.open_time),
      client_name_(attachment.client_name),
      present_fence_number_(attachment.open_fence_number),
      last_open_time_(attachment.open_time),
      poll_timer_(scheduler, [this] { poll_peer(); }),
      memory_(options.memory_limit_bytes, *options.gateway_usage, pool_usage) {
  channel_.set_deadline(TimePoint::max());
  poll_timer_.start_after(kIdlePollInterval);
  executor_.get_volume().add_nbd_connection(client_name_);
}

Transmission::~Transmission() {
  requests_.cancel_all();
  executor_.get_volume().remove_nbd_connection(client_name_);
  if (is_writer_) executor_.get_volume().remove_writer(client_name_, has_client_closed_);
}

Task<> Transmission::serve_requests(std::function<bool()> try_begin_reads) {
  co_await read_requests(std::move(try_begin_reads));
  if (state_ == State::kFinishing) co_await finish_requests();
  // The network can end a TCP connection whose client still runs.
  has_client_closed_ =
      has_disconnect_request_ || (!channel_.get_stream().get_delivery_progress() && channel_.is_peer_closed());
  requests_.cancel_all();
}

void Transmission::stop_reading() {
  is_stop_requested_ = true;
  if (state_ == State::kReading && is_awaiting_header_) set_state(State::kFinishing);
}

void Transmission::set_state(State state) {
  state_ = state;
  channel_.set_deadline(scheduler_.get_time());  // Interrupts a read.
}

bool Transmission::is_disconnected() const {
  return !is_within_grace_period() && channel_.is_peer_closed() && !FEDPOOL_PLANTED_BUG("nbd.ignore_close");
}

// The clock is read before each observation of the open socket, so a later time orders that after the fence.
bool Transmission::is_abandoned(uint64_t fence_number, TimePoint time) const {
  if (FEDPOOL_PLANTED_BUG("nbd.complete_abandoned_write")) return false;
  if (fence_number <= present_fence_number_) return false;
  if (prober_.needs_proofs())
    return prober_.is_reset() && !prober_.has_proof(fence_number) && prober_.get_proven_time() <= time;
  if (channel_.get_stream().is_peer_gone()) return last_open_time_ <= time;
  present_fence_number_ = fence_number;
  return false;
}

bool Transmission::is_within_grace_period() const {
  return has_disconnect_request_ && scheduler_.get_time() < get_grace_end_time(last_open_time_, last_completion_time_);
}

void Transmission::extend_grace_periods(TimePoint time) {
  const TimePoint now = scheduler_.get_time();
  if (now >= get_grace_end_time(last_open_time_, last_completion_time_)) return;
  last_completion_time_ = std::max(last_completion_time_, time);
  if (now >= get_grace_end_time(prober_.get_proven_time(), proven_completion_time_)) return;
  proven_completion_time_ = std::max(proven_completion_time_, time);
}

// A client that has closed only its sending side after DISC may take any time to receive the replies to its reads.
bool Transmission::must_cancel_requests() const {
  return (has_disconnect_request_ ? write_count_ : request_count_) > 0 && is_disconnected();
}

bool Transmission::has_orphaned_requests() const {
  if (has_disconnect_request_ && write_count_ == 0 && is_disconnected()) return false;
  return (state_ == State::kReading || (state_ == State::kFinishing && request_count_ > 0)) &&
         channel_.is_peer_closed();
}

// The peer has closed, so read_requests() soon reaches either DISC or the end of the input, which cancels the caller.
Task<> Transmission::wait_for_final_input() const {
  while (state_ == State::kReading && !has_disconnect_request_) co_await sleep_for(scheduler_, kMaxOpenCheckAge);
}

// A delay of the close in the network does not prolong the grace period. A later connection's read ends it.
bool Transmission::is_confirmed(uint64_t fence_number) const {
  return prober_.has_proof(fence_number) ||
         (prober_.is_reset() && is_within_grace_period() &&
          scheduler_.get_time() < get_grace_end_time(prober_.get_proven_time(), proven_completion_time_) &&
          (prober_.get_proven_time() > later_read_time_ || FEDPOOL_PLANTED_BUG("nbd.ignore_later_read")));
}

Task<Status> Transmission::wait_for_confirmation(uint64_t fence_number, uint64_t fence_count,
                                                 std::optional<Duration> timeout) const {
  const Status status = co_await prober_.wait_for_proof(fence_number, fence_count, timeout);
  // A probe waits behind the replies to reads. Unless they drain, each proof may come after the next takeover.
  if (read_resume_time_ || absl::IsDeadlineExceeded(status)) {
    read_resume_time_ = scheduler_.get_time() + kTakeoverDuration;
  }
  if (!absl::IsCancelled(status)) co_return status;
  co_await wait_for_final_input();
  co_return is_confirmed(fence_number) ? absl::OkStatus() : absl::AbortedError(status.message());
}

// Keeps last_open_time_ current on an idle connection, which distinguishes it from one in a paused process.
void Transmission::poll_peer() {
  poll_timer_.start_after(kIdlePollInterval);
  update_charge();
  prober_.update_proof();
  const TimePoint now = scheduler_.get_time();
  const DeliveryProgress progress = channel_.get_stream().get_delivery_progress().value_or(DeliveryProgress());
  if (!channel_.is_peer_closed()) last_open_time_ = now;
  if (has_disconnect_request_ && has_throttled_write()) extend_grace_periods(now);
  const bool is_ending = has_disconnect_request_ || state_ == State::kFinishing;
  if (progress.is_host_silent || (is_ending && (must_cancel_requests() || (progress.is_reset && is_disconnected())))) {
    set_state(State::kAborted);
  }
}

bool Transmission::check_peer_closed() {
  const TimePoint now = scheduler_.get_time();
  if (now < last_open_time_ + kMaxOpenCheckAge) return channel_.is_closed();
  if (channel_.is_peer_closed()) return true;
  last_open_time_ = now;
  return false;
}

// A client may send requests, then DISC, close its sending side, and still wait for the replies.
Task<> Transmission::inspect_final_input(const Request& request, uint64_t unread_payload_bytes) {
  if (!has_disconnect_request_) {
    co_await channel_.fill_input(kMaxFinalInputBytes);
    has_disconnect_request_ = contains_disconnect_request(channel_.get_input(), unread_payload_bytes);
  }
  const bool is_read_only = has_disconnect_request_ && write_count_ == 0 && !is_write(request);
  if (!is_read_only && is_disconnected()) set_state(State::kAborted);
}

void Transmission::update_charge() {
  memory_.set_held_bytes(request_bytes_ + request_count_ * kRequestStateBytes,
                         channel_.get_stream().get_pending_write_bytes());
}

void Transmission::add_request_bytes(const Request& request, int64_t byte_count) {
  request_bytes_ += byte_count;
  if (request.command == kCommandRead) read_bytes_ += byte_count;
  update_charge();
}

bool Transmission::has_part_backlog() const {
  const TimePoint now = scheduler_.get_time();
  // Requests that time out one after another are no progress.
  return memory_.get_pool_request_bytes() >= kMaxPoolBacklogBytes && now < head_change_time_ + kBacklogTimeout &&
         now >= executor_.get_failure_time() + kBacklogTimeout;
}

bool Transmission::can_admit(const Request& request, uint64_t byte_count) {
  update_charge();
  const uint64_t unsent_bytes = channel_.get_stream().get_pending_write_bytes();
  if (request_count_ == 0 && unsent_bytes == 0) return true;
  if (request.command == kCommandRead) {
    if (read_bytes_ + unsent_bytes >= kMaxReadAheadBytes) return false;
    if (read_resume_time_ && (prober_.has_waiters() || scheduler_.get_time() < *read_resume_time_)) return false;
  }
  if (executor_.can_split(request) && byte_count < request.length && has_part_backlog()) return false;
  return !is_sending_parts_ && request_count_ < options_.max_in_flight_requests && memory_.can_add_bytes(byte_count);
}

Task<> Transmission::wait_for_admission(const Request& request, uint64_t byte_count, uint64_t unread_payload_bytes) {
  is_waiting_for_completion_ = true;
  while (state_ == State::kReading && !can_admit(request, byte_count)) {
    co_await channel_.get_progress_condition().wait_for(kAdmissionPollInterval);
    if (check_peer_closed()) co_await inspect_final_input(request, unread_payload_bytes);
  }
  is_waiting_for_completion_ = false;
}

template <typename Function>
Task<> Transmission::run_request(Request request, uint64_t byte_count, Function execute,
                                 std::shared_ptr<const SplitRequest> whole) {
  const TimePoint now = scheduler_.get_time();
  if (serial_detector_.record_request(now, request_count_ > 0)) {
    scheduler_.poll_until(now + options_.serial_poll_duration);
  }
  if (request_count_++ == 0) progress_time_ = head_change_time_ = now;
  RunningRequest running;
  running_requests_.push_back(running);
  write_count_ += is_write(request);
  if (is_write(request) && !std::exchange(is_writer_, true)) executor_.get_volume().add_writer(client_name_);
  if (!co_await execute(request)) set_state(State::kAborted);
  write_count_ -= is_write(request);
  if (write_count_ == 0) read_resume_time_.reset();
  --request_count_;
  is_sending_parts_ = false;
  progress_time_ = scheduler_.get_time();
  if (&running_requests_.front() == &running) head_change_time_ = progress_time_;
  running.unlink();
  const bool is_answered = state_ != State::kAborted && (whole == nullptr || whole->unfinished_bytes == 0);
  if (has_disconnect_request_ && is_answered) extend_grace_periods(progress_time_);
  add_request_bytes(request, -static_cast<int64_t>(byte_count));
  if (is_waiting_for_completion_) channel_.get_progress_condition().notify_all();
}

// Requests that are already buffered are started without a suspension or a nested coroutine.
Task<> Transmission::read_requests(std::function<bool()> try_begin_reads) {
  ByteQueue& input = channel_.get_input();
  while (state_ == State::kReading) {
    is_awaiting_header_ = true;
    if (is_stop_requested_) co_return set_state(State::kFinishing);
    if (input.size() < sizeof(Request) && !co_await channel_.fill_input(sizeof(Request))) break;
    if (state_ != State::kReading) break;
    is_awaiting_header_ = false;
    auto request = input.take_value<Request>();
    if (request.magic != kRequestMagic) break;
    if (request.command == kCommandDisconnect) {
      has_disconnect_request_ = true;
      co_return set_state(State::kFinishing);
    }
    if (try_begin_reads && (request.command == kCommandRead || request.command == kCommandBlockStatus)) {
      // The earlier connections may wait for a write of this one, and that write in wait_for_final_input().
      while (state_ == State::kReading && !try_begin_reads()) {
        co_await sleep_for(scheduler_, kOrphanPollInterval);
        if (check_peer_closed()) co_await inspect_final_input(request, 0);
      }
      try_begin_reads = nullptr;
    }
    const ErrorCode error = executor_.validate_request(request);
    if (error == kSuccess && request.command == kCommandBlockStatus &&
        !memory_.can_add_bytes(get_buffer_bytes(request))) {
      // The reply may describe a prefix.
      request.length = std::min<uint64_t>(request.length, get_max_status_length(memory_.get_guaranteed_bytes()));
    }
    const uint64_t buffer_bytes = error == kSuccess ? get_buffer_bytes(request) : 0;
    const uint64_t payload_bytes = get_payload_bytes(request);
    channel_.get_stream().record_received_payload(payload_bytes);
    if (buffer_bytes > kBlockBytes && buffer_bytes > memory_.get_guaranteed_bytes() && executor_.can_split(request)) {
      if (!co_await split_request(request)) break;
      continue;
    }
    if (!can_admit(request, buffer_bytes)) co_await wait_for_admission(request, buffer_bytes, payload_bytes);
    if (channel_.is_closed()) co_await inspect_final_input(request, payload_bytes);
    if (state_ != State::kReading) break;
    if (error != kSuccess) {
      if (!co_await channel_.skip_bytes(payload_bytes)) break;
      executor_.send_completion(request, error);
      continue;
    }
    if (request.command == kCommandRead) {
      start_read(request);
      continue;
    }
    add_request_bytes(request, buffer_bytes);
    std::optional<Buffer> payload = input.size() >= payload_bytes ? channel_.take_bytes(payload_bytes)
                                                                  : co_await channel_.read_bytes(payload_bytes);
    if (payload && check_peer_closed()) co_await inspect_final_input(request, 0);
    if (!payload || state_ != State::kReading) break;
    requests_.spawn(
        run_request(request, buffer_bytes, [this, data = *std::move(payload)](const Request& started) mutable {
          return executor_.execute_request(started, std::move(data));
        }));
  }
}

Task<bool> Transmission::split_request(Request request) {
  const auto whole = std::make_shared<SplitRequest>(request);
  const uint64_t part_bytes = std::max(kBlockBytes, memory_.get_guaranteed_bytes() / 4);
  const bool has_payload = request.command == kCommandWrite;
  const uint64_t end = request.offset + request.length;
  if (has_payload && channel_.get_stream().get_delivery_progress()) {
    // One proof then covers all parts. The number of probes between two replies is limited.
    const TimePoint start_time = request_count_ == 0 ? scheduler_.get_time() : head_change_time_;
    co_await executor_.get_volume().acquire_range(request.offset, request.length, start_time + kBacklogTimeout, *this);
  }
  for (uint64_t offset = request.offset; offset < end;) {
    const uint64_t length = get_part_length(request, offset, part_bytes);
    co_await wait_for_admission(request, length, has_payload ? end - offset : 0);
    add_request_bytes(request, length);
    std::optional<Buffer> payload = co_await channel_.read_bytes(has_payload ? length : 0);
    if (payload && check_peer_closed()) co_await inspect_final_input(request, has_payload ? end - offset - length : 0);
    if (!payload || state_ != State::kReading) co_return false;
    auto execute = [this, &whole = *whole, offset, length, data = *std::move(payload)](const Request&) {
      return executor_.execute_part(whole, offset, length, data);
    };
    requests_.spawn(run_request(request, length, std::move(execute), whole));
    offset += length;
  }
  co_return true;
}

void Transmission::start_read(const Request& read) {
  is_sending_parts_ = request_count_ == 0 && read.length > kBlockBytes && !memory_.can_add_bytes(read.length);
  const uint64_t byte_count = is_sending_parts_ ? memory_.get_guaranteed_bytes() : read.length.value();
  add_request_bytes(read, byte_count);
  requests_.spawn(run_request(read, byte_count, [this, byte_count](const Request& request) {
    return is_sending_parts_ ? executor_.execute_read_in_parts(request, byte_count)
                             : executor_.execute_request(request, {});
  }));
}

Task<> Transmission::finish_requests() {
  is_waiting_for_completion_ = true;
  while (state_ == State::kFinishing && request_count_ > 0) {
    co_await channel_.get_progress_condition().wait();
    if (must_cancel_requests()) co_return;
  }
  channel_.set_deadline(TimePoint::max());
  if (state_ == State::kFinishing && co_await channel_.flush_output()) co_await wait_for_delivery();
}

// Input after the close draws a reset, which discards the kernel's unsent replies and fails the client's next send.
Task<> Transmission::wait_for_delivery() {
  const TimePoint start_time = scheduler_.get_time();
  TimePoint busy_time = progress_time_;
  while (state_ == State::kFinishing) {
    const DeliveryProgress progress = channel_.get_stream().get_delivery_progress().value_or(DeliveryProgress());
    const TimePoint now = scheduler_.get_time();
    if (progress.is_reset) co_return;
    if (progress.acknowledged_bytes < progress.sent_bytes) {
      busy_time = now;
    } else if (has_disconnect_request_ || now >= busy_time + kLingerDuration) {
      co_return;
    }
    co_await sleep_for(scheduler_, std::clamp((now - start_time) / 4, kDeliveryPollInterval, kLingerDuration));
  }
}

}  // namespace fedpool::nbd

#include "runtime/linux/movable_stream.h"

#include <atomic>

#include "runtime/linux/socket_stream.h"

namespace fedpool {
namespace {

// The relay stops reading while the handler has not received this much of its input.
constexpr size_t kInputWindowBytes = 2 * kMiB;
// The interval between checks of the relay's pending output doubles while the peer reads nothing.
constexpr Duration kMinProgressInterval = 5ms;
constexpr Duration kMaxProgressInterval = 100ms;
constexpr Duration kProbeProgressDelay = 100us;
// The buffers of one call stay allocated until the relay has sent them all.
constexpr size_t kOutputBytesPerCall = 256 * kKiB;

// A detached stream would lose a close that it has not yet reported.
bool can_detach(const Stream& stream) { return stream.get_pending_write_bytes() == 0 && !stream.is_peer_closed(); }

}  // namespace

struct MovableStream::SharedState {
  // Each of these is used by one thread, and is null after that side's destruction.
  MovableStream* owner;
  std::unique_ptr<Relay> relay;
  std::atomic<size_t> sent_bytes = 0;  // The part of Queues::relay_bytes that the kernel has accepted.
};

// Serves the connection on the other thread.
class MovableStream::Relay final : private StreamHandler {
 public:
  Relay(ThreadChannel& channel, std::shared_ptr<SharedState> shared, const DetachedStream& connection)
      : channel_(channel),
        shared_(std::move(shared)),
        stream_(connection(channel.get_loop())),
        progress_timer_(channel.get_loop(), [this] { report_progress(); }) {
    stream_->set_handler(*this);
  }

  void write_buffers(std::vector<Buffer>&& foreign_buffers) {
    channel_.borrow_buffers(std::move(foreign_buffers), [this](Buffer data) {
      output_bytes_ += data.size();
      stream_->write(std::move(data));
    });
    if (!progress_timer_.is_pending()) progress_timer_.start_after(progress_interval_);
  }

  // The owner counts the probe as one pending byte.
  void send_probe(ByteSpan next_bytes) {
    ++output_bytes_;
    stream_->send_probe(next_bytes);
    progress_timer_.start_after(kProbeProgressDelay);
  }

  void add_input_credit(int64_t byte_count) {
    input_credit_bytes_ += byte_count;
    if (stream_) stream_->set_reading(input_credit_bytes_ > 0);
  }

  void start_move_back() {
    is_moving_back_ = true;
    report_progress();
  }

 private:
  template <typename Function>
  void call_owner(Function function) {
    channel_.send_call([shared = shared_, function = std::move(function)](ThreadChannel&) mutable {
      if (shared->owner != nullptr) function(*shared->owner);
    });
  }

  // Polls, because a stream reports no partial progress, and no drain after its end.
  void report_progress() {
    progress_timer_.cancel();
    const size_t sent_bytes = publish_sent_bytes();
    const bool has_progress = std::exchange(reported_bytes_, sent_bytes) < sent_bytes;
    if (has_progress) call_owner([](MovableStream& owner) { owner.maybe_report_drain(); });
    progress_interval_ = has_progress ? kMinProgressInterval : std::min(2 * progress_interval_, kMaxProgressInterval);
    if (get_pending_bytes() > 0) return progress_timer_.start_after(progress_interval_);
    if (!std::exchange(is_moving_back_, false)) return;
    DetachedStream connection = can_detach(*stream_) ? std::exchange(stream_, nullptr)->detach_connection() : nullptr;
    call_owner([connection = std::move(connection)](MovableStream& owner) { owner.finish_move_back(connection); });
  }

  [[nodiscard]] size_t get_pending_bytes() const { return stream_->get_pending_write_bytes(); }

  // Encryption adds pending bytes, which must not lower the result.
  size_t publish_sent_bytes() {
    const size_t sent_bytes = output_bytes_ - std::min(output_bytes_, get_pending_bytes());
    return shared_->sent_bytes = std::max(shared_->sent_bytes.load(), sent_bytes);
  }

  void handle_drain() override { publish_sent_bytes(); }

  void handle_data(Buffer data) override {
    add_input_credit(-std::ssize(data));
    channel_.send_call([shared = shared_, foreign = std::vector{std::move(data)}](ThreadChannel& channel) mutable {
      channel.borrow_buffers(std::move(foreign), [&](Buffer borrowed) {
        if (shared->owner == nullptr) return;
        shared->owner->queues_->input.push(std::move(borrowed));
        shared->owner->input_timer_.post();
      });
    });
  }

  void handle_close(Status status) override {
    call_owner([status = std::move(status)](MovableStream& owner) {
      owner.queues_->close_status = status;
      owner.input_timer_.post();
    });
  }

  ThreadChannel& channel_;
  std::shared_ptr<SharedState> shared_;
  std::unique_ptr<Stream> stream_;  // Null after it has moved back.
  int64_t input_credit_bytes_ = 0;
  size_t output_bytes_ = 0;
  size_t reported_bytes_ = 0;  // SharedState::sent_bytes at the last report_progress().
  bool is_moving_back_ = false;
  Duration progress_interval_ = kMinProgressInterval;
  Timer progress_timer_;
};

MovableStream::MovableStream(Scheduler& scheduler, std::unique_ptr<Stream> stream)
    : stream_(std::move(stream)),
      is_local_(stream_->is_local()),
      descriptor_(stream_->get_descriptor()),
      peer_address_(stream_->get_peer_address()),
      input_timer_(scheduler, [this] { deliver_input(); }),
      output_timer_(scheduler, [this] { send_output(); }) {}

MovableStream::~MovableStream() {
  if (channel_ != nullptr) destroy_relay();
}

template <typename Function>
void MovableStream::call_relay(Function function) {
  channel_->send_call(
      [shared = shared_, function = std::move(function)](ThreadChannel&) mutable { function(*shared->relay); });
}

void MovableStream::move_to_thread(ThreadChannel& channel) {
  if (handler_ == nullptr || (queues_ && !queues_->input.empty()) || !can_detach(*stream_)) return;
  queues_ = std::make_unique<Queues>();
  channel_ = &channel;
  shared_ = std::make_shared<SharedState>(this);
  channel.send_call(
      [shared = shared_, connection = std::exchange(stream_, nullptr)->detach_connection()](ThreadChannel& own_end) {
        shared->relay = std::make_unique<Relay>(own_end, shared, connection);
        shared->relay->add_input_credit(kInputWindowBytes);
      });
}

void MovableStream::move_back() {
  if (channel_ == nullptr || std::exchange(is_moving_back_, true)) return;
  call_relay([](Relay& relay) { relay.start_move_back(); });
}

void MovableStream::finish_move_back(const DetachedStream& connection) {
  is_moving_back_ = false;
  if (!connection) return send_output();
  stream_ = connection(channel_->get_loop());
  destroy_relay();
  stream_->set_handler(*this);
  update_reading();
  while (!queues_->output.empty()) stream_->write(queues_->output.take_buffer());
}

void MovableStream::destroy_relay() {
  shared_->owner = nullptr;
  std::exchange(channel_, nullptr)->send_call([shared = std::move(shared_)](ThreadChannel&) { shared->relay.reset(); });
}

void MovableStream::set_handler(StreamHandler& handler) {
  handler_ = &handler;
  if (stream_) stream_->set_handler(*this);
}

void MovableStream::set_reading(bool is_enabled) {
  is_reading_ = is_enabled;
  update_reading();
  if (queues_) input_timer_.post();
}

void MovableStream::update_reading() {
  if (stream_) stream_->set_reading(is_reading_ && (!queues_ || queues_->input.empty()));
}

void MovableStream::write(Buffer data) {
  if (stream_) return stream_->write(std::move(data));
  queues_->output.push(std::move(data));
  output_timer_.post();
}

void MovableStream::write_copy(ByteSpan data) {
  if (stream_) return stream_->write_copy(data);
  queues_->output.push_copy(data);
  output_timer_.post();
}

size_t MovableStream::get_pending_write_bytes() const {
  return stream_ ? stream_->get_pending_write_bytes()
                 : queues_->output.size() + queues_->relay_bytes - shared_->sent_bytes;
}

// The relay keeps descriptor_ open until destroy_relay().
bool MovableStream::is_peer_gone() const {
  return stream_ ? stream_->is_peer_gone() : is_socket_peer_gone(descriptor_);
}

bool MovableStream::is_peer_closed() const {
  return stream_ ? stream_->is_peer_closed() : queues_->close_status || is_socket_peer_closed(descriptor_);
}

std::optional<DeliveryProgress> MovableStream::get_delivery_progress() const {
  return get_socket_delivery_progress(descriptor_);
}

bool MovableStream::send_probe(ByteSpan next_bytes) {
  if (stream_) return stream_->send_probe(next_bytes);
  if (is_moving_back_) return false;
  ++queues_->relay_bytes;
  call_relay([bytes = std::string(to_text(next_bytes))](Relay& relay) { relay.send_probe(to_bytes(bytes)); });
  return true;
}

void MovableStream::send_output() {
  ByteQueue& output = queues_->output;
  while (!is_moving_back_ && !output.empty()) {
    std::vector<Buffer> buffers;
    buffers.reserve(std::min(output.get_buffers().size(), kOutputBytesPerCall / kKiB));
    size_t byte_count = 0;
    for (const Buffer& buffer : output.get_buffers()) {
      byte_count += buffers.emplace_back(buffer).size();
      if (byte_count >= kOutputBytesPerCall) break;
    }
    output.drop_bytes(byte_count);
    queues_->relay_bytes += byte_count;
    call_relay([buffers = std::move(buffers)](Relay& relay) mutable { relay.write_buffers(std::move(buffers)); });
  }
}

void MovableStream::maybe_report_drain() {
  if (handler_ != nullptr && get_pending_write_bytes() == 0) handler_->handle_drain();
}

// Makes at most one callback, because the handler may destroy this stream.
void MovableStream::deliver_input() {
  if (handler_ == nullptr || !is_reading_) return;
  Queues& queues = *queues_;
  if (queues.input.empty()) {
    if (queues.close_status) handle_close(*queues.close_status);
    return;
  }
  Buffer data = queues.input.take_buffer();
  queues.unreported_input_bytes += data.size();
  if (channel_ != nullptr && queues.unreported_input_bytes >= kInputWindowBytes / 2) {
    call_relay([byte_count = static_cast<int64_t>(std::exchange(queues.unreported_input_bytes, 0))](Relay& relay) {
      relay.add_input_credit(byte_count);
    });
  }
  update_reading();
  input_timer_.post();
  handle_data(std::move(data));
}

}  // namespace fedpool

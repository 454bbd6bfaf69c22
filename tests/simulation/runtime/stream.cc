#include "simulation/runtime/stream.h"

#include "simulation/runtime/simulation.h"

namespace fedpool::simulation {
namespace {

constexpr size_t kMaxSegmentBytes = 64 * kKiB - 1;
constexpr Duration kMinRetransmissionDelay = 200ms;
constexpr Duration kMaxRetransmissionDelay = 1600ms;
// An idle socket fails this long after its peer has lost power, as with the options of the Linux runtime.
constexpr Duration kKeepAliveTimeout = 60s;

Status make_reset_error() { return absl::UnavailableError("connection reset by peer"); }

// The kernel state of one direction of a connection. It outlives either stream.
class Pipe {
 public:
  Pipe(SimulatedProcess& source, SimulatedProcess& destination, Pipe& reverse, SegmentSize segment_size, bool is_tcp)
      : source_(source),
        destination_(destination),
        simulation_(source.get_simulation()),
        network_(simulation_.get_network()),
        reverse_(reverse),
        segment_size_(segment_size),
        is_tcp_(is_tcp),
        departure_timer_(simulation_, [this] { handle_departure(); }),
        arrival_timer_(simulation_, [this] { handle_arrival(); }) {}

  // `timer` is posted when data or the end of the stream arrives; nullptr closes the reading end.
  void set_reader(Timer* timer) { reader_ = timer; }
  [[nodiscard]] bool has_reader() const { return reader_ != nullptr; }
  // `timer` is posted once, when the window next opens.
  void set_blocked_writer(Timer* timer) { blocked_writer_ = timer; }

  [[nodiscard]] size_t get_window_bytes() const {
    const size_t limit = network_.get_conditions().window_bytes;
    return limit - std::min(limit, unread_bytes_);
  }

  void send_data(Buffer data) {
    TrafficCounters& traffic = network_.get_sent_traffic(source_);
    ++traffic.segment_count;
    traffic.byte_count += data.size();
    source_.charge_segment(data.size());
    unread_bytes_ += data.size();
    sent_bytes_ += data.size();
    send_segment({.data = std::move(data)});
  }

  void send_close(Status status) { send_segment({.close_status = std::move(status)}); }

  // Discards all data and fails the reader at once.
  void reset() {
    departing_.clear();
    in_flight_.clear();
    received_.clear();
    arrival_timer_.cancel();
    close_status_ = make_reset_error();
    is_reset_ = true;
    if (reader_ != nullptr) reader_->post();
  }

  // Ends the stream after the data that has arrived.
  void fail_reader() {
    if (close_status_) return;
    close_status_ = absl::UnavailableError("connection timed out");
    is_reset_ = true;
    if (reader_ != nullptr) reader_->post();
  }

  void stop_retransmission() {
    can_retransmit_ = false;
    if (retransmission_delay_ > kMinRetransmissionDelay) in_flight_.clear();
  }

  [[nodiscard]] bool has_data() const { return !received_.empty(); }
  [[nodiscard]] const std::optional<Status>& get_close_status() const { return close_status_; }

  [[nodiscard]] std::optional<DeliveryProgress> get_progress() const {
    return is_tcp_ ? std::optional<DeliveryProgress>({sent_bytes_, delivered_bytes_, reverse_.is_reset_})
                   : std::nullopt;
  }

  std::shared_ptr<const PeerActivity> watch_source() { return source_activity_ = std::make_shared<PeerActivity>(); }
  [[nodiscard]] PeerActivity* get_source_activity() const { return source_activity_.get(); }

  Buffer take_data() {
    Buffer data = std::move(received_.front().data);
    received_.pop_front();
    destination_.charge_segment(data.size());
    unread_bytes_ -= data.size();
    if (blocked_writer_ != nullptr) std::exchange(blocked_writer_, nullptr)->post();
    return data;
  }

 private:
  struct Segment {
    Buffer data;  // Empty in a FIN or RST.
    Status close_status;
    TimePoint arrival_time;  // In departing_, at the switch.
  };

  void send_segment(Segment segment) {
    simulation_.record_event(segment.data.size());
    if (!is_tcp_) {
      in_flight_.push_back(std::move(segment));
      receive_segment();
      if (reader_ != nullptr) reader_->post();
      return;
    }
    segment.arrival_time = network_.pass_source_link(source_, destination_, segment.data.size());
    departing_.push_back(std::move(segment));
    handle_departure();
  }

  void handle_departure() {
    while (!departing_.empty()) {
      Segment& segment = departing_.front();
      if (segment.arrival_time > simulation_.get_time()) return departure_timer_.start_at(segment.arrival_time);
      segment.arrival_time =
          network_.pass_destination_link(source_, destination_, segment.data.size()) + network_.draw_latency();
      if (in_flight_.empty()) arrival_timer_.start_at(segment.arrival_time);
      in_flight_.splice(in_flight_.end(), departing_, departing_.begin());
    }
  }

  [[nodiscard]] bool exceeds_mtu(const Segment& segment) const {
    return segment_size_ == SegmentSize::kPathMtu && segment.data.size() > network_.get_path_mtu(source_, destination_);
  }

  void handle_arrival() {
    if (!network_.is_reachable(source_, destination_) || exceeds_mtu(in_flight_.front()) ||
        network_.draw_event(network_.get_conditions().loss_probability)) {
      handle_loss();
      return;
    }
    retransmission_delay_ = kMinRetransmissionDelay;
    while (!in_flight_.empty() && in_flight_.front().arrival_time <= simulation_.get_time() &&
           !exceeds_mtu(in_flight_.front())) {
      receive_segment();
    }
    if (!in_flight_.empty()) arrival_timer_.start_at(in_flight_.front().arrival_time);
    if (reader_ != nullptr) reader_->post();
  }

  void handle_loss() {
    if (!can_retransmit_) {
      in_flight_.clear();
      return;
    }
    arrival_timer_.start_after(retransmission_delay_);
    retransmission_delay_ = std::min(2 * retransmission_delay_, kMaxRetransmissionDelay);
  }

  void receive_segment() {
    const Segment& segment = in_flight_.front();
    if (segment.data.empty()) {
      if (!close_status_) close_status_ = segment.close_status;
      is_reset_ |= !segment.close_status.ok();
    } else if (reader_ == nullptr) {
      reverse_.send_close(make_reset_error());
    } else if (!close_status_) {
      delivered_bytes_ += segment.data.size();
      received_.splice(received_.end(), in_flight_, in_flight_.begin());
      return;
    }
    in_flight_.pop_front();
  }

  SimulatedProcess& source_;
  SimulatedProcess& destination_;
  Simulation& simulation_;
  SimulatedNetwork& network_;
  Pipe& reverse_;
  SegmentSize segment_size_;
  bool is_tcp_;
  std::shared_ptr<PeerActivity> source_activity_;  // Null unless it is watched.
  std::list<Segment> departing_;                   // Queued on the link of the source.
  std::list<Segment> in_flight_;
  std::list<Segment> received_;
  size_t unread_bytes_ = 0;
  uint64_t sent_bytes_ = 0;
  uint64_t delivered_bytes_ = 0;
  bool is_reset_ = false;
  std::optional<Status> close_status_;
  Timer* reader_ = nullptr;
  Timer* blocked_writer_ = nullptr;
  bool can_retransmit_ = true;
  Duration retransmission_delay_ = kMinRetransmissionDelay;
  Timer departure_timer_;
  Timer arrival_timer_;
};

struct Connection {
  Connection(SimulatedProcess& client, SimulatedProcess& server, SegmentSize segment_size, bool is_tcp)
      : to_server(client, server, to_client, segment_size, is_tcp),
        to_client(server, client, to_server, segment_size, is_tcp) {}

  Pipe to_server;
  Pipe to_client;
};

class SimulatedStream final : public Stream, public ProcessResource {
 public:
  SimulatedStream(SimulatedProcess& process, std::shared_ptr<Connection> connection, Pipe& incoming, Pipe& outgoing,
                  Address peer_address)
      : simulation_(process.get_simulation()),
        connection_(std::move(connection)),
        incoming_(incoming),
        outgoing_(outgoing),
        peer_address_(std::move(peer_address)),
        read_timer_(process, [this] { deliver_input(); }),
        flush_timer_(process, [this] { flush_output(); }) {
    incoming_.set_reader(&read_timer_);
    process.get_resources().push_back(*this);
  }
  ~SimulatedStream() override { close_socket(incoming_.has_data() ? make_reset_error() : absl::OkStatus()); }

  void set_handler(StreamHandler& handler) override {
    handler_ = &handler;
    read_timer_.post();
  }

  void set_reading(bool is_enabled) override {
    if (is_enabled && !is_reading_) read_timer_.post();
    is_reading_ = is_enabled;
  }

  void write(Buffer data) override { write_copy(data); }

  void write_copy(ByteSpan data) override {
    if (!is_open_ || !is_sending_ || data.empty()) return;
    if (PeerActivity* activity = outgoing_.get_source_activity())
      activity->write_times.push_back(simulation_.get_time());
    output_.append(to_text(data));
    flush_timer_.post();
  }

  [[nodiscard]] size_t get_pending_write_bytes() const override { return output_.size() - output_offset_; }
  [[nodiscard]] bool is_peer_closed() const override { return incoming_.get_close_status().has_value(); }
  [[nodiscard]] bool is_peer_gone() const override { return is_peer_closed() && !outgoing_.has_reader(); }
  [[nodiscard]] std::optional<DeliveryProgress> get_delivery_progress() const override {
    return outgoing_.get_progress();
  }
  [[nodiscard]] bool is_local() const override { return simulation_.get_network().get_conditions().is_local; }
  [[nodiscard]] Address get_peer_address() const override { return peer_address_; }

  void handle_crash(CrashKind kind) override {
    if (kind == CrashKind::kKill) {
      close_socket(make_reset_error());
    } else {
      outgoing_.stop_retransmission();
      simulation_.schedule_callback(kKeepAliveTimeout,
                                    [connection = connection_, &pipe = outgoing_] { pipe.fail_reader(); });
      close_socket(std::nullopt);
    }
  }

  void reset_connection() override {
    if (!is_open_) return;
    incoming_.reset();
    outgoing_.reset();
  }

  std::shared_ptr<const PeerActivity> watch_peer() { return incoming_.watch_source(); }

  void shut_down_sending() {
    if (!is_open_ || !std::exchange(is_sending_, false)) return;
    output_.resize(output_offset_);
    outgoing_.send_close(absl::OkStatus());
  }

 private:
  void close_socket(std::optional<Status> status_for_peer) {
    if (!std::exchange(is_open_, false)) return;
    if (PeerActivity* activity = outgoing_.get_source_activity()) activity->close_time = simulation_.get_time();
    incoming_.set_reader(nullptr);
    outgoing_.set_blocked_writer(nullptr);
    flush_timer_.cancel();
    if (status_for_peer) outgoing_.send_close(*std::move(status_for_peer));
  }

  // Makes one handler call, last, because the handler may destroy the stream.
  void deliver_input() {
    if (!is_open_ || handler_ == nullptr || !is_reading_) return;
    if (incoming_.has_data()) {
      Buffer data = incoming_.take_data();
      if (incoming_.has_data() || is_peer_closed()) read_timer_.post();
      handler_->handle_data(std::move(data));
    } else if (is_peer_closed()) {
      std::exchange(handler_, nullptr)->handle_close(*incoming_.get_close_status());
    }
  }

  void flush_output() {
    SimulatedNetwork& network = simulation_.get_network();
    while (size_t size = std::min({get_pending_write_bytes(), outgoing_.get_window_bytes(), kMaxSegmentBytes})) {
      if (network.draw_event(network.get_conditions().fragmentation_probability)) {
        size = 1 + simulation_.get_random().draw_below(size);
      }
      outgoing_.send_data(Buffer::copy_from(to_bytes(output_).subspan(output_offset_, size)));
      output_offset_ += size;
    }
    if (output_offset_ >= get_pending_write_bytes()) output_.erase(0, std::exchange(output_offset_, 0));
    outgoing_.set_blocked_writer(output_.empty() ? nullptr : &flush_timer_);
    if (output_.empty() && handler_ != nullptr) handler_->handle_drain();
  }

  Simulation& simulation_;
  std::shared_ptr<Connection> connection_;
  Pipe& incoming_;
  Pipe& outgoing_;
  Address peer_address_;
  StreamHandler* handler_ = nullptr;
  bool is_open_ = true;
  bool is_sending_ = true;
  bool is_reading_ = true;
  std::string output_;
  size_t output_offset_ = 0;  // The bytes before it are sent.
  Timer read_timer_;
  Timer flush_timer_;
};

}  // namespace

std::shared_ptr<const PeerActivity> watch_peer(Stream& stream) {
  return dynamic_cast<SimulatedStream&>(stream).watch_peer();
}

void shut_down_sending(Stream& stream) { dynamic_cast<SimulatedStream&>(stream).shut_down_sending(); }

StreamPair make_stream_pair(SimulatedProcess& client, SimulatedProcess& server, const Address& server_address,
                            SegmentSize segment_size) {
  const auto connection =
      std::make_shared<Connection>(client, server, segment_size, !server_address.starts_with("unix:"));
  auto& [to_server, to_client] = *connection;
  const Address client_address =
      fmt::format("{}:{}", client.get_name(), client.get_simulation().get_network().allocate_port());
  return {std::make_unique<SimulatedStream>(client, connection, to_client, to_server, server_address),
          std::make_unique<SimulatedStream>(server, connection, to_server, to_client, client_address)};
}

}  // namespace fedpool::simulation

#include "simulation/runtime/sockets.h"

#include <absl/functional/any_invocable.h>

#include "simulation/runtime/simulation.h"
#include "simulation/runtime/stream.h"

namespace fedpool::simulation {

// Holds an address, and queues the events that arrive there until its process runs.
class BoundSocket : public ProcessResource {
 public:
  BoundSocket(SimulatedProcess& process, SimulatedNetwork::BindingTable& bindings, Address address)
      : process_(process), address_(std::move(address)), bindings_(bindings), timer_(process, [this] { run_event(); }) {
    bindings_[address_] = {&process, this};
    process.get_resources().push_back(*this);
  }
  ~BoundSocket() override { release_address(); }

  void handle_crash(CrashKind /*kind*/) override {
    release_address();
    timer_.cancel();
  }

 protected:
  void queue_event(absl::AnyInvocable<void()> event) {
    constexpr size_t kMaxQueuedEvents = 4096;
    if (events_.size() == kMaxQueuedEvents) return;
    events_.push_back(std::move(event));
    timer_.post();
  }

  SimulatedProcess& process_;
  const Address address_;

 private:
  void release_address() {
    if (BoundSocket*& socket = bindings_[address_].socket; socket == this) socket = nullptr;
  }

  // The event may destroy the socket.
  void run_event() {
    absl::AnyInvocable<void()> event = std::move(events_.front());
    events_.pop_front();
    if (!events_.empty()) timer_.post();
    event();
  }

  SimulatedNetwork::BindingTable& bindings_;
  std::list<absl::AnyInvocable<void()>> events_;
  Timer timer_;
};

namespace {

SimulatedNetwork::Binding find_binding(const SimulatedNetwork::BindingTable& bindings, const Address& address) {
  const auto position = bindings.find(address);
  return position == bindings.end() ? SimulatedNetwork::Binding{} : position->second;
}

class SimulatedListener final : public Listener, public BoundSocket {
 public:
  SimulatedListener(SimulatedProcess& process, SimulatedNetwork& network, Address address,
                    Network::AcceptHandler handler)
      : BoundSocket(process, network.get_stream_bindings(), std::move(address)), handler_(std::move(handler)) {}

  [[nodiscard]] Address get_address() const override { return address_; }

  std::unique_ptr<Stream> accept_connection(SimulatedProcess& client, SegmentSize segment_size) {
    StreamPair streams = make_stream_pair(client, process_, address_, segment_size);
    queue_event([this, stream = std::move(streams.server)]() mutable { handler_(std::move(stream)); });
    return std::move(streams.client);
  }

 private:
  Network::AcceptHandler handler_;
};

class SimulatedDatagramSocket final : public DatagramSocket, public BoundSocket {
 public:
  SimulatedDatagramSocket(SimulatedProcess& process, SimulatedNetwork& network, Address address,
                          Network::DatagramHandler handler)
      : BoundSocket(process, network.get_datagram_bindings(), std::move(address)),
        network_(network),
        handler_(std::move(handler)) {}

  void send_to(const Address& destination, ByteSpan payload) override {
    TrafficCounters& traffic = network_.get_sent_traffic(process_);
    ++traffic.datagram_count;
    traffic.byte_count += payload.size();
    const int copy_count = network_.draw_event(network_.get_conditions().duplication_probability) ? 2 : 1;
    for (int copy = 0; copy < copy_count; ++copy) {
      if (process_.is_crashed() || network_.draw_event(network_.get_conditions().loss_probability)) continue;
      Simulation& simulation = process_.get_simulation();
      Duration delay = network_.draw_latency();
      if (const SimulatedProcess* receiver = find_binding(network_.get_datagram_bindings(), destination).process) {
        // A datagram is too small to matter to the second queue, so it enters both at once.
        delay += network_.pass_source_link(process_, *receiver, payload.size()) - simulation.get_time();
        delay += network_.pass_destination_link(process_, *receiver, payload.size()) - simulation.get_time();
      }
      simulation.schedule_callback(
          delay, [datagram = Datagram{&process_, address_, destination, Buffer::copy_from(payload)}]() mutable {
            deliver_datagram(std::move(datagram));
          });
    }
  }

 private:
  struct Datagram {
    SimulatedProcess* sender;
    Address source;
    Address destination;
    Buffer payload;
  };

  static void deliver_datagram(Datagram datagram) {
    SimulatedNetwork& network = datagram.sender->get_simulation().get_network();
    const auto binding = find_binding(network.get_datagram_bindings(), datagram.destination);
    if (binding.socket == nullptr || !network.is_reachable(*datagram.sender, *binding.process)) return;
    auto* socket = static_cast<SimulatedDatagramSocket*>(binding.socket);
    socket->queue_event(
        [socket, datagram = std::move(datagram)] { socket->handler_(datagram.source, datagram.payload); });
  }

  SimulatedNetwork& network_;
  Network::DatagramHandler handler_;
};

class ProcessNetwork final : public Network {
 public:
  explicit ProcessNetwork(SimulatedProcess& process)
      : process_(process), network_(process.get_simulation().get_network()) {}

  Result<std::unique_ptr<Listener>> listen(const Address& address, AcceptHandler handler) override {
    const Result<Address> bound_address = choose_address(network_.get_stream_bindings(), address);
    if (!bound_address.ok()) return bound_address.status();
    return std::make_unique<SimulatedListener>(process_, network_, *bound_address, std::move(handler));
  }

  Result<std::unique_ptr<DatagramSocket>> bind_datagram_socket(const Address& address,
                                                               DatagramHandler handler) override {
    const Result<Address> bound_address = choose_address(network_.get_datagram_bindings(), address);
    if (!bound_address.ok()) return bound_address.status();
    return std::make_unique<SimulatedDatagramSocket>(process_, network_, *bound_address, std::move(handler));
  }

  Task<Result<std::unique_ptr<Stream>>> open_connection(Address address, Duration timeout,
                                                        SegmentSize segment_size) override {
    const TimePoint deadline = process_.get_time() + timeout;
    ++network_.get_sent_traffic(process_).connection_count;
    TimePoint reply_time = process_.get_time() + network_.draw_latency() + network_.draw_latency();
    if (const SimulatedProcess* server = find_binding(network_.get_stream_bindings(), address).process) {
      reply_time += pass_links(process_, *server) + pass_links(*server, process_);
    }
    for (Duration retransmission_delay = 1s; reply_time < deadline; retransmission_delay *= 2) {
      co_await sleep_until(process_, reply_time);
      reply_time += retransmission_delay;
      const auto binding = find_binding(network_.get_stream_bindings(), address);
      if (binding.process != nullptr && !address.starts_with("unix:") && !try_handshake(*binding.process)) continue;
      if (binding.socket == nullptr) co_return absl::UnavailableError("connect to " + address + ": connection refused");
      co_return static_cast<SimulatedListener*>(binding.socket)->accept_connection(process_, segment_size);
    }
    co_await sleep_until(process_, deadline);
    co_return absl::DeadlineExceededError("connect to " + address + ": timed out");
  }

 private:
  // Returns how long a SYN or its answer waits in the queues of both hosts.
  Duration pass_links(const SimulatedProcess& source, const SimulatedProcess& destination) {
    const TimePoint now = process_.get_simulation().get_time();
    return (network_.pass_source_link(source, destination, 0) - now) +
           (network_.pass_destination_link(source, destination, 0) - now);
  }

  bool try_handshake(const SimulatedProcess& server) {
    return network_.is_reachable(process_, server) && network_.is_reachable(server, process_) &&
           !network_.draw_event(network_.get_conditions().loss_probability);
  }

  Result<Address> choose_address(const SimulatedNetwork::BindingTable& bindings, Address address) {
    if (address.ends_with(":0")) address.replace(address.size() - 1, 1, std::to_string(network_.allocate_port()));
    if (find_binding(bindings, address).socket == nullptr) return address;
    return absl::AlreadyExistsError("bind to " + address + ": address already in use");
  }

  SimulatedProcess& process_;
  SimulatedNetwork& network_;
};

}  // namespace

std::unique_ptr<Network> make_process_network(SimulatedProcess& process) {
  return std::make_unique<ProcessNetwork>(process);
}

}  // namespace fedpool::simulation

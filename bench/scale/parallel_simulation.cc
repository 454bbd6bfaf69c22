#include "parallel_simulation.h"

#include <utility>

#include "rpc/peer_link.h"

namespace fedpool::scale {
namespace {

// For the sender and the recipient together, with the cold caches of a process that mostly sleeps.
constexpr Duration kMessageCpuTime = 150us;
constexpr Duration kHandshakeCpuTime = 3ms;
constexpr Duration kMaxDatagramQueueTime = 1s;
constexpr int kSequenceBits = 40;

// A window takes less time than the wake-up of a sleeping thread, so this polls first.
void wait_for_change(const std::atomic<int>& counter, int old_value) {
  constexpr int kPollCount = 2000;
  for (int index = 0; index < kPollCount && counter == old_value; ++index) std::this_thread::yield();
  counter.wait(old_value);
}

}  // namespace

class Node::Socket final : public DatagramSocket {
 public:
  explicit Socket(Node& node) : node_(node) {}
  ~Socket() override { node_.datagram_handler_ = nullptr; }

  void send_to(const Address& destination, ByteSpan datagram) override {
    node_.send_message(parse_index(destination), MessageKind::kDatagram, datagram.size(),
                       [bytes = std::string(to_text(datagram))](Node& node) {
                         if (node.datagram_handler_) node.datagram_handler_("", to_bytes(bytes));
                       });
  }

 private:
  Node& node_;
};

Node::Node(ParallelSimulation& simulation)
    : simulation_(simulation),
      index_(simulation.nodes_.size()),
      sequence_(index_ << kSequenceBits),
      random_(simulation.random_()) {
  simulation.nodes_.push_back(this);
}

size_t Node::parse_index(const Address& address) {
  return std::strtoul(&address.at(address.find('-') + 1), nullptr, 10);
}

void Node::set_state(State state) {
  state_ = state;
  if (state == State::kPoweredOff) link_use_times_.clear();
  for (Delivery& delivery : std::exchange(backlog_, {})) handle_event(std::move(delivery), 0);
  handle_earlier_deadline();
}

bool Node::has_link(size_t peer_index) const {
  const auto entry = link_use_times_.find(peer_index);
  return peer_index == index_ ||
         (entry != link_use_times_.end() && get_time() < entry->second + rpc::PeerLink::kIdleTimeout);
}

MessageKind Node::use_link(size_t peer_index) {
  const bool is_open = has_link(peer_index);
  link_use_times_[peer_index] = get_time();
  return is_open ? MessageKind::kStream : MessageKind::kStreamWithHandshake;
}

size_t Node::count_links_used_since(TimePoint time) const {
  return std::ranges::count_if(link_use_times_, [&](const auto& entry) { return entry.second >= time; });
}

void Node::send_message(size_t recipient_index, MessageKind kind, size_t byte_count, Delivery delivery) {
  counters_.datagram_count += kind == MessageKind::kDatagram ? 1 : 0;
  counters_.handshake_count += kind == MessageKind::kStreamWithHandshake ? 1 : 0;
  ++counters_.message_count;
  counters_.byte_count += byte_count;
  Node* recipient = simulation_.nodes_.at(recipient_index);
  ParallelSimulation::Partition& partition = simulation_.get_partition(recipient_index);
  const std::scoped_lock lock(partition.inbox_mutex);
  partition.inbox.push_back(
      {get_time() + kNetworkLatency, ++sequence_, recipient, byte_count, std::move(delivery), kind});
}

TimePoint Node::get_time() const { return simulation_.get_partition(index_).now; }

Result<std::unique_ptr<Listener>> Node::listen(const Address& /*address*/, AcceptHandler /*handler*/) {
  return std::unique_ptr<Listener>();  // No stream ever connects.
}

Task<Result<std::unique_ptr<Stream>>> Node::open_connection(Address address, Duration /*timeout*/,
                                                            SegmentSize /*segment_size*/) {
  co_return absl::UnimplementedError("the scale simulation has no streams to " + address);
}

Result<std::unique_ptr<DatagramSocket>> Node::bind_datagram_socket(const Address& /*address*/,
                                                                   DatagramHandler handler) {
  datagram_handler_ = std::move(handler);
  return std::make_unique<Socket>(*this);
}

void Node::handle_earlier_deadline() {
  if (is_in_event_ || !is_running()) return;
  const TimePoint deadline = std::max(get_time(), get_next_deadline().value_or(TimePoint::max()));
  if (deadline >= wakeup_time_) return;
  wakeup_time_ = deadline;
  auto& heap = simulation_.get_partition(index_).heap;
  heap.push_back({deadline, ++sequence_, this});
  std::ranges::push_heap(heap, std::greater());
}

void Node::handle_event(Delivery delivery, size_t byte_count) {
  if (!delivery) {
    if (get_time() != wakeup_time_) return;
    wakeup_time_ = TimePoint::max();
  }
  if (!is_running()) {
    if (delivery && state_ == State::kPaused) backlog_.push_back(std::move(delivery));
    return;
  }
  const auto start_time = std::chrono::steady_clock::now();
  is_in_event_ = true;
  if (delivery) {
    ++counters_.message_count;
    counters_.byte_count += byte_count;
    delivery(*this);
  }
  run_due_timers();
  is_in_event_ = false;
  handle_earlier_deadline();
  counters_.host_time += std::chrono::steady_clock::now() - start_time;
}

ParallelSimulation::ParallelSimulation(uint64_t seed, size_t thread_count, size_t host_count, double host_core_count)
    : host_core_count_(host_core_count), random_(seed), partitions_(host_count) {
  while (workers_.size() + 1 < thread_count) workers_.emplace_back([this] { run_worker(); });
}

ParallelSimulation::~ParallelSimulation() {
  is_stopping_ = true;
  ++round_;
  round_.notify_all();
}

void ParallelSimulation::advance_time(Duration duration) {
  for (const TimePoint end_time = now_ + duration; now_ < end_time;) {
    now_ += kNetworkLatency;
    run_on_threads(partitions_.size(), [this](size_t index) { run_partition(partitions_[index]); });
  }
}

void ParallelSimulation::run_on_threads(size_t count, absl::FunctionRef<void(size_t)> function) {
  job_ = &function;
  unfinished_count_ = static_cast<int>(count);
  unstarted_count_ = static_cast<int>(count);
  ++round_;
  round_.notify_all();
  run_jobs();
  while (const int remaining_count = unfinished_count_) wait_for_change(unfinished_count_, remaining_count);
}

void ParallelSimulation::run_partition(Partition& partition) const {
  std::vector<Event>& heap = partition.heap;
  {
    const std::scoped_lock lock(partition.inbox_mutex);
    for (Event& event : partition.inbox) {
      heap.push_back(std::move(event));
      std::ranges::push_heap(heap, std::greater());
    }
    partition.inbox.clear();
  }
  while (!heap.empty() && heap.front().time < now_) {
    std::ranges::pop_heap(heap, std::greater());
    Event event = std::move(heap.back());
    heap.pop_back();
    partition.now = event.time;
    if (event.kind && host_core_count_ > 0) {
      queue_for_cpu(partition, std::move(event));
    } else {
      event.recipient->handle_event(std::move(event.delivery), event.byte_count);
    }
  }
  partition.now = now_;
}

void ParallelSimulation::queue_for_cpu(Partition& partition, Event event) const {
  const std::optional<MessageKind> kind = std::exchange(event.kind, std::nullopt);
  TimePoint& process_idle_time = event.recipient->cpu_idle_time_;
  const Duration queue_time = std::max(partition.cpu_idle_time, process_idle_time) - event.time;
  if (kind == MessageKind::kDatagram && queue_time > kMaxDatagramQueueTime) return;
  const Duration cpu_time = kind == MessageKind::kStreamWithHandshake ? kHandshakeCpuTime : kMessageCpuTime;
  partition.cpu_idle_time =
      std::max(partition.cpu_idle_time, event.time) + from_seconds(to_seconds(cpu_time) / host_core_count_);
  // A busy process has warm caches, and does only the recipient's part.
  process_idle_time = std::max(process_idle_time, event.time) + cpu_time / 6;
  event.time = std::max(partition.cpu_idle_time, process_idle_time);
  partition.heap.push_back(std::move(event));
  std::ranges::push_heap(partition.heap, std::greater());
}

void ParallelSimulation::run_worker() {
  for (int round = 0; !is_stopping_; round = round_) {
    run_jobs();
    wait_for_change(round_, round);
  }
}

void ParallelSimulation::run_jobs() {
  for (int index = --unstarted_count_; index >= 0; index = --unstarted_count_) {
    (*job_)(index);
    if (--unfinished_count_ == 0) unfinished_count_.notify_all();
  }
}

}  // namespace fedpool::scale

#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/functional/function_ref.h>

#include <atomic>
#include <mutex>
#include <thread>
#include <vector>

#include "runtime/runtime.h"

namespace fedpool::scale {

class Node;
class ParallelSimulation;

// One way. Far above that of a data center, because it also bounds how far the threads run without synchronizing.
inline constexpr Duration kNetworkLatency = 10ms;

// Runs on the recipient's thread, so it must own what it uses.
using Delivery = std::function<void(Node& recipient)>;

// What a message costs its recipient's host, and whether an overloaded host drops it.
enum class MessageKind { kDatagram, kStream, kStreamWithHandshake };

inline constexpr size_t kServersPerHost = 133;

struct NodeCounters {
  uint64_t datagram_count = 0;  // Sent, as are the handshakes.
  uint64_t handshake_count = 0;
  uint64_t message_count = 0;  // Sent and received, as are the bytes.
  uint64_t byte_count = 0;
  Duration host_time{};  // Real time spent in this node's code.
};

// One simulated process. It has datagrams but no streams; see ModelEndpoint.
class Node : public Runtime, private Network {
 public:
  enum class State { kRunning, kPaused, kPoweredOff };

  explicit Node(ParallelSimulation& simulation);

  static size_t parse_index(const Address& address);
  [[nodiscard]] size_t get_index() const { return index_; }
  [[nodiscard]] std::string get_name() const { return "server-" + std::to_string(index_); }
  [[nodiscard]] Address get_address() const { return get_name() + ":7000"; }
  [[nodiscard]] const NodeCounters& get_counters() const { return counters_; }
  [[nodiscard]] bool is_running() const { return state_ == State::kRunning; }

  // A paused node queues its messages, and one without power drops them.
  void set_state(State state);
  void send_message(size_t recipient_index, MessageKind kind, size_t byte_count, Delivery delivery);
  // Returns the kind of a request to the peer, which needs a handshake unless this process has called it lately.
  MessageKind use_link(size_t peer_index);
  [[nodiscard]] bool has_link(size_t peer_index) const;
  [[nodiscard]] size_t count_links_used_since(TimePoint time) const;

  [[nodiscard]] TimePoint get_time() const override;
  Network& get_network() override { return *this; }
  Random& get_random() override { return random_; }
  void fill_secure_random(std::span<uint8_t> output) override { std::ranges::generate(output, std::ref(random_)); }
  [[nodiscard]] WallTime get_wall_time() const override { return WallTime(get_time().time_since_epoch() + 480000h); }

 private:
  friend class ParallelSimulation;
  class Socket;

  Result<std::unique_ptr<Listener>> listen(const Address& address, AcceptHandler handler) override;
  Task<Result<std::unique_ptr<Stream>>> open_connection(Address address, Duration timeout,
                                                        SegmentSize segment_size) override;
  Result<std::unique_ptr<DatagramSocket>> bind_datagram_socket(const Address& address,
                                                               DatagramHandler handler) override;
  void handle_earlier_deadline() override;
  void handle_event(Delivery delivery, size_t byte_count);

  ParallelSimulation& simulation_;
  size_t index_;
  State state_ = State::kRunning;
  bool is_in_event_ = false;
  TimePoint wakeup_time_ = TimePoint::max();
  uint64_t sequence_ = 0;
  std::vector<Delivery> backlog_;
  absl::flat_hash_map<size_t, TimePoint> link_use_times_;
  TimePoint cpu_idle_time_;
  DatagramHandler datagram_handler_;
  NodeCounters counters_;
  Random random_;
};

// A conservative parallel discrete-event simulation: no message takes effect within the window of kNetworkLatency in
// which it was sent, so the hosts run each window independently. The result depends on the seed, and not
// on the thread count. Between calls no thread runs, and the caller may access every node.
class ParallelSimulation {
 public:
  // The nodes of one host share `host_core_count` cores, for which their messages queue; 0 means unlimited cores.
  ParallelSimulation(uint64_t seed, size_t thread_count, size_t host_count, double host_core_count);
  ~ParallelSimulation();

  [[nodiscard]] TimePoint get_time() const { return now_; }
  Random& get_random() { return random_; }
  void advance_time(Duration duration);
  // Calls `function` for each index in [0, count), on all threads.
  void run_on_threads(size_t count, absl::FunctionRef<void(size_t)> function);

 private:
  friend class Node;

  struct Event {
    TimePoint time;
    uint64_t sender_sequence = 0;  // Unique, so that the order of events is total.
    Node* recipient = nullptr;
    size_t byte_count = 0;
    Delivery delivery;                // Empty for a timer.
    std::optional<MessageKind> kind;  // Set until the message has queued for the CPU.

    bool operator>(const Event& other) const {
      return std::tie(time, sender_sequence) > std::tie(other.time, other.sender_sequence);
    }
  };

  // The nodes of one host.
  struct alignas(64) Partition {
    TimePoint now;
    TimePoint cpu_idle_time;
    std::vector<Event> heap;
    alignas(64) std::mutex inbox_mutex;
    std::vector<Event> inbox;
  };

  Partition& get_partition(size_t node_index) { return partitions_[node_index % partitions_.size()]; }
  void run_partition(Partition& partition) const;
  void queue_for_cpu(Partition& partition, Event event) const;
  void run_worker();
  void run_jobs();

  double host_core_count_;
  TimePoint now_;
  Random random_;
  std::vector<Node*> nodes_;
  std::vector<Partition> partitions_;

  const absl::FunctionRef<void(size_t)>* job_ = nullptr;
  std::atomic<int> unstarted_count_ = 0;
  std::atomic<int> unfinished_count_ = 0;
  std::atomic<int> round_ = 0;
  std::atomic<bool> is_stopping_ = false;
  std::vector<std::jthread> workers_;
};

}  // namespace fedpool::scale

#pragma once

#include <absl/container/flat_hash_map.h>

#include <deque>
#include <map>
#include <vector>

#include "simulation/runtime/process.h"

namespace fedpool::simulation {

class BoundSocket;

// Applies to all traffic, and may be changed at any time.
struct NetworkConditions {
  // One way. Datagrams are reordered within this range.
  Duration min_latency = 50us;
  Duration max_latency = 150us;
  // A delayed packet takes up to max_extra_delay longer.
  double delay_probability = 0;
  Duration max_extra_delay = 50ms;
  // A stream retransmits a lost segment after 200 ms, with exponential backoff.
  double loss_probability = 0;
  // Datagrams only.
  double duplication_probability = 0;
  // The probability that a stream segment ends at a random byte.
  double fragmentation_probability = 0;
  // How many unread bytes a stream accepts before writes stay pending.
  size_t window_bytes = 4 * kMiB;
  // The result of Stream::is_local().
  bool is_local = true;
};

struct TrafficCounters {
  uint64_t connection_count = 0;
  uint64_t segment_count = 0;
  uint64_t datagram_count = 0;
  uint64_t byte_count = 0;  // Payload only.
};

enum class PartitionId : uint64_t {};
enum class Direction { kBoth, kOutgoing, kIncoming };

using ProcessList = std::vector<const SimulatedProcess*>;

// The links between all processes. A partition drops datagrams and stalls streams until it is healed.
// Partitions may overlap.
class SimulatedNetwork {
 public:
  // The process that last bound an address, and its socket while that is open.
  struct Binding {
    SimulatedProcess* process = nullptr;
    BoundSocket* socket = nullptr;
  };
  using BindingTable = absl::flat_hash_map<Address, Binding>;

  explicit SimulatedNetwork(Simulation& simulation) : simulation_(simulation) {}

  NetworkConditions& get_conditions() { return conditions_; }

  // Drops the packets between `side` and all other processes, including those added later.
  PartitionId isolate(const ProcessList& side, Direction direction = Direction::kBoth);
  // Drops the packets between `side` and `other_side`. `direction` is relative to `side`.
  PartitionId partition(const ProcessList& side, const ProcessList& other_side, Direction direction = Direction::kBoth);
  void heal(PartitionId partition_id) { partitions_.erase(partition_id); }
  void heal_all() { partitions_.clear(); }
  // Drops the larger packets from and to `process` without an error, as a misconfigured switch port does.
  void set_mtu(const SimulatedProcess& process, size_t mtu_bytes) { mtu_by_process_[process.get_index()] = mtu_bytes; }
  // Fails every open stream of `process` at both ends.
  void reset_connections(SimulatedProcess& process);

  // Whether a packet from `source` would reach the host of `destination` now.
  [[nodiscard]] bool is_reachable(const SimulatedProcess& source, const SimulatedProcess& destination) const;
  [[nodiscard]] size_t get_path_mtu(const SimulatedProcess& source, const SimulatedProcess& destination) const;
  // Returns what `process` has sent.
  TrafficCounters& get_sent_traffic(const SimulatedProcess& process);

  // For the socket implementations.
  // Both queue a packet between two processes on the link of one of them, and return when it has passed.
  TimePoint pass_source_link(const SimulatedProcess& source, const SimulatedProcess& destination, size_t byte_count);
  TimePoint pass_destination_link(const SimulatedProcess& source, const SimulatedProcess& destination,
                                  size_t byte_count);
  Duration draw_latency();
  bool draw_event(double probability);
  BindingTable& get_stream_bindings() { return stream_bindings_; }
  BindingTable& get_datagram_bindings() { return datagram_bindings_; }
  uint16_t allocate_port();

 private:
  enum class Side : uint8_t { kNone, kFirst, kSecond };

  struct Partition {
    std::vector<Side> side_by_process;
    Side default_side;
    Direction direction;

    void assign_side(const ProcessList& processes, Side side);
    [[nodiscard]] Side get_side(const SimulatedProcess& process) const;
  };

  PartitionId add_partition(const ProcessList& first, const ProcessList& second, Side default_side,
                            Direction direction);

  Simulation& simulation_;
  NetworkConditions conditions_;
  std::map<PartitionId, Partition> partitions_;
  std::map<size_t, size_t> mtu_by_process_;
  uint64_t partition_count_ = 0;
  uint64_t allocated_port_count_ = 0;
  std::deque<TrafficCounters> traffic_by_process_;
  BindingTable stream_bindings_;
  BindingTable datagram_bindings_;
};

}  // namespace fedpool::simulation

#pragma once

#include <map>
#include <vector>

#include "base/task_scope.h"
#include "parallel_simulation.h"
#include "server/server.h"

namespace fedpool::scale {

class ModelEndpoint;
class ModelReplicaHost;

struct Generation {
  uint64_t capacity_bytes = 0;
  DeviceProfile profile;

  // Bytes per second. Tenants are assumed to use all of the 80% that is sold.
  [[nodiscard]] double get_repair_bandwidth() const { return 0.2 * profile.bandwidth_bytes_per_second; }
};

// The rate that tenants leave on each rack's uplink, as one queue per direction. Only the node kOwnerIndex, which no
// scenario stops alone, uses it, so that the result does not depend on the threads.
class RackUplinks {
 public:
  static constexpr size_t kOwnerIndex = 0;

  RackUplinks(size_t rack_count, double bytes_per_second)
      : bytes_per_second_(bytes_per_second), outgoing_idle_times_(rack_count), incoming_idle_times_(rack_count) {}

  [[nodiscard]] double get_bytes_per_second() const { return bytes_per_second_; }
  // Returns when the transfer has passed both uplinks.
  TimePoint reserve_uplinks(size_t source_rack, size_t destination_rack, uint64_t byte_count, TimePoint now) {
    const auto reserve_queue = [&](TimePoint& idle_time) {
      return idle_time = std::max(idle_time, now) + from_seconds(static_cast<double>(byte_count) / bytes_per_second_);
    };
    return std::max(reserve_queue(outgoing_idle_times_[source_rack]),
                    reserve_queue(incoming_idle_times_[destination_rack]));
  }

 private:
  double bytes_per_second_;
  std::vector<TimePoint> outgoing_idle_times_;
  std::vector<TimePoint> incoming_idle_times_;
};

// What survives a loss of power.
struct ModelDisk {
  ServerId server_id{};  // Zero until the disk is formatted.
  std::map<std::string, std::shared_ptr<const std::string>, std::less<>> metadata;
  uint64_t metadata_bytes = 0;
  std::map<GrantId, uint64_t> replica_bytes;
};

// Runs the production server with three replacements: calls without connections, a store without blocks, and replicas
// that only count bytes. Every node of the simulation is a ModelServer.
struct ModelServer final : Node {
  ModelServer(ParallelSimulation& simulation, size_t rack, const Generation& hardware)
      : Node(simulation), rack_index(rack), generation(hardware) {}

  void start_process(const std::vector<Address>& join_addresses);
  void cut_power();
  [[nodiscard]] bool is_serving() const { return instance && is_running(); }

  size_t rack_index;
  Generation generation;
  uint32_t copy_speedup = 1;    // See Fleet::set_copy_speedup.
  Duration repair_read_time{};  // Both are modelled device time.
  Duration repair_write_time{};
  RackUplinks* uplinks = nullptr;  // Null if they are unlimited.
  ModelDisk disk;
  // Both are null while the server is stopped.
  ModelEndpoint* endpoint = nullptr;
  ModelReplicaHost* replica_host = nullptr;
  std::unique_ptr<server::Server> instance;
  TaskScope tasks;
};

std::unique_ptr<rpc::Endpoint> make_model_endpoint(ModelServer& server);
std::unique_ptr<store::Store> make_model_store(ModelServer& server);
std::unique_ptr<replication::ReplicaHost> make_model_replica_host(ModelServer& server);

}  // namespace fedpool::scale

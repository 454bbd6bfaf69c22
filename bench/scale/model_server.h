#pragma once

#include <map>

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

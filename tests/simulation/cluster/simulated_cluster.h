#pragma once

#include <deque>

#include "admin/admin_client.h"
#include "simulation/cluster/log_monitor.h"
#include "simulation/cluster/memory_key_service.h"
#include "simulation/cluster/simulated_gateway.h"
#include "simulation/cluster/simulated_server.h"

namespace fedpool::simulation {

struct ClusterOptions {
  uint64_t seed = 1;
  size_t rack_count = 4;
  size_t servers_per_rack = 2;
  size_t gateway_count = 1;
  size_t concurrent_init_count = 1;
  ServerHardware hardware;
  // The sizes in most tests assume a cost of 1. nullopt is the default of the product.
  std::optional<market::WriteCostSetting> write_cost = market::WriteCostSetting{1};
  // If not 0, the servers of rack i and gateway i declare one host with this link rate. That does not limit the
  // network.
  double declared_link_bytes_per_second = 0;
  // Optional. Adjusts each server before it is created.
  std::function<void(size_t server_index, server::ServerOptions&, ServerHardware&)> configure_server;
};

struct PoolOptions {
  std::string name = "db";
  uint64_t capacity_bytes = 64 * kMiB;
  uint64_t iops = 1000;
  Duration p99 = 10ms;
  uint32_t copy_count = 3;
  uint32_t write_percent = 50;
  // The size of the volume kDefaultVolumeName. By default the whole capacity; 0 creates no volume.
  std::optional<uint64_t> volume_bytes;
  uint64_t request_bytes = kIoUnitBytes;
  bool is_encrypted = false;

  [[nodiscard]] proto::PoolTarget to_target() const;
};

inline constexpr const char* kDefaultVolumeName = "disk";

using Block = std::vector<uint8_t>;

inline Block make_block(uint8_t byte) { return Block(kBlockBytes, byte); }

// An initialized cluster of production servers and gateways in one Simulation. Server i is named "server-i", and the
// initial servers are dealt round-robin to "rack-0", "rack-1" and so on.
// A method that waits for a result runs the simulation, and so cannot be called from a task.
class SimulatedCluster {
 public:
  // Returns once every server knows the whole fleet and the directory.
  explicit SimulatedCluster(ClusterOptions options = {});

  Simulation& get_simulation() { return simulation_; }
  SimulatedNetwork& get_network() { return simulation_.get_network(); }
  void advance_time(Duration duration) { simulation_.advance_time(duration); }
  [[nodiscard]] bool wait_until(absl::FunctionRef<bool()> predicate, Duration timeout, Duration poll_interval = 5ms) {
    return simulation_.wait_until(predicate, timeout, poll_interval);
  }
  auto run_task(auto task) { return simulation_.run_task(std::move(task)); }

  // Runs in a process of its own: cluster.run_task(cluster.get_admin().delete_pool("db")).
  admin::AdminClient& get_admin() { return *admin_; }
  SimulatedProcess& get_admin_process() { return admin_process_; }
  rpc::Endpoint& get_admin_endpoint() { return *admin_endpoint_; }

  // Gives the present addresses of the servers to processes that are added later, and to a new get_admin().
  void refresh_join_addresses();
  // Stops the server, and omits it from the join addresses.
  void retire_server(SimulatedServer& server);

  // Both start the process and return at once.
  SimulatedServer& add_server(const std::string& rack);
  SimulatedGateway& add_gateway();

  std::deque<SimulatedServer>& get_servers() { return servers_; }
  SimulatedServer& get_server(const std::string& name) { return *server_by_name_.at(name); }
  SimulatedServer* find_server(const std::string& name);
  // Of all gateways.
  MemoryKeyService& get_keys() { return keys_; }
  std::deque<SimulatedGateway>& get_gateways() { return gateways_; }
  std::vector<SimulatedServer*> list_rack_servers(std::string_view rack);
  PartitionId isolate_rack(std::string_view rack);

  // Runs `server remove` with the name and, if that is refused as ambiguous, with each listed ID of no other running
  // server.
  Status remove_all_identities(const std::string& server_name);

  // These run `cluster recover` without and with --confirm.
  Result<proto::RecoveryPlan> plan_recovery(const std::string& pool_name = "");
  Status confirm_recovery(const proto::RecoveryPlan& plan, const std::string& pool_name = "");
  // Runs both. Fails with kFailedPrecondition if there is nothing to recover, or a silent server blocks a part.
  Status recover();

  // Creates a pool and its volume, and waits until it is healthy. Aborts on failure.
  PoolId create_pool(const PoolOptions& options = {});
  [[nodiscard]] consensus::GroupId get_directory_group_id() const { return directory_group_id_; }
  [[nodiscard]] const LogMonitor& get_log_monitor() const { return log_monitor_; }
  // Both return the serving server that leads in the highest term, or nullptr.
  SimulatedServer* find_leader(consensus::GroupId group_id);
  SimulatedServer* find_manager(PoolId pool_id) { return find_leader(consensus::GroupId{to_number(pool_id)}); }
  // Returns the status on find_manager(); without a manager, an empty one with the state POOL_STATE_UNAVAILABLE.
  proto::PoolStatus get_pool_status(PoolId pool_id);
  // Returns the newest committed layout on any started voter; an empty one if there is none.
  proto::PoolLayout get_pool_layout(PoolId pool_id);
  // Whether the manager reports the pool healthy, and no shard is moving or synchronizing.
  bool is_pool_converged(PoolId pool_id);

  // Both access the volume kDefaultVolumeName of a pool from create_pool().
  Status write_block(PoolId pool_id, uint64_t block_index, const Block& block, size_t gateway_index = 0);
  Result<Block> read_block(PoolId pool_id, uint64_t block_index, size_t gateway_index = 0);

 private:
  rpc::LinkOptions get_link_options(const std::string& process_name, const std::string& rack);
  Task<> initialize_cluster();
  void wait_for_servers(absl::FunctionRef<bool(const membership::Membership&)> is_ready);

  ClusterOptions options_;
  std::map<std::string, std::shared_ptr<rpc::LinkIdleTimes>> link_idle_times_by_rack_;
  std::map<std::string, std::string> rack_by_process_name_;
  Simulation simulation_;
  rpc::ClusterSecret secret_;
  std::vector<Address> join_addresses_;
  std::set<const SimulatedServer*> retired_servers_;
  LogMonitor log_monitor_;
  std::deque<SimulatedServer> servers_;
  absl::flat_hash_map<std::string, SimulatedServer*> server_by_name_;
  MemoryKeyService keys_;
  std::deque<SimulatedGateway> gateways_;
  consensus::GroupId directory_group_id_{};
  std::map<PoolId, std::string> pool_names_;
  SimulatedProcess& admin_process_;
  std::unique_ptr<rpc::Endpoint> admin_endpoint_;
  std::optional<admin::AdminClient> admin_;
};

}  // namespace fedpool::simulation

#pragma once

#include <deque>
#include <set>

#include "admin/admin_client.h"
#include "model_server.h"

namespace fedpool::scale {

inline constexpr uint64_t kTB = 1'000'000'000'000;

struct FleetOptions {
  uint64_t seed = 1;
  size_t thread_count = std::thread::hardware_concurrency();
  size_t server_count = 18'000;
  size_t rack_size = 400;
  double sold_fraction = 0.8;
  double host_core_count = 0;      // See ParallelSimulation.
  double uplink_gbit_s = 0;        // Of each rack, for repairs. 0 is unlimited.
  bool has_uniform_racks = false;  // One generation per rack.
};

// A pool as its manager sees it.
struct PoolView {
  ModelServer* manager = nullptr;
  uint64_t term = 0;
  proto::PoolStatus status;
};

using PoolViews = std::map<std::string, PoolView>;
using ServerSet = std::set<size_t>;  // Node indices.

// Servers of five generations, and two pools for every nine servers.
class Fleet {
 public:
  explicit Fleet(const FleetOptions& options);

  // Returns once every server knows most of the fleet and the directory.
  void start_servers();
  // Returns the errors of the pools that were refused.
  std::vector<std::string> create_pools();

  // The new server has the rack and the hardware of `departed`.
  ModelServer& add_replacement(const ModelServer& departed) {
    return add_server(departed.rack_index, departed.generation);
  }
  void start_server(ModelServer& server) { server.start_process(join_addresses_); }
  void drain_server(const ModelServer& server);

  // Makes copying `factor` times as fast, to shorten the hours in which only data moves. The modelled time then
  // advances `factor` times as fast as the simulated time, which overstates the delays of the control plane.
  void set_copy_speedup(uint32_t factor);
  [[nodiscard]] TimePoint get_modelled_time() const;

  // Returns false after `timeout` of simulated time.
  [[nodiscard]] bool wait_until(absl::FunctionRef<bool()> predicate, Duration timeout, Duration poll_interval = 1s);
  // Runs `function` on the first server, which no scenario stops.
  void run_as_operator(const std::function<Task<>(Runtime&, admin::AdminClient&)>& function);
  // Omits the pools that have no running manager.
  PoolViews inspect_pools();
  // Whether every pool is healthy, at rest, and has no member or voter on a server that is not serving.
  [[nodiscard]] bool are_pools_settled(const PoolViews& pools) const;

  [[nodiscard]] const std::vector<Address>& get_join_addresses() const { return join_addresses_; }
  ParallelSimulation& get_simulation() { return simulation_; }
  std::deque<ModelServer>& get_servers() { return servers_; }
  [[nodiscard]] size_t get_pool_count() const { return pool_count_; }
  [[nodiscard]] size_t get_rack_count() const { return divide_rounding_up(options_.server_count, options_.rack_size); }

 private:
  ModelServer& add_server(size_t rack_index, Generation generation);
  std::vector<proto::PoolTarget> draw_targets();

  FleetOptions options_;
  ParallelSimulation simulation_;
  RackUplinks uplinks_{get_rack_count(), options_.uplink_gbit_s * 1e9 / 8};
  std::deque<ModelServer> servers_;
  std::vector<Address> join_addresses_;
  size_t pool_count_ = 0;
  TimePoint speedup_start_time_;
  TimePoint modelled_speedup_start_time_;
};

// Returns the servers that are a member, standby or voter of the pool.
ServerSet list_pool_servers(const proto::PoolStatus& status);

}  // namespace fedpool::scale

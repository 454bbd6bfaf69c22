#pragma once

#include <set>

#include "simulation/cluster/simulated_cluster.h"

namespace fedpool::simulation {

// Times the repair after the first fault of a run.
class RepairTimeline {
 public:
  // Create it when the load starts. The arguments must outlive it.
  RepairTimeline(SimulatedCluster& cluster, const std::vector<PoolId>& pool_ids);

  // Call before the fault is applied.
  void record_fault(const SimulatedServer& server);
  // Runs the simulation, and polls the pools until they are redundant again.
  void advance_time(Duration duration);
  // Empty without a fault. The bound is the time in which the device units that the surviving servers have left beside
  // the load before the fault would read and write the lost data.
  [[nodiscard]] std::string format_report() const;

 private:
  void poll_pools();
  [[nodiscard]] double count_device_units() const;

  SimulatedCluster& cluster_;
  const std::vector<PoolId>& pool_ids_;
  TimePoint start_time_ = cluster_.get_simulation().get_time();
  double start_units_ = count_device_units();
  std::set<std::string> failed_servers_;
  TimePoint fault_time_;
  double idle_iops_ = 0;
  uint64_t lost_bytes_ = 0;
  std::optional<Duration> first_move_delay_;
  std::optional<Duration> redundancy_delay_;
};

}  // namespace fedpool::simulation

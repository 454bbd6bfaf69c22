#pragma once

#include <map>
#include <nlohmann/json.hpp>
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
  [[nodiscard]] bool is_complete() const { return redundancy_delay_.has_value(); }
  // Empty without a fault. The bound is the time in which the device units that the surviving servers have left beside
  // the load before the fault would read and write the lost data, or the time in which their idle links would
  // receive it, whichever is longer.
  [[nodiscard]] std::string format_report() const;
  // Returns one line for each surviving server, with its part of the repair.
  [[nodiscard]] std::string format_servers() const;
  // Returns the servers and their replicas at the fault: the input of bench/repair_optimum.py.
  [[nodiscard]] const nlohmann::json& get_fleet_state() const { return fleet_state_; }

 private:
  // Cumulative.
  struct Counters {
    double device_units = 0;
    double repair_units = 0;
    double tenant_units = 0;
    uint64_t link_bytes = 0;  // Received by the link that the server shares.
  };
  struct ServerProgress {
    double idle_iops = 0;  // Before the fault.
    Counters at_start;
    Counters before_copy;
    Counters after_copy;
    Duration copy_start{};  // Since the fault.
    Duration copy_end{};
  };

  [[nodiscard]] double compute_bound_seconds() const;
  void poll_pools();
  void poll_servers();
  [[nodiscard]] Counters get_counters(const SimulatedServer& server) const;

  SimulatedCluster& cluster_;
  const std::vector<PoolId>& pool_ids_;
  TimePoint start_time_ = cluster_.get_simulation().get_time();
  std::map<std::string, ServerProgress> survivors_;
  std::set<std::string> failed_servers_;
  std::map<const SharedLink*, double> idle_link_rates_;  // Before the fault, in bytes per second.
  nlohmann::json fleet_state_;
  TimePoint fault_time_;
  uint64_t lost_bytes_ = 0;
  std::optional<Duration> first_move_delay_;
  std::optional<Duration> redundancy_delay_;
};

}  // namespace fedpool::simulation

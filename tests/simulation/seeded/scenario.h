#pragma once

#include "simulation/cluster/simulated_cluster.h"

namespace fedpool::simulation {

// The parameters that a seed draws before its run starts.
struct Scenario {
  ClusterOptions cluster;
  // Each is feasible, and gets a workload.
  std::vector<PoolOptions> pools;
  NetworkConditions network;
  // At most one server fails at a time, and the cluster recovers in between. This allows stricter checks.
  bool is_single_failure = false;
  // A pool may have one copy at some time, so no disk may lose data.
  bool allows_single_copy = false;
  Duration fault_phase_duration{};
  Duration mean_fault_interval{};
  Duration max_fault_duration{};
};

Scenario draw_scenario(uint64_t seed);
std::string describe_scenario(const Scenario& scenario);

}  // namespace fedpool::simulation

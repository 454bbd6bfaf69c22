#pragma once

#include "simulation/cluster/simulated_cluster.h"

namespace fedpool::simulation {

// Less overlap allows stricter checks.
enum class FaultOverlap {
  kNone,       // The cluster recovers after each fault and each operator action.
  kOneServer,  // It recovers after each fault of a server. Gateway faults and operator actions occur at any time.
  kAny,
};

// The parameters that a seed draws before its run starts.
struct Scenario {
  ClusterOptions cluster;
  // Each is feasible, and gets a workload.
  std::vector<PoolOptions> pools;
  NetworkConditions network;
  FaultOverlap overlap = FaultOverlap::kAny;
  // A pool may have one copy at some time, so no disk may lose data.
  bool allows_single_copy = false;
  Duration fault_phase_duration{};
  Duration mean_fault_interval{};
  Duration max_fault_duration{};

  [[nodiscard]] bool is_single_failure() const { return overlap != FaultOverlap::kAny; }
};

Scenario draw_scenario(uint64_t seed);
std::string describe_scenario(const Scenario& scenario);

}  // namespace fedpool::simulation

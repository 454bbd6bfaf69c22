#pragma once

#include "simulation/seeded/checked_volume.h"

namespace fedpool::simulation {

// Tenants on every gateway that send overlapping requests to a few blocks of one volume. To keep a seed cheap, they
// are nearly idle except for bursts around each fault and config change.
class Workload {
 public:
  Workload(RunContext& context, PoolId pool_id, const std::string& volume_name = kDefaultVolumeName);

  // The tenants run in gateway.get_tasks().
  void start_tenants(SimulatedGateway& gateway, bool is_read_only = false);
  // Replaces the present burst of `gateway`.
  void start_burst(const SimulatedGateway& gateway, size_t request_count, double write_probability);

  // Writes the blocks outside the hot ranges, with one request per `request_blocks`.
  Task<> write_cold_blocks(SimulatedGateway& gateway, uint64_t request_blocks, size_t max_concurrent_requests);

  TenantRequest draw_request(bool is_write);

  CheckedVolume& get_volume() { return volume_; }
  [[nodiscard]] const std::vector<BlockRange>& get_hot_ranges() const { return hot_ranges_; }

 private:
  struct Burst {
    size_t request_count = 0;
    double write_probability = 0;
  };

  Task<> run_tenant(SimulatedGateway& gateway, bool is_read_only);
  Task<> send_request(SimulatedGateway& gateway, TenantRequest request);
  Task<> start_bursts(Condition& trigger, double probability);

  RunContext& context_;
  Random& random_;
  CheckedVolume volume_;
  std::vector<BlockRange> hot_ranges_;
  double write_probability_;
  double partial_probability_;
  double cancel_probability_;
  size_t tenants_per_gateway_;
  Duration idle_interval_;
  std::map<std::string, Burst> burst_by_gateway_;
  size_t remaining_request_count_;  // For start_bursts().
  Condition burst_started_;
  TaskScope tasks_;
};

}  // namespace fedpool::simulation

#pragma once

#include <string>
#include <vector>

#include "simulation/cluster/simulated_gateway.h"

namespace fedpool::simulation {

// Writes numbered generations of the first blocks of one volume, one request at a time, and checks what it reads.
class VerifiedTenant {
 public:
  VerifiedTenant(SimulatedGateway& gateway, std::string pool_name, std::string volume_name, uint64_t byte_count);

  Task<Status> write_all_blocks();
  // Fails with kDataLoss if a block has neither its last acknowledged generation nor a later one.
  Task<Status> verify_all_blocks(SimulatedGateway& gateway);

  // Writes one random block and verifies another per `interval`. Stop the traffic before the gateway crashes.
  void start_traffic(Duration interval = 20ms) { traffic_.spawn(run_traffic(interval)); }
  void stop_traffic() { traffic_.cancel_all(); }

  // Returns the first error of the traffic.
  [[nodiscard]] const Status& get_traffic_status() const { return traffic_status_; }
  [[nodiscard]] Duration get_max_write_latency() const { return max_write_latency_; }

 private:
  struct Generations {
    uint32_t acknowledged = 0;
    uint32_t started = 0;
  };

  Task<> run_traffic(Duration interval);
  Task<Status> write_blocks(uint64_t first_index, uint64_t block_count);
  Task<Status> verify_blocks(SimulatedGateway& gateway, uint64_t first_index, uint64_t block_count);

  SimulatedGateway& gateway_;
  std::string pool_name_;
  std::string volume_name_;
  std::vector<Generations> blocks_;
  Status traffic_status_;
  Duration max_write_latency_{};
  TaskScope traffic_;
};

}  // namespace fedpool::simulation

#pragma once

#include <map>
#include <set>

#include "simulation/seeded/run_context.h"

namespace fedpool::simulation {

// Clients on every gateway that compete for one exclusive volume, and an operator who releases it from live holders.
// Checks that no other host writes between two writes of one connection, and that a write which a released gateway
// starts is neither acknowledged nor ever read.
class ExclusiveWorkload {
 public:
  // Creates the volume.
  explicit ExclusiveWorkload(RunContext& context);

  // The client runs in gateway.get_tasks().
  void start_client(SimulatedGateway& gateway);
  void stop_operator() { operator_.cancel_all(); }
  // Requires a healthy pool, in which a new gateway must be able to take the volume over.
  void check_final_contents();

 private:
  Task<> run_client(SimulatedGateway& gateway);
  Task<> run_operator();
  // Returns the write's number, which it stores in a random block.
  Task<Result<uint64_t>> write_block(client::Volume& volume, std::string gateway_name);
  Task<Status> read_blocks(client::Volume& volume);
  Task<Status> release_holder();
  Task<Status> cancel_release(std::string gateway_name);
  void check_late_writes() const;

  RunContext& context_;
  Random& random_ = context_.random;
  std::string pool_name_ = context_.scenario.pools.front().name;
  TenantConnection connection_;
  uint64_t write_count_ = 0;
  // By gateway name: the highest number of an acknowledged write.
  std::map<std::string, uint64_t> acknowledged_numbers_;
  // By the name of a released gateway: write_count_ when the release succeeded.
  std::map<std::string, uint64_t> release_numbers_;
  std::set<uint64_t> late_numbers_;
  std::set<uint64_t> read_numbers_;
  TaskScope operator_;
};

}  // namespace fedpool::simulation

#pragma once

#include <map>

#include "simulation/cluster/simulated_cluster.h"
#include "simulation/cluster/verified_tenant.h"

namespace fedpool::simulation {

// A cluster whose pools each have a tenant that keeps writing and verifying.
class LoadedCluster : public SimulatedCluster {
 public:
  using SimulatedCluster::SimulatedCluster;

  // Creates the pool, writes its first `data_bytes`, and starts the traffic on them.
  PoolId create_loaded_pool(const PoolOptions& options = {}, uint64_t data_bytes = 2 * kMiB);
  // For a pool that was created otherwise. The tenant is idle.
  VerifiedTenant& add_tenant(PoolId pool_id, const std::string& pool_name, uint64_t data_bytes);
  VerifiedTenant& get_tenant(PoolId pool_id) { return tenants_.at(pool_id); }
  void remove_tenant(PoolId pool_id) { tenants_.erase(pool_id); }

  // Waits until every pool with a tenant has converged on servers that are serving and not draining, and the ledgers
  // and stores of the serving servers have no other grants. The error names the remaining difference.
  Status wait_until_settled(Duration timeout = 2min);
  // Waits until the cluster has settled, stops the traffic, and checks that it had no error and that all data is
  // intact.
  Status verify_final_state(Duration timeout = 2min);

  // Returns the server of a replica of the pool's first shard that is not the manager.
  SimulatedServer& get_plain_member(PoolId pool_id);
  proto::PoolCounters get_counters(PoolId pool_id) { return get_pool_status(pool_id).counters(); }

 private:
  Status check_settled();

  std::map<PoolId, VerifiedTenant> tenants_;
};

}  // namespace fedpool::simulation

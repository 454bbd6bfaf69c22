// A manager's work follows the change, not the size of the pool.

#include "simulation/tests/pool_test_support.h"

namespace fedpool::simulation {
namespace {

TEST(ManagerCost, VolumeChangeAndRestartVisitFewShards) {
  LoadedCluster cluster({.rack_count = 6, .servers_per_rack = 8});
  const PoolId pool_id = cluster.create_pool({.capacity_bytes = 2 * kGiB, .volume_bytes = 0});
  const size_t shard_count = cluster.get_pool_status(pool_id).shard_count();
  ASSERT_GE(shard_count, 256);
  cluster.advance_time(10s);
  uint64_t& visit_count = test_hooks::get_coverage_counts().at("pool.shard_visited") = 0;

  ASSERT_OK(cluster.run_task(cluster.get_admin().create_volume("db", "disk", kMiB)));
  cluster.advance_time(4s);
  EXPECT_LT(std::exchange(visit_count, 0), shard_count / 8);

  SimulatedServer& server = cluster.get_plain_member(pool_id);
  const size_t grant_count = server.get_instance()->get_ledger().get_grants().size();
  restart_server(server);
  cluster.advance_time(4s);
  EXPECT_TRUE(cluster.is_pool_converged(pool_id));
  EXPECT_GE(visit_count, grant_count);
  EXPECT_LT(visit_count, 16 * grant_count);
}

}  // namespace
}  // namespace fedpool::simulation

// A replica that a move would drop stays if the move cannot end otherwise.

#include "simulation/tests/pool_test_support.h"

namespace fedpool::simulation {
namespace {

TEST(BlockedMove, KeepsItsDrainingSourceIfAnotherReplicaFailsWithoutAFurtherRack) {
  LoadedCluster cluster({.rack_count = 4, .servers_per_rack = 1});
  const PoolId pool_id = cluster.create_loaded_pool({.capacity_bytes = 2 * kMiB, .iops = 100});
  const proto::ShardConfig config = cluster.get_pool_layout(pool_id).shards(0);
  ASSERT_OK(cluster.run_task(cluster.get_admin().set_drain(config.replicas(0).server().name(), true)));
  const auto is_moving = [&] { return !cluster.get_pool_layout(pool_id).shards(0).next_replicas().empty(); };
  ASSERT_TRUE(cluster.wait_until(is_moving, 10s, 1ms));
  cluster.get_server(config.replicas(1).server().name()).crash();
  EXPECT_TRUE(cluster.wait_until(std::not_fn(is_moving), 1min));
  EXPECT_TRUE(wait_for_state(cluster, pool_id, proto::POOL_STATE_HEALTHY, "", 1min));
}

TEST(BlockedMove, KeepsItsDrainingSourceIfTheNextReplicasShareARack) {
  LoadedCluster cluster({.rack_count = 4, .servers_per_rack = 1});
  const PoolId pool_id = cluster.create_loaded_pool({.capacity_bytes = 2 * kMiB, .iops = 100});
  const proto::ShardConfig config = cluster.get_pool_layout(pool_id).shards(0);
  ASSERT_OK(cluster.run_task(cluster.get_admin().set_drain(config.replicas(0).server().name(), true)));
  const auto is_moving = [&] { return !cluster.get_pool_layout(pool_id).shards(0).next_replicas().empty(); };
  ASSERT_TRUE(cluster.wait_until(is_moving, 10s, 1ms));
  SimulatedServer& server = cluster.get_server(config.replicas(1).server().name());
  server.get_options().rack = config.replicas(2).server().rack();
  restart_server(server);
  EXPECT_TRUE(cluster.wait_until(std::not_fn(is_moving), 1min));
}

}  // namespace
}  // namespace fedpool::simulation

// Only a standby knows of the writes that it has stored in place of a replica.

#include <absl/strings/match.h>

#include "replication/quorum.h"
#include "simulation/tests/pool_test_support.h"

namespace fedpool::simulation {
namespace {

TEST(SilentStandby, DegradesThePoolUntilEveryReplicaHasItsWrites) {
  LoadedCluster cluster({.rack_count = 4, .servers_per_rack = 1});
  const PoolId pool_id = cluster.create_pool({.capacity_bytes = kMiB, .iops = 10});
  const proto::ShardConfig config = cluster.get_pool_layout(pool_id).shards(0);
  SimulatedServer& skipped = cluster.get_server(config.replicas(0).server().name());
  SimulatedServer& standby = cluster.get_server(config.standbys(0).server().name());
  SimulatedProcess& gateway = cluster.get_gateways().front().get_process();
  ASSERT_OK(cluster.read_block(pool_id, 0));
  cluster.get_simulation().get_network().partition({&gateway}, {&skipped.get_process()});
  ASSERT_OK(cluster.write_block(pool_id, 0, make_block(1)));
  gateway.pause();
  standby.crash();

  const auto has_write = [&] {
    return skipped.get_instance()->get_store().get_used_bytes(GrantId{config.replicas(0).grant_id()}) > 0;
  };
  ASSERT_FALSE(has_write());
  const auto is_reported = [&] {
    const proto::PoolStatus status = cluster.get_pool_status(pool_id);
    return status.state() == proto::POOL_STATE_DEGRADED && absl::StrContains(status.reasons(0), "may have lost a copy");
  };
  ASSERT_TRUE(cluster.wait_until(is_reported, 10s, 1ms));
  ASSERT_TRUE(cluster.wait_until([&] { return !is_reported(); }, 10s, 1ms));
  EXPECT_TRUE(has_write());
}

TEST(SilentStandby, CausesNoFurtherConfigsOnceItIsDown) {
  LoadedCluster cluster({.rack_count = 4, .servers_per_rack = 1});
  const PoolId pool_id = cluster.create_pool({.capacity_bytes = kMiB, .iops = 10});
  cluster.get_server(cluster.get_pool_layout(pool_id).shards(0).standbys(0).server().name()).crash();
  cluster.advance_time(3min);
  const uint64_t number = cluster.get_pool_layout(pool_id).shards(0).number();
  cluster.advance_time(10min);
  EXPECT_EQ(cluster.get_pool_layout(pool_id).shards(0).number(), number);
}

TEST(SilentDestination, DegradesThePoolUntilItsMoveIsCancelled) {
  LoadedCluster cluster({.rack_count = 6, .servers_per_rack = 2});
  const PoolId pool_id = cluster.create_loaded_pool({.capacity_bytes = kMiB, .iops = 10, .p99 = 60s}, kMiB);
  const auto get_config = [&] { return cluster.get_pool_layout(pool_id).shards(0); };
  ASSERT_OK(set_drain(cluster, cluster.get_server(get_config().replicas(0).server().name())));
  ASSERT_TRUE(cluster.wait_until([&] { return !get_config().next_replicas().empty(); }, 10s, 100us));
  const replication::ShardQuorum quorum(get_config());
  const proto::ServerRef& destination = quorum.get_members()[3]->server();
  ASSERT_NE(destination.name(), get_config().standbys(0).server().name());
  ASSERT_OK(cluster.run_task(cluster.get_admin().set_maintenance({.rack = destination.rack()}, 20s)));
  cluster.get_server(destination.name()).crash();
  ASSERT_TRUE(wait_for_state(cluster, pool_id, proto::POOL_STATE_DEGRADED, "may have lost a copy", 10s));
  EXPECT_TRUE(wait_for_state(cluster, pool_id, proto::POOL_STATE_HEALTHY, "", 1min));
}

}  // namespace
}  // namespace fedpool::simulation

// A shard with two copies must keep a third voter while its standby is replaced.

#include "replication/quorum.h"
#include "simulation/tests/pool_test_support.h"

namespace fedpool::simulation {
namespace {

bool survives_any_rack_failure(const proto::ShardConfig& config) {
  const replication::ShardQuorum quorum(config);
  return std::ranges::all_of(quorum.get_members(), [&](const proto::ShardMember* failed) {
    return quorum.is_majority(quorum.select_members(
        [&](const proto::ShardMember& member) { return member.server().rack() != failed->server().rack(); }));
  });
}

// The parameter is the rack count. With three racks, replicas also move into the rack of their standby.
class TwoCopyDrain : public testing::TestWithParam<size_t> {};
INSTANTIATE_TEST_SUITE_P(RackCounts, TwoCopyDrain, testing::Values(3, 6));

TEST_P(TwoCopyDrain, EveryConfigSurvivesTheFailureOfAnyRack) {
  LoadedCluster cluster({.rack_count = GetParam(), .servers_per_rack = 2, .hardware = kSlowHardware});
  const PoolId pool_id =
      cluster.create_loaded_pool({.capacity_bytes = 512 * kMiB, .iops = 500, .p99 = 1s, .copy_count = 2}, 32 * kMiB);
  SimulatedServer& server = cluster.get_plain_member(pool_id);
  ASSERT_OK(set_drain(cluster, server));
  Duration exposed_time{};
  const auto is_drained = [&] {
    if (!std::ranges::all_of(cluster.get_pool_layout(pool_id).shards(), survives_any_rack_failure)) exposed_time += 1ms;
    return server.get_instance()->get_ledger().get_grants().empty();
  };
  ASSERT_TRUE(cluster.wait_until(is_drained, 2min, 1ms));
  EXPECT_EQ(exposed_time / 1ms, 0);
  EXPECT_OK(cluster.verify_final_state());
}

TEST(LostStandby, IsReplacedAsSoonAsItsSilenceIsDetected) {
  LoadedCluster cluster({.rack_count = 6, .servers_per_rack = 1});
  const PoolId pool_id =
      cluster.create_loaded_pool({.capacity_bytes = kMiB, .iops = 10, .p99 = 1s, .copy_count = 2}, kMiB);
  const auto get_config = [&] { return cluster.get_pool_layout(pool_id).shards(0); };
  SimulatedServer& standby = cluster.get_server(get_config().standbys(0).server().name());
  while (cluster.find_manager(pool_id) == &standby) {
    restart_server(standby);
    ASSERT_OK(cluster.wait_until_settled());
  }
  standby.pause();
  const auto has_new_voter = [&] {
    const proto::ShardConfig config = get_config();
    return config.standbys(0).server().name() != standby.get_name() && survives_any_rack_failure(config);
  };
  EXPECT_TRUE(cluster.wait_until(has_new_voter, 2s));
  EXPECT_OK(cluster.verify_final_state());
}

TEST(LostStandby, IsNamedIfARestartedReplicaCannotCatchUpWithoutIt) {
  LoadedCluster cluster({.rack_count = 6, .servers_per_rack = 1});
  const PoolId pool_id = cluster.create_pool({.capacity_bytes = kMiB, .iops = 10, .copy_count = 2});
  SimulatedServer& standby = cluster.get_server(cluster.get_pool_layout(pool_id).shards(0).standbys(0).server().name());
  SimulatedServer& replica = cluster.get_plain_member(pool_id);
  standby.crash();
  restart_server(replica);
  const std::string reason =
      fmt::format("{} in {} is unreachable; restore the servers", standby.get_name(), standby.get_rack());
  EXPECT_TRUE(wait_for_state(cluster, pool_id, proto::POOL_STATE_UNAVAILABLE, reason, 20s));
}

}  // namespace
}  // namespace fedpool::simulation

// A repair gets resources from other pools without moving their data.

#include "simulation/tests/pool_test_support.h"

namespace fedpool::simulation {
namespace {

// The parameter is a raised target of the pool "growing" that the fleet cannot meet.
class UnmetTarget : public testing::TestWithParam<std::pair<uint64_t, uint64_t>> {};
INSTANTIATE_TEST_SUITE_P(CapacityOrIops, UnmetTarget,
                         testing::Values(std::pair(190 * kMiB, 100), std::pair(100 * kMiB, 5000)));

TEST_P(UnmetTarget, GivesWayToTheRepairOfAnotherPoolAndIsMetWhenServersArrive) {
  LoadedCluster cluster(
      {.rack_count = 6,
       .servers_per_rack = 1,
       .hardware = {.device_bytes = 140 * kMiB,
                    .profile = {.iops = 2000, .bandwidth_bytes_per_second = kGiB, .latency = 100us}}});
  const PoolOptions other{.capacity_bytes = 90 * kMiB, .iops = 1500, .p99 = 1s};
  PoolOptions growing{.name = "growing", .capacity_bytes = 100 * kMiB, .iops = 2600, .p99 = 1s};
  const PoolId other_id = cluster.create_loaded_pool(other);
  const PoolId growing_id = cluster.create_loaded_pool(growing);
  const proto::PoolStatus initial = cluster.get_pool_status(growing_id);
  std::tie(growing.capacity_bytes, growing.iops) = GetParam();
  ASSERT_OK(set_target(cluster, growing));
  cluster.advance_time(20s);
  ASSERT_TRUE(wait_for_state(cluster, growing_id, proto::POOL_STATE_DEGRADED, "do not fit", 1s));
  const proto::PoolStatus grown = cluster.get_pool_status(growing_id);
  ASSERT_TRUE(grown.granted_bytes() > initial.granted_bytes() || grown.granted_iops() > initial.granted_iops());

  cluster.get_plain_member(other_id).crash();
  cluster.advance_time(30s);
  EXPECT_TRUE(wait_for_state(cluster, other_id, proto::POOL_STATE_HEALTHY, "", 1s));
  EXPECT_EQ(cluster.get_pool_status(growing_id).min_copy_count(), 3);
  EXPECT_GE(cluster.get_pool_status(growing_id).granted_bytes(), initial.granted_bytes());

  for (const char* rack : {"rack-6", "rack-7", "rack-8", "rack-9"}) cluster.add_server(rack);
  EXPECT_OK(cluster.verify_final_state());
}

// Half of the servers have spare capacity but few IOPS, and the others the reverse.
TEST(ReadShares, LetARepairUseCapacityWhoseServerHasSoldItsIops) {
  LoadedCluster cluster({.rack_count = 8,
                         .servers_per_rack = 1,
                         .configure_server = [](size_t index, server::ServerOptions&, ServerHardware& hardware) {
                           hardware.device_bytes = (index < 4 ? 512 : 128) * kMiB;
                           hardware.profile.iops = index < 4 ? 1000 : 10'000;
                         }});
  const PoolId pool_id =
      cluster.create_loaded_pool({.capacity_bytes = 280 * kMiB, .iops = 5600, .p99 = 1s, .write_percent = 20});
  const proto::PoolStatus initial = cluster.get_pool_status(pool_id);
  SimulatedServer& failed = cluster.get_servers().back();
  const size_t lost_count = failed.get_instance()->get_ledger().list_movable_grants().size();
  failed.crash();
  ASSERT_OK(cluster.wait_until_settled(30s));
  cluster.advance_time(10s);
  EXPECT_EQ(cluster.get_counters(pool_id).started_move_count(), lost_count);
  EXPECT_EQ(cluster.get_pool_status(pool_id).granted_iops(), initial.granted_iops());

  // The replicas that have taken over reads leave.
  for (const char* rack : {"rack-8", "rack-9"}) cluster.add_server(rack);
  ASSERT_OK(set_drain(cluster, cluster.get_server("server-6")));
  ASSERT_OK(cluster.verify_final_state());
  cluster.advance_time(1min);
  EXPECT_EQ(cluster.get_pool_status(pool_id).granted_iops(), initial.granted_iops());
}

}  // namespace
}  // namespace fedpool::simulation

// Maintenance windows, and disks that are slow, stalled or cloned.

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "simulation/tests/pool_test_support.h"

namespace fedpool::simulation {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;
using testing::IsEmpty;

std::string get_listed_state(LoadedCluster& cluster, const SimulatedServer& server) {
  const auto records = cluster.run_task(cluster.get_admin().select_servers({{server.get_name()}}));
  return std::string(membership::get_state_name(records.value().front()));
}

class Maintenance : public testing::Test {
 protected:
  void stop_rack_for_maintenance(Duration duration) {
    ASSERT_THAT(check_maintenance({.rack = rack_}), IsEmpty());
    ASSERT_OK(cluster_.run_task(cluster_.get_admin().set_maintenance({.rack = rack_}, duration)));
    for (SimulatedServer* server : cluster_.list_rack_servers(rack_)) server->crash(CrashKind::kPowerLoss);
  }

  std::vector<std::string> check_maintenance(const admin::ServerSelection& selection) {
    return cluster_.run_task(cluster_.get_admin().check_maintenance(selection)).value();
  }

  uint64_t count_moves() { return cluster_.get_counters(pool_id_).started_move_count(); }

  LoadedCluster cluster_{{.rack_count = 5, .servers_per_rack = 2}};
  PoolId pool_id_ = cluster_.create_loaded_pool(kLaxPool);
  // The manager stops too, so its successor must know of the window.
  std::string rack_ = cluster_.find_manager(pool_id_)->get_rack();
};

TEST_F(Maintenance, RackThatReturnsInTimeCausesNoMove) {
  stop_rack_for_maintenance(5min);
  cluster_.advance_time(60s);
  EXPECT_EQ(get_listed_state(cluster_, *cluster_.list_rack_servers(rack_).front()), "maintenance");
  EXPECT_TRUE(wait_for_state(cluster_, pool_id_, proto::POOL_STATE_DEGRADED, "stopped for maintenance", 1s));
  for (SimulatedServer* server : cluster_.list_rack_servers(rack_)) server->start();
  EXPECT_OK(cluster_.verify_final_state());
  EXPECT_EQ(count_moves(), 0);
}

TEST_F(Maintenance, ExpiryStartsTheRepair) {
  stop_rack_for_maintenance(40s);
  cluster_.advance_time(35s);
  EXPECT_EQ(count_moves(), 0);
  EXPECT_OK(cluster_.verify_final_state(30s));
  EXPECT_EQ(get_listed_state(cluster_, *cluster_.list_rack_servers(rack_).front()), "down");
}

TEST_F(Maintenance, CancellationStartsTheRepair) {
  stop_rack_for_maintenance(1h);
  cluster_.advance_time(20s);
  ASSERT_OK(cluster_.run_task(cluster_.get_admin().set_maintenance({.rack = rack_}, {})));
  EXPECT_OK(cluster_.verify_final_state(30s));
}

TEST_F(Maintenance, CheckCountsTheServersThatAreAlreadyInMaintenance) {
  const proto::ShardConfig config = cluster_.get_pool_layout(pool_id_).shards(0);
  ASSERT_OK(cluster_.run_task(cluster_.get_admin().set_maintenance({{config.replicas(0).server().name()}}, 1h)));
  cluster_.advance_time(2s);
  EXPECT_THAT(check_maintenance({{config.replicas(1).server().name()}}),
              ElementsAre(HasSubstr("would serve no reads")));
}

TEST(MaintenanceOnThreeRacks, CheckReportsThatWritesWouldStop) {
  LoadedCluster cluster({.rack_count = 3, .servers_per_rack = 2});
  cluster.create_pool(kLaxPool);
  EXPECT_THAT(cluster.run_task(cluster.get_admin().check_maintenance({.rack = "rack-0"})).value(),
              ElementsAre(HasSubstr("would accept no writes")));
}

TEST(MaintenanceUnderHeavyWrites, DataMovesBeforeTheStandbysAreFull) {
  LoadedCluster cluster({.rack_count = 4, .servers_per_rack = 2, .hardware = {.device_bytes = 32 * kMiB}});
  const PoolId pool_id = cluster.create_pool({.capacity_bytes = 52 * kMiB, .iops = 5000, .p99 = 1s});
  ASSERT_OK(cluster.run_task(cluster.get_admin().set_maintenance({.rack = "rack-0"}, 1h)));
  for (SimulatedServer* server : cluster.list_rack_servers("rack-0")) server->crash();
  for (uint64_t block_index = 0; block_index < 52 * kMiB / kBlockBytes; ++block_index) {
    Block block(kBlockBytes);
    cluster.get_admin_process().fill_secure_random(block);
    ASSERT_OK(cluster.write_block(pool_id, block_index, block));
  }
  EXPECT_TRUE(cluster.wait_until([&] { return cluster.get_counters(pool_id).started_move_count() > 0; }, 10s));
}

TEST(DiskCondition, StalledDiskIsListedAndCanBeRetiredWhileItsServerRuns) {
  LoadedCluster cluster({.rack_count = 5, .servers_per_rack = 1});
  const PoolId pool_id = cluster.create_loaded_pool(kLaxPool);
  SimulatedServer& server = cluster.get_plain_member(pool_id);
  server.get_device().set_stalled(true);
  cluster.advance_time(40s);

  EXPECT_EQ(get_listed_state(cluster, server), "stalled");
  ASSERT_OK(set_drain(cluster, server));
  const auto status = cluster.run_task(cluster.get_admin().get_drain_status(server.get_name())).value();
  EXPECT_TRUE(status.is_draining() && status.is_drained());
  EXPECT_OK(cluster.run_task(cluster.get_admin().remove_server(server.get_name())));
}

TEST(DiskCondition, StalledDiskWithTheOnlyCopyIsNotRemoved) {
  LoadedCluster cluster({.rack_count = 5, .servers_per_rack = 1});
  const PoolId pool_id =
      cluster.create_loaded_pool({.capacity_bytes = 16 * kMiB, .iops = 100, .p99 = 1s, .copy_count = 1});
  SimulatedServer& server = cluster.get_server(cluster.get_pool_layout(pool_id).shards(0).replicas(0).server().name());
  server.get_device().set_stalled(true);
  cluster.advance_time(20s);

  EXPECT_EQ(get_listed_state(cluster, server), "stalled");
  EXPECT_THAT(cluster.run_task(cluster.get_admin().remove_server(server.get_name())),
              has_error(absl::StatusCode::kFailedPrecondition));
}

TEST(DiskCondition, StalledStandbyIsRemovedOnlyOnceTheReplicasHaveItsWrites) {
  LoadedCluster cluster({.rack_count = 4, .servers_per_rack = 1});
  const PoolId pool_id = cluster.create_pool({.capacity_bytes = kMiB, .iops = 10, .p99 = 1s});
  const proto::ShardConfig config = cluster.get_pool_layout(pool_id).shards(0);
  SimulatedServer& replica = cluster.get_server(config.replicas(0).server().name());
  SimulatedServer& standby = cluster.get_server(config.standbys(0).server().name());
  ASSERT_OK(cluster.run_task(cluster.get_admin().set_maintenance({.rack = replica.get_rack()}, 1h)));
  replica.crash();
  ASSERT_OK(cluster.write_block(pool_id, 0, make_block(1)));
  cluster.advance_time(5s);
  standby.get_device().set_stalled(true);
  cluster.write_block(pool_id, 1, make_block(1)).IgnoreError();
  cluster.advance_time(15s);
  ASSERT_EQ(get_listed_state(cluster, standby), "stalled");
  const auto remove_standby = [&] { return cluster.run_task(cluster.get_admin().remove_server(standby.get_name())); };
  ASSERT_THAT(remove_standby(), has_error(absl::StatusCode::kFailedPrecondition, "not drained"));
  replica.start();
  cluster.advance_time(40s);
  EXPECT_OK(remove_standby());
}

TEST(DiskCondition, SlowDiskIsListed) {
  LoadedCluster cluster({.rack_count = 3, .servers_per_rack = 1, .hardware = kSlowHardware});
  SimulatedServer& server = cluster.get_plain_member(cluster.create_loaded_pool(kLaxPool));
  server.get_emulated_device().set_profile({.iops = 50, .bandwidth_bytes_per_second = kMiB, .latency = 20ms});
  cluster.advance_time(30s);
  EXPECT_EQ(get_listed_state(cluster, server), "slow");
}

TEST(DiskCondition, ClonedDiskIsListedAndSellsNothingUntilTheCopyStops) {
  LoadedCluster cluster;
  SimulatedServer& original = cluster.get_server("server-5");
  SimulatedServer& clone = cluster.add_server(original.get_rack());
  clone.crash();
  clone.get_options().name = original.get_name();
  clone.get_device().restore_image(original.get_device().get_image());
  clone.start();
  cluster.advance_time(40s);
  EXPECT_EQ(get_listed_state(cluster, original), "cloned");
  EXPECT_TRUE(original.get_instance()->get_ledger().get_bid().is_closed());

  clone.crash();
  cluster.advance_time(60s);
  EXPECT_EQ(get_listed_state(cluster, original), "up");
}

}  // namespace
}  // namespace fedpool::simulation

#include "simulation/tests/pool_test_support.h"

namespace fedpool::simulation {
namespace {

using absl::StatusCode;

// Checks the ledgers, which are the authority, against the cost of the target.
void expect_exact_grants(LoadedCluster& cluster, const PoolOptions& options) {
  uint64_t granted_bytes = 0;
  double granted_iops = 0;
  for (const SimulatedServer& server : cluster.get_servers()) {
    for (const proto::Grant& grant : server.get_instance()->get_ledger().list_movable_grants()) {
      granted_bytes += grant.capacity_bytes();
      granted_iops += grant.iops();
      EXPECT_EQ(grant.p99_us(), options.p99 / 1us);
    }
  }
  EXPECT_EQ(granted_bytes, options.capacity_bytes * options.copy_count);
  EXPECT_NEAR(granted_iops, options.iops * (100.0 + (options.copy_count - 1) * options.write_percent) / 100, 1);
}

TEST(TargetChange, EveryFieldGoesUpAndDownOnline) {
  LoadedCluster cluster({.rack_count = 6});
  cluster.create_loaded_pool({.volume_bytes = 16 * kMiB});
  const std::vector<PoolOptions> targets = {{.capacity_bytes = 100 * kMiB},
                                            {.capacity_bytes = 700 * kMiB},
                                            {.capacity_bytes = 20 * kMiB},
                                            {.iops = 30'000},
                                            {.iops = 200},
                                            {.p99 = 5ms},
                                            {.p99 = 100ms, .write_percent = 90},
                                            {.copy_count = 5},
                                            {.copy_count = 2},
                                            {.copy_count = 4},
                                            {.copy_count = 1},
                                            {}};
  for (const PoolOptions& target : targets) {
    SCOPED_TRACE(&target - targets.data());
    ASSERT_OK(set_target(cluster, target));
    cluster.advance_time(3s);
    ASSERT_OK(cluster.wait_until_settled());
    expect_exact_grants(cluster, target);
  }
  EXPECT_OK(cluster.verify_final_state());
}

TEST(TargetChange, CopyCountChangesAgainDuringItsMove) {
  LoadedCluster cluster({.rack_count = 6, .hardware = kSlowHardware});
  cluster.create_loaded_pool(kLaxPool, 16 * kMiB);
  PoolOptions target = kLaxPool;
  for (const uint32_t copy_count : {5, 4, 3, 5, 2, 4}) {
    target.copy_count = copy_count;
    ASSERT_OK(set_target(cluster, target));
    cluster.advance_time(80ms);
  }
  cluster.advance_time(10s);
  ASSERT_OK(cluster.verify_final_state());
  expect_exact_grants(cluster, target);
}

TEST(TargetChange, LowerP99MovesReplicasOffSlowDisks) {
  LoadedCluster cluster({.configure_server = [](size_t index, server::ServerOptions&, ServerHardware& hardware) {
    if (index < 4) hardware.profile.latency = 8ms;
  }});
  const PoolId pool_id = cluster.create_loaded_pool({.p99 = 200ms});
  ASSERT_THAT(cluster.get_pool_status(pool_id).members(), testing::Contains(testing::Lt("server-4")));
  ASSERT_OK(set_target(cluster, {.p99 = 5ms}));
  ASSERT_OK(cluster.verify_final_state());
  EXPECT_THAT(cluster.get_pool_status(pool_id).members(), testing::Each(testing::Ge("server-4")));
}

TEST(TargetChange, UnreachableTargetDegradesThePoolUntilServersArrive) {
  LoadedCluster cluster({.rack_count = 3, .servers_per_rack = 1});
  const PoolId pool_id = cluster.create_loaded_pool();
  ASSERT_OK(set_target(cluster, {.capacity_bytes = 400 * kMiB}));
  EXPECT_TRUE(wait_for_state(cluster, pool_id, proto::POOL_STATE_DEGRADED, "lower --capacity", 3s));
  EXPECT_THAT(cluster.run_task(cluster.get_admin().resize_volume("db", kDefaultVolumeName, 400 * kMiB)),
              has_error(StatusCode::kResourceExhausted, "holds grants for only"));
  EXPECT_LT(cluster.get_pool_status(pool_id).granted_bytes(), 3 * 128 * kMiB);

  for (const char* rack : {"rack-0", "rack-1", "rack-2"}) cluster.add_server(rack);
  ASSERT_OK(cluster.verify_final_state(15s));
  ASSERT_OK(cluster.run_task(cluster.get_admin().resize_volume("db", kDefaultVolumeName, 400 * kMiB)));
  cluster.add_gateway();
  const uint64_t last_index = 400 * kMiB / kBlockBytes - 1;
  ASSERT_OK(cluster.write_block(pool_id, last_index, make_block(7), 1));
  EXPECT_EQ(cluster.read_block(pool_id, last_index, 1).value(), make_block(7));
  EXPECT_OK(cluster.verify_final_state());
}

TEST(TargetChange, VolumeCanGrowRightAfterItsPool) {
  LoadedCluster cluster;
  cluster.create_loaded_pool();
  ASSERT_OK(set_target(cluster, {.capacity_bytes = 400 * kMiB}));
  EXPECT_OK(cluster.run_task(cluster.get_admin().resize_volume("db", kDefaultVolumeName, 400 * kMiB)));
  EXPECT_OK(cluster.verify_final_state());
}

TEST(TargetChange, IopsShortageIsNamedAndEndsWithALowerTarget) {
  LoadedCluster cluster;
  const PoolId pool_id = cluster.create_loaded_pool();
  ASSERT_OK(set_target(cluster, {.iops = 200'000}));
  EXPECT_TRUE(wait_for_state(cluster, pool_id, proto::POOL_STATE_DEGRADED, "lower --iops", 3s));
  ASSERT_OK(set_target(cluster, {}));
  cluster.advance_time(1s);
  ASSERT_OK(cluster.verify_final_state());
  expect_exact_grants(cluster, {});
}

TEST(TargetChange, TargetFarBeyondTheFleetLeavesRoomForMetadata) {
  LoadedCluster cluster({.hardware = {.device_bytes = 16 * kMiB}});
  const PoolOptions options{.capacity_bytes = 24 * kMiB};
  const PoolId pool_id = cluster.create_loaded_pool(options);
  ASSERT_OK(set_target(cluster, {.capacity_bytes = kTiB, .iops = 1'000'000}));
  cluster.advance_time(30s);
  EXPECT_EQ(cluster.get_pool_status(pool_id).state(), proto::POOL_STATE_DEGRADED);
  ASSERT_OK(set_target(cluster, options));
  cluster.advance_time(3s);
  ASSERT_OK(cluster.verify_final_state());
  expect_exact_grants(cluster, options);
}

TEST(TargetChange, LastingSkewShiftsIopsGrantsAndKeepsTheirSum) {
  LoadedCluster cluster;
  const PoolOptions options{.iops = 200};
  const PoolId pool_id = cluster.create_loaded_pool(options, 64 * kKiB);
  const auto get_busy_shard_iops = [&] {
    const proto::ShardMember replica = cluster.get_pool_layout(pool_id).shards(0).replicas(0);
    const market::Ledger& ledger = cluster.get_server(replica.server().name()).get_instance()->get_ledger();
    return ledger.get_grants().at(GrantId{replica.grant_id()}).iops();
  };
  const double initial_iops = get_busy_shard_iops();
  EXPECT_FALSE(cluster.wait_until([&] { return !cluster.is_pool_converged(pool_id); }, 100s));
  EXPECT_GT(get_busy_shard_iops(), 8 * initial_iops);
  expect_exact_grants(cluster, options);
  EXPECT_EQ(cluster.get_counters(pool_id).started_move_count(), 0);
}

TEST(PoolCreation, PoolOfFortyTerabytesSpansTheFleetAndSurvivesARackFailure) {
  LoadedCluster cluster({.rack_count = 10, .servers_per_rack = 8, .hardware = {.device_bytes = 2 * kTiB}});
  const PoolId pool_id = cluster.create_loaded_pool({.capacity_bytes = 40'000'000'000'000, .iops = 6000});
  EXPECT_NEAR(cluster.get_pool_status(pool_id).shard_count(), 1000, 100);
  EXPECT_GE(cluster.get_pool_status(pool_id).members_size(), 60);
  for (SimulatedServer* server : cluster.list_rack_servers(cluster.find_manager(pool_id)->get_rack())) server->crash();
  EXPECT_OK(cluster.verify_final_state(20s));
}

TEST(PoolCreation, TargetThatDoesNotFitHoldsNothing) {
  LoadedCluster cluster({.rack_count = 2});
  admin::AdminClient& admin = cluster.get_admin();
  EXPECT_THAT(cluster.run_task(admin.create_pool("db", PoolOptions().to_target())),
              has_error(StatusCode::kResourceExhausted, "3 copies need 3 racks"));
  EXPECT_THAT(
      cluster.run_task(admin.create_pool("db", PoolOptions{.capacity_bytes = kTiB, .copy_count = 2}.to_target())),
      has_error(StatusCode::kResourceExhausted, "lower --capacity"));
  EXPECT_OK(cluster.run_task(admin.create_pool("db", PoolOptions{.copy_count = 2}.to_target(), true)));
  EXPECT_OK(cluster.wait_until_settled(0s));
  EXPECT_TRUE(cluster.run_task(admin.list_pools())->empty());
}

TEST(PoolCreation, LosersOfARaceForTheLastResourcesHoldNothing) {
  LoadedCluster cluster;
  admin::AdminClient& admin = cluster.get_admin();
  const PoolOptions options{.capacity_bytes = 400 * kMiB};
  std::vector<std::string> created_names;
  TaskScope clients;
  for (const char* name : {"a", "b", "c"}) {
    clients.spawn([&, name]() -> Task<> {
      const Status status = (co_await admin.create_pool(name, options.to_target())).status();
      if (status.ok()) created_names.emplace_back(name);
      EXPECT_TRUE(status.ok() || absl::IsResourceExhausted(status)) << status;
    });
  }
  ASSERT_TRUE(cluster.wait_until([&] { return clients.is_empty(); }, 1min));
  EXPECT_EQ(created_names.size(), 1);
  expect_exact_grants(cluster, options);
  EXPECT_EQ(cluster.run_task(admin.list_pools())->size(), 1);
}

TEST(PoolDeletion, TrimAndDeleteWorkOnAFullFleet) {
  LoadedCluster cluster({.rack_count = 3, .servers_per_rack = 1, .hardware = {.device_bytes = 16 * kMiB}});
  server::Server& server = *cluster.get_servers().front().get_instance();
  const uint64_t capacity_bytes = server.get_ledger().get_bid().sellable_bytes();
  const PoolId pool_id = cluster.create_loaded_pool({.capacity_bytes = capacity_bytes}, capacity_bytes);
  cluster.advance_time(1s);
  ASSERT_OK(cluster.verify_final_state());

  client::Volume& volume = **cluster.run_task(cluster.get_gateways().front().open_volume("db", kDefaultVolumeName));
  const TenantConnection connection;
  ASSERT_OK(cluster.run_task(volume.write_zeroes(0, kMiB, connection)));
  EXPECT_EQ(server.get_store().get_used_bytes(), capacity_bytes - kMiB);
  ASSERT_OK(cluster.run_task(cluster.get_admin().delete_volume("db", kDefaultVolumeName)));
  EXPECT_TRUE(cluster.wait_until([&] { return server.get_store().get_used_bytes() == 0; }, 2s));
  ASSERT_OK(cluster.run_task(cluster.get_admin().delete_pool("db")));
  cluster.remove_tenant(pool_id);
  EXPECT_OK(cluster.wait_until_settled(0s));
}

TEST(PoolDeletion, ServerThatWasDownReleasesItsGrantsWhenItReturns) {
  LoadedCluster cluster;
  const PoolId pool_id = cluster.create_loaded_pool();
  SimulatedServer& server = cluster.get_plain_member(pool_id);
  server.crash();
  cluster.remove_tenant(pool_id);
  ASSERT_OK(cluster.run_task(cluster.get_admin().delete_pool("db")));
  cluster.advance_time(10s);
  server.start();
  EXPECT_OK(cluster.wait_until_settled(5s));
  cluster.advance_time(2s);
  EXPECT_TRUE(server.get_instance()->get_store().list_metadata("pool/").empty());
}

}  // namespace
}  // namespace fedpool::simulation

// A report of headroom holds when the rack that it names fails.

#include "admin/fleet_summary.h"
#include "simulation/tests/pool_test_support.h"

namespace fedpool::simulation {
namespace {

admin::RackLossAssessment assess_headroom(LoadedCluster& cluster) {
  cluster.advance_time(15s);
  return admin::assess_rack_loss(cluster.run_task(cluster.get_admin().get_cluster_status()).value());
}

TEST(Headroom, ExcludesAServerWithoutMetadataSpace) {
  LoadedCluster cluster({.rack_count = 4, .servers_per_rack = 1, .hardware = {.device_bytes = 16 * kMiB}});
  cluster.create_pool({.capacity_bytes = 4 * kMiB, .iops = 10, .p99 = 500ms});
  ASSERT_THAT(assess_headroom(cluster).shortfalls, testing::IsEmpty());
  store::Store& store = cluster.get_server("server-3").get_instance()->get_store();
  for (int index = 0; store.get_metadata_free_bytes(store::MetadataUse::kRepair) > 0; ++index)
    ASSERT_OK(cluster.run_task(store.commit_metadata({{fmt::format("filler/{}", index), std::string(kKiB, 'x')}})));
  EXPECT_THAT(assess_headroom(cluster).shortfalls, testing::Contains(testing::HasSubstr("of metadata space")));
}

TEST(Headroom, IncludesTheSnapshotsInEachCopy) {
  admin::ClusterStatus status;
  for (const uint64_t capacity_bytes : {kGiB, kGiB, kGiB, 200 * kMiB}) {
    proto::RackSummary& rack = status.racks.emplace_back();
    rack.set_rack(fmt::format("rack-{}", status.racks.size()));
    rack.set_up_count(1);
    rack.set_advertised_capacity_bytes(capacity_bytes);
    rack.set_advertised_iops(10'000);
  }
  proto::PoolStatus& pool = status.pools.emplace_back();
  *pool.mutable_target() = PoolOptions{.capacity_bytes = 128 * kMiB}.to_target();
  EXPECT_THAT(admin::assess_rack_loss(status).shortfalls, testing::IsEmpty());
  pool.set_snapshot_granted_bytes(128 * kMiB);
  EXPECT_THAT(admin::assess_rack_loss(status).shortfalls, testing::Contains(testing::HasSubstr("of capacity")));
}

TEST(Headroom, NeedsServersThatHoldTheLargestShard) {
  LoadedCluster cluster({.rack_count = 4, .servers_per_rack = 2});
  cluster.create_pool(kLaxPool);
  cluster.advance_time(15s);
  admin::ClusterStatus status = cluster.run_task(cluster.get_admin().get_cluster_status()).value();
  EXPECT_THAT(admin::assess_rack_loss(status).shortfalls, testing::IsEmpty());
  status.pools.front().set_max_shard_bytes(ServerHardware().device_bytes);
  EXPECT_THAT(admin::assess_rack_loss(status).shortfalls, testing::Contains(testing::HasSubstr("servers for a shard")));
}

TEST(Headroom, HoldsIfOnlyAServerAboveTheLatencyTargetCanTakeTheCopy) {
  LoadedCluster cluster({.rack_count = 4,
                         .servers_per_rack = 1,
                         .configure_server = [](size_t index, server::ServerOptions&, ServerHardware& hardware) {
                           if (index == 3) hardware.profile.latency = 50ms;
                         }});
  const PoolId pool_id = cluster.create_pool({.p99 = 5ms});
  const admin::RackLossAssessment headroom = assess_headroom(cluster);
  ASSERT_THAT(headroom.shortfalls, testing::IsEmpty());
  ASSERT_NE(headroom.rack, "rack-3");
  cluster.list_rack_servers(headroom.rack).front()->crash();
  cluster.advance_time(1min);
  EXPECT_EQ(cluster.get_pool_status(pool_id).min_copy_count(), 3);
}

}  // namespace
}  // namespace fedpool::simulation

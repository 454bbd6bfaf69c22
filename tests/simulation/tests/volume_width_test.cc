// A volume depends only on the servers of its own shards.

#include "replication/volume_layout.h"
#include "simulation/tests/pool_test_support.h"

namespace fedpool::simulation {
namespace {

constexpr size_t kVolumeCount = 8;

std::string get_volume_name(size_t index) { return fmt::format("volume-{}", index); }

class VolumeWidth : public testing::Test {
 protected:
  void SetUp() override {
    for (size_t index = 0; index < kVolumeCount; ++index) {
      ASSERT_OK(cluster.run_task(cluster.get_admin().create_volume("db", get_volume_name(index), kMiB)));
      ASSERT_OK(cluster.run_task(gateway.write("db", get_volume_name(index), 0, Buffer::allocate_zeroed(kMiB))));
    }
    layout = cluster.get_pool_layout(pool_id);
  }

  // Stops two replicas of the first shard of the first volume.
  void stop_shard_majority() {
    const proto::ShardConfig& config = layout.shards(replication::list_volume_shards(layout.volumes(0)).front());
    for (const int index : {0, 1}) cluster.get_server(config.replicas(index).server().name()).crash();
  }

  void check_blocked_volumes(const proto::PoolStatus& status) {
    ASSERT_EQ(status.volumes_size(), kVolumeCount);
    EXPECT_TRUE(status.volumes(0).is_blocked());
    EXPECT_LE(std::ranges::count_if(status.volumes(), &proto::VolumeStatus::is_blocked), kVolumeCount / 2);
    EXPECT_THAT(status.warnings(), testing::Contains(testing::HasSubstr("of 8 volumes: volume-0")));
    for (const proto::VolumeStatus& volume : status.volumes()) {
      EXPECT_EQ(cluster.run_task(gateway.read("db", volume.name(), 0, kMiB)).ok(), !volume.is_blocked())
          << volume.name();
    }
  }

  LoadedCluster cluster{{.rack_count = 8, .servers_per_rack = 4}};
  SimulatedGateway& gateway = cluster.get_gateways().front();
  PoolId pool_id = cluster.create_pool({.capacity_bytes = 512 * kMiB, .volume_bytes = 0});
  proto::PoolLayout layout;
};

TEST_F(VolumeWidth, UnavailableShardBlocksOnlyTheVolumesThatTheStatusNames) {
  ASSERT_GE(layout.shards_size(), 64);
  EXPECT_EQ(cluster.run_task(cluster.get_admin().get_volume_details("db", get_volume_name(0)))->shard_count, 8);
  stop_shard_majority();
  ASSERT_TRUE(wait_for_state(cluster, pool_id, proto::POOL_STATE_UNAVAILABLE, "no read quorum", 30s));
  check_blocked_volumes(cluster.run_task(cluster.get_admin().get_pool("db")).value());
}

TEST_F(VolumeWidth, RaisedTargetNamesTheVolumesThatCannotTakeIt) {
  const auto get_warning = [&](uint64_t iops) {
    admin::TargetChange change;
    change.set_iops(iops);
    std::string warning;
    EXPECT_OK(cluster.run_task(cluster.get_admin().set_pool_target("db", change, &warning)));
    return warning;
  };
  EXPECT_EQ(get_warning(1200), "");
  proto::VolumeSettings settings;
  settings.set_max_iops(1000);
  ASSERT_OK(cluster.run_task(cluster.get_admin().set_volume("db", get_volume_name(0), settings)));
  EXPECT_THAT(get_warning(100'000), testing::HasSubstr("may then miss the p99: volume-1, volume-2"));
}

}  // namespace
}  // namespace fedpool::simulation

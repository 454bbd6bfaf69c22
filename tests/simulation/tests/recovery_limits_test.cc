// The known issues of recoveries. Each test asserts the faulty behavior.

#include "simulation/tests/pool_test_support.h"

namespace fedpool::simulation {
namespace {

TEST(KnownIssue, LastCopyOfAShardIsNotCopiedWithoutAManager) {
  LoadedCluster cluster({.rack_count = 12, .servers_per_rack = 1});
  const PoolId pool_id = cluster.create_pool({.capacity_bytes = kMiB, .iops = 100});
  ASSERT_OK(cluster.write_block(pool_id, 0, make_block(7)));
  cluster.advance_time(20s);
  const proto::ShardConfig config = cluster.get_pool_layout(pool_id).shards(0);
  for (SimulatedServer* voter : list_voters(cluster, pool_id)) {
    if (voter->get_name() != config.replicas(0).server().name()) voter->crash();
  }
  for (const int index : {1, 2}) cluster.get_server(config.replicas(index).server().name()).crash();
  cluster.advance_time(10min);
  for (const SimulatedServer& server : cluster.get_servers()) {
    if (server.is_serving()) EXPECT_EQ(count_copied_bytes(server), 0);
  }
}

TEST(KnownIssue, ReadsWaitUntilARebootedReplicaHasCopiedItsMissedWrites) {
  constexpr uint64_t kDataBytes = 48 * kMiB;
  const ServerHardware hardware{.profile = {.iops = 1000, .bandwidth_bytes_per_second = kMiB, .latency = 200us},
                                .emulates_device = true};
  LoadedCluster cluster({.rack_count = 4, .servers_per_rack = 1, .hardware = hardware});
  const PoolId pool_id = cluster.create_pool({.capacity_bytes = kDataBytes, .iops = 2, .p99 = 30s});
  const proto::ShardConfig config = cluster.get_pool_layout(pool_id).shards(0);
  SimulatedServer& rebooted = cluster.get_server(config.replicas(0).server().name());
  ASSERT_OK(cluster.run_task(cluster.get_admin().set_maintenance({.names = {rebooted.get_name()}}, 1h, true)));
  rebooted.crash(CrashKind::kPowerLoss);
  for (uint64_t offset = 0; offset < kDataBytes; offset += kMiB)
    ASSERT_OK(cluster.write_block(pool_id, offset / kBlockBytes, Block(kMiB, 7)));
  rebooted.start();
  cluster.advance_time(4s);
  cluster.get_server(config.replicas(1).server().name()).crash(CrashKind::kPowerLoss);
  EXPECT_FALSE(cluster.read_block(pool_id, 0).ok());
  cluster.advance_time(5min);
  EXPECT_OK(cluster.read_block(pool_id, 0));
}

}  // namespace
}  // namespace fedpool::simulation

// A synchronization opens a connection from each replica to each other member, which would be half of all connections
// of a cold start.

#include "simulation/tests/pool_test_support.h"

namespace fedpool::simulation {
namespace {

class ColdStartCost : public testing::Test {
 protected:
  static constexpr uint64_t kStripeBlocks = 16;

  explicit ColdStartCost(uint16_t first_server_version = rpc::kGatedProtocolVersion)
      : cluster({.rack_count = 5,
                 .servers_per_rack = 3,
                 .configure_server = [=](size_t server_index, server::ServerOptions& options, ServerHardware&) {
                   if (server_index == 0) options.version.max_protocol_version = first_server_version;
                 }}) {}

  void write_all_shards(uint8_t byte) {
    for (uint64_t index = 0; index < shard_count; ++index)
      EXPECT_OK(cluster.write_block(pool_id, index * kStripeBlocks, make_block(byte)));
  }

  // Returns the number of passes of synchronizations until the pool has converged.
  uint64_t restart_all_processes(CrashKind crash_kind) {
    const uint64_t& pass_count = test_hooks::get_coverage_counts().at("replication.sync_pass");
    const uint64_t initial_count = pass_count;
    cluster.get_gateways().front().crash(crash_kind);
    for (SimulatedServer& server : cluster.get_servers()) server.crash(crash_kind);
    for (SimulatedServer& server : cluster.get_servers()) server.start();
    cluster.get_gateways().front().start();
    cluster.advance_time(1s);
    EXPECT_TRUE(cluster.wait_until([&] { return cluster.is_pool_converged(pool_id); }, 10s));
    return pass_count - initial_count;
  }

  LoadedCluster cluster;
  PoolId pool_id = cluster.create_pool({.capacity_bytes = 128 * kMiB});
  uint64_t shard_count = cluster.get_pool_layout(pool_id).shards_size();
};

TEST_F(ColdStartCost, EqualReplicasDoNotSynchronizeAfterAKill) {
  write_all_shards(1);
  cluster.advance_time(5s);
  EXPECT_EQ(restart_all_processes(CrashKind::kKill), 0);
}

TEST_F(ColdStartCost, ReplicasThatHaveMissedWritesSynchronizeAfterAKill) {
  write_all_shards(1);
  cluster.get_plain_member(pool_id).pause();
  write_all_shards(2);
  EXPECT_GT(restart_all_processes(CrashKind::kKill), 0);
  for (uint64_t index = 0; index < shard_count; ++index)
    EXPECT_EQ(cluster.read_block(pool_id, index * kStripeBlocks).value(), make_block(2));
}

class ColdStartInAnUpgrade : public ColdStartCost {
 protected:
  ColdStartInAnUpgrade() : ColdStartCost(rpc::kGatedProtocolVersion - 1) {}
};

// A member of 0.5.0 that has served since its start reports the digest of seals that are only in its memory.
TEST_F(ColdStartInAnUpgrade, ComparesDigestsOnlyAfterAReboot) {
  write_all_shards(1);
  cluster.advance_time(5s);
  EXPECT_GE(restart_all_processes(CrashKind::kKill), shard_count);
  cluster.advance_time(5s);
  EXPECT_EQ(restart_all_processes(CrashKind::kPowerLoss), 0);
}

}  // namespace
}  // namespace fedpool::simulation

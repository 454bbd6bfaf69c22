// A shard with two copies must keep a third voter while its standby is replaced.

#include "base/checksum.h"
#include "replication/epoch.h"
#include "replication/quorum.h"
#include "simulation/runtime/planted_bug.h"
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

TEST(LostStandby, KeepsItsVoteDuringAMoveWithoutASuccessor) {
  ServerHardware hardware = kSlowHardware;
  hardware.profile.bandwidth_bytes_per_second = kMiB;
  LoadedCluster cluster({.rack_count = 3, .servers_per_rack = 1, .hardware = hardware});
  const PoolId pool_id =
      cluster.create_loaded_pool({.capacity_bytes = kMiB, .iops = 10, .p99 = 1s, .copy_count = 2}, kMiB);
  ASSERT_EQ(cluster.get_pool_layout(pool_id).shards_size(), 1);
  const auto get_config = [&] { return cluster.get_pool_layout(pool_id).shards(0); };
  SimulatedServer& standby = cluster.get_server(get_config().standbys(0).server().name());
  SimulatedServer& drained = cluster.get_plain_member(pool_id);
  ASSERT_OK(set_drain(cluster, drained));
  ASSERT_TRUE(cluster.wait_until([&] { return !get_config().next_replicas().empty(); }, 10s, 1ms));
  // The successor is acquired, and then drained itself.
  ASSERT_OK(set_drain(cluster, drained, false));
  ASSERT_TRUE(cluster.wait_until([&] { return get_config().standbys_size() == 2; }, 1s, 1ms));
  standby.pause();
  ASSERT_OK(set_drain(cluster, drained));
  cluster.advance_time(4s);
  standby.resume();
  drained.crash();
  EXPECT_TRUE(get_config().is_standby_voter());
  EXPECT_OK(cluster.read_block(pool_id, 0).status());
}

// With three servers, a drain moves a replica to the server of the standby.
class ColocatedStandby : public testing::Test {
 protected:
  void SetUp() override {
    ASSERT_OK(cluster.write_block(pool_id, 0, make_block(1)));
    // The gateway of an idle volume does not own the first epoch of a new config, in which a test stores a write.
    cluster.advance_time(15s);
    ASSERT_OK(set_drain(cluster, drained));
    const auto has_moved = [&] { return get_config().replicas(1).server().name() == shared.get_name(); };
    ASSERT_TRUE(cluster.wait_until(has_moved, 10s, 1ms));
  }

  proto::ShardConfig get_config() { return cluster.get_pool_layout(pool_id).shards(0); }

  LoadedCluster cluster{{.rack_count = 3, .servers_per_rack = 1, .gateway_count = 2}};
  PoolId pool_id = cluster.create_pool({.capacity_bytes = kMiB, .iops = 10, .copy_count = 2});
  SimulatedServer& drained = cluster.get_server(get_config().replicas(0).server().name());
  SimulatedServer& other = cluster.get_server(get_config().replicas(1).server().name());
  SimulatedServer& shared = cluster.get_server(get_config().standbys(0).server().name());
};

TEST_F(ColocatedStandby, IsDroppedWithoutASuccessor) {
  EXPECT_TRUE(cluster.wait_until([&] { return get_config().standbys().empty(); }, 10s));
}

TEST_F(ColocatedStandby, CorruptUnacknowledgedWriteDoesNotBlockTheRestartedReplica) {
  other.crash();
  drained.pause();
  const std::vector<uint64_t> old_blocks = shared.get_device().get_image().list_nonzero_blocks();
  const replication::ShardQuorum quorum(get_config());
  const Buffer data = Buffer::copy_from(make_block(2));
  for (const proto::ShardMember* member : std::span(quorum.get_members()).subspan(1)) {
    ASSERT_OK(cluster.run_task(shared.get_instance()->get_store().write_blocks(
        {.object_id = {GrantId{member->grant_id()}, VolumeId{1}},
         .blocks = {0, 1},
         .version = {replication::get_config_start(get_config().number()).epoch + 1, 1},
         .data = data,
         .checksums = {compute_crc32c(data)}})));
  }
  for (const uint64_t block : shared.get_device().get_image().list_nonzero_blocks()) {
    if (!std::ranges::binary_search(old_blocks, block)) shared.get_device().corrupt_bytes(block * kBlockBytes, 64);
  }
  other.start();
  drained.resume();
  ASSERT_OK(set_drain(cluster, drained, false));
  const Result<Block> block = cluster.read_block(pool_id, 0, 1);
  ASSERT_OK(block);
  EXPECT_EQ(*block, make_block(1));
}

TEST(LostStandby, IsReplacedAsSoonAsItsSilenceIsDetected) {
  LoadedCluster cluster({.rack_count = 6, .servers_per_rack = 1});
  const PoolId pool_id =
      cluster.create_loaded_pool({.capacity_bytes = kMiB, .iops = 10, .p99 = 1s, .copy_count = 2}, kMiB);
  const auto get_config = [&] { return cluster.get_pool_layout(pool_id).shards(0); };
  SimulatedServer& standby = cluster.get_server(get_config().standbys(0).server().name());
  while (cluster.find_manager(pool_id) == &standby) {
    reboot_server(standby);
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
  reboot_server(replica);
  const std::string reason =
      fmt::format("{} in {} is unreachable; restore the servers", standby.get_name(), standby.get_rack());
  EXPECT_TRUE(wait_for_state(cluster, pool_id, proto::POOL_STATE_UNAVAILABLE, reason, 20s));
}

// A pool with one shard and six voters. Block 0 has the value 1.
class RebootInHandOver : public testing::Test {
 protected:
  void SetUp() override {
    ASSERT_OK(cluster.write_block(pool_id, 0, make_block(1)));
    cluster.advance_time(20s);
    ASSERT_EQ(list_voters(cluster, pool_id).size(), 6);
    // An election would delay the hand-over until a repair starts.
    const std::array members{&rebooted, &peer, &standby};
    for (int attempt = 0; std::ranges::count(members, cluster.find_manager(pool_id)) > 0; ++attempt) {
      ASSERT_LT(attempt, 20);
      reboot_server(*cluster.find_manager(pool_id));
      cluster.advance_time(2min);
    }
  }

  proto::ShardConfig get_config() { return cluster.get_pool_layout(pool_id).shards(0); }

  // Leaves only the replicas and the first standby running.
  void interrupt_hand_over(bool has_peer_synced) {
    if (!has_peer_synced) cluster.get_network().partition({&peer.get_process()}, {&standby.get_process()});
    ASSERT_OK(set_drain(cluster, standby));
    rebooted.crash(CrashKind::kPowerLoss);
    const auto is_interruption_due = [&] {
      const auto status = peer.get_instance()->get_replica_host().get_status(GrantId{peer_entry.grant_id()});
      return get_config().is_standby_leaving() &&
             (has_peer_synced ? status->synced_number : status->config_number) == get_config().number();
    };
    ASSERT_TRUE(cluster.wait_until(is_interruption_due, 10s, 1ms));
    ASSERT_TRUE(get_config().next_replicas().empty());
    for (SimulatedServer& server : cluster.get_servers()) {
      if (server.is_serving() && &server != &peer && &server != &standby) server.crash();
    }
    // The standby then cannot complete the synchronization of the peer.
    if (!has_peer_synced) reboot_server(standby);
    cluster.get_network().heal_all();
    rebooted.start();
  }

  LoadedCluster cluster{{.rack_count = 6, .servers_per_rack = 2}};
  PoolId pool_id = cluster.create_pool({.capacity_bytes = kMiB, .iops = 10, .copy_count = 2});
  SimulatedServer& rebooted = cluster.get_plain_member(pool_id);
  proto::ShardMember peer_entry =
      get_config().replicas(get_config().replicas(0).server().name() == rebooted.get_name() ? 1 : 0);
  SimulatedServer& peer = cluster.get_server(peer_entry.server().name());
  SimulatedServer& standby = cluster.get_server(get_config().standbys(0).server().name());
};

TEST_F(RebootInHandOver, ReplicaResumesWithoutTheNextStandby) {
  ASSERT_NO_FATAL_FAILURE(interrupt_hand_over(false));
  EXPECT_TRUE(cluster.read_block(pool_id, 0).value_or(Block()) == make_block(1));
}

// The next standby and the rebooted replica may have ended the hand-over and acknowledged a write.
TEST_F(RebootInHandOver, ReplicaWaitsIfItsPeerHasSynchronized) {
  ASSERT_NO_FATAL_FAILURE(interrupt_hand_over(true));
  EXPECT_FALSE(cluster.read_block(pool_id, 0).ok());
}

TEST_F(RebootInHandOver, DetectsAResumptionAfterThePeerHasSynchronized) {
  const auto planted_bug = enable_planted_bug("resume_without_next_voters");
  ASSERT_NO_FATAL_FAILURE(interrupt_hand_over(true));
  EXPECT_OK(cluster.read_block(pool_id, 0).status());
}

}  // namespace
}  // namespace fedpool::simulation

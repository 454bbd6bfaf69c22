#include "runtime/parallel.h"
#include "unit/client/shard_fixture.h"

namespace fedpool::client {
namespace {

class Sync : public ShardFixture {
 protected:
  // Writes the value 2 to block 0 on servers 0, 1 and the standby. Server 2 keeps the value 1, as in all other blocks.
  Gateway& write_without_third_replica() {
    create_shard(3, 1);
    Gateway& gateway = add_gateway();
    EXPECT_OK(write_blocks(gateway, 0, 1, kVolumeBytes / kBlockBytes));
    simulation.advance_time(1s);
    old_image = servers[0].device.get_image();
    stop_server(2);
    EXPECT_OK(write_blocks(gateway, 0, 2));
    return gateway;
  }

  simulation::DiskImage old_image;
};

TEST_F(Sync, AbandonedFetchesDoNotDelayLaterOnesOnASlowSource) {
  create_shard(3, 0);
  ASSERT_OK(write_blocks(add_gateway(), 0, 1));
  simulation.advance_time(10s);
  servers[0].device.get_options().min_latency = servers[0].device.get_options().max_latency = 500ms;
  proto::FetchBlocksRequest request;
  request.mutable_range()->set_grant_id(to_number(servers[0].grant_id));
  request.mutable_range()->set_volume_id(to_number(volume_id));
  request.mutable_range()->set_end_block(1);
  const auto fetch_block = [&]() -> Task<Status> {
    co_return (
        co_await servers[1].instance->endpoint->call_for_data(config.replicas(0).server().address(), request, 5s))
        .status();
  };
  size_t failure_count = 0;
  simulation.run_task(run_in_parallel(servers[1].process, 4000, 4000,
                                      [&](size_t) -> Task<> { failure_count += !(co_await fetch_block()).ok(); }));
  ASSERT_GT(failure_count, 2000);
  EXPECT_OK(simulation.run_task(fetch_block()));
}

TEST_F(Sync, ReturningReplicaCopiesOnlyWhatItMissedAndFreesTheStandby) {
  write_without_third_replica();
  ASSERT_GT(servers[3].get_status().used_bytes, 0);
  rejoin_server(2);
  converge_shard();
  simulation.advance_time(1s);
  EXPECT_EQ(servers[2].get_status().copied_bytes, kBlockBytes);
  EXPECT_EQ(servers[3].get_status().used_bytes, 0);
}

TEST_F(Sync, StandbyDiscardsAHedgeThatEveryReplicaHasReceived) {
  create_shard(3, 1);
  Gateway& gateway = add_gateway();
  ASSERT_OK(write_blocks(gateway, 0, 1));
  servers[2].process.pause();
  ASSERT_OK(write_blocks(gateway, 0, 2));
  ASSERT_GT(servers[3].get_status().used_bytes, 0);
  servers[2].process.resume();
  simulation.advance_time(100ms);
  ASSERT_OK(write_blocks(gateway, 1, 3));  // Carries the watermark.
  simulation.advance_time(10s);
  EXPECT_EQ(servers[3].get_status().used_bytes, 0);
  EXPECT_FALSE(servers[3].get_status().needs_sync);
}

TEST_F(Sync, StandbyKeepsAHedgeThatAReplicaLacks) {
  create_shard(3, 1);
  Gateway& gateway = add_gateway();
  ASSERT_OK(write_blocks(gateway, 0, 1));
  cut_links(gateway, {2});
  ASSERT_OK(write_blocks(gateway, 0, 2));
  ASSERT_OK(write_blocks(gateway, 1, 3));
  simulation.advance_time(18s);
  EXPECT_EQ(servers[3].get_status().used_bytes, 2 * kBlockBytes);
}

TEST_F(Sync, StandbyDelaysTheHandOffOfASmallHedge) {
  create_shard(3, 1);
  Gateway& gateway = add_gateway();
  ASSERT_OK(write_blocks(gateway, 0, 1));
  servers[2].process.pause();
  ASSERT_OK(write_blocks(gateway, 0, 2));
  servers[2].process.resume();
  simulation.advance_time(7s);
  EXPECT_EQ(servers[3].get_status().used_bytes, kBlockBytes);
  simulation.advance_time(7s);
  EXPECT_EQ(servers[3].get_status().used_bytes, 0);
}

TEST_F(Sync, WritesBesideASilentReplicaMayUseMoreStandbySpaceThanHedges) {
  create_shard(3, 1);
  limit_standby_space(3, 11 * kBlockBytes);
  Gateway& gateway = add_gateway();
  ASSERT_OK(write_blocks(gateway, 0, 1));
  servers[2].process.pause();
  ASSERT_OK(write_blocks(gateway, 0, 2, 8));
  const TimePoint start_time = simulation.get_time();
  ASSERT_OK(write_blocks(gateway, 8, 2));
  EXPECT_LT(simulation.get_time() - start_time, 200ms);
}

TEST_F(Sync, VotingStandbyFreesHedgesThatTakeAQuarterOfItsSpace) {
  create_shard(2, 1);
  limit_standby_space(2, 40 * kBlockBytes);
  Gateway& gateway = add_gateway();
  ASSERT_OK(write_blocks(gateway, 0, 1));
  const auto hedge_blocks = [&](uint64_t block_count) {
    servers[1].process.pause();
    ASSERT_OK(write_blocks(gateway, 0, 2, block_count));
    servers[1].process.resume();
    simulation.advance_time(10s);
  };
  hedge_blocks(1);
  EXPECT_FALSE(servers[2].get_status().needs_sync);
  hedge_blocks(16);
  EXPECT_TRUE(servers[2].get_status().needs_sync);
}

TEST_F(Sync, StandbyThatMissedAFenceKeepsTheLateHedgeOfTheDeposedGateway) {
  create_shard(3, 1);
  Gateway& deposed = add_gateway();
  ASSERT_OK(write_blocks(deposed, 0, 1));
  // The standby holds a hedge, which server 2 cannot confirm yet.
  const auto standby_partition = simulation.get_network().partition({&servers[3].process}, {&servers[2].process});
  servers[2].process.pause();
  ASSERT_OK(write_blocks(deposed, 0, 2));
  servers[2].process.resume();
  simulation.advance_time(9s);  // Includes the delay of the first hand-off.

  cut_links(deposed, {2});
  start_write(deposed, 1, 3);
  ASSERT_TRUE(simulation.wait_until([&] { return servers[0].get_status().used_bytes > kBlockBytes; }, 1s, 10us));
  deposed.process.pause();
  simulation.advance_time(100ms);
  ASSERT_EQ(servers[3].get_status().used_bytes, kBlockBytes);
  cut_links(deposed, {0, 1});
  Gateway& successor = add_gateway();
  cut_links(successor, {2, 3});
  ASSERT_EQ(read_block(successor, 1), 3);
  simulation.advance_time(6s);

  // The standby has the successor's watermark. The late hedge arrives while it waits for server 2 to confirm.
  servers[2].process.pause();
  simulation.get_network().heal(standby_partition);
  simulation.advance_time(3s);
  deposed.process.resume();
  ASSERT_TRUE(simulation.wait_until([&] { return deposed.started_write_status.has_value(); }, 500ms));
  ASSERT_OK(*deposed.started_write_status);
  servers[2].process.resume();
  simulation.advance_time(10s);
  const auto holder_count =
      std::ranges::count_if(servers, [](const Server& server) { return server.get_status().used_bytes > kBlockBytes; });
  EXPECT_EQ(holder_count, 3);
}

TEST_F(Sync, OldDiskAnswersOnlyAfterItHasMergedAHolderOfEveryWrite) {
  write_without_third_replica();
  stop_server(0);
  stop_server(1);
  servers[3].process.pause();
  servers[0].device.restore_image(old_image);
  rejoin_server(0);
  rejoin_server(2);
  Gateway& reader = add_gateway();
  EXPECT_EQ(read_block(reader, 0), kFailedRead);
  servers[3].process.resume();
  EXPECT_EQ(read_block(reader, 0), 2);
}

TEST_F(Sync, SurvivorsOfALostMajorityKeepEveryAcknowledgedWrite) {
  Gateway& gateway = write_without_third_replica();
  stop_server(0);
  stop_server(1);
  rejoin_server(2);
  proto::ShardConfig removed = config;
  for (const int index : {0, 1}) {
    removed = replication::record_disk_state(removed, GrantId{config.replicas(index).grant_id()},
                                             proto::ShardMember::REMOVED);
  }
  commit_config(replication::drop_removed_replicas(removed));
  commit_config(replication::begin_move(config, make_members({2, 4, 5})));
  EXPECT_EQ(read_block(gateway, 0), kFailedRead) << "the disk of the only replica may be old";
  commit_config(
      replication::record_disk_state(config, GrantId{config.replicas(0).grant_id()}, proto::ShardMember::INTACT));
  converge_shard();
  stop_server(2);
  EXPECT_EQ(read_block(gateway, 0), 2);
  EXPECT_OK(write_blocks(gateway, 0, 3));
}

TEST_F(Sync, OneOfTwoReplicasWithoutAStandbyCompletesARepair) {
  create_shard(2, 0);
  Gateway& gateway = add_gateway();
  ASSERT_OK(write_blocks(gateway, 0, 1));
  stop_server(0);
  commit_config(replication::begin_move(config, make_members({1, 4})));
  converge_shard();
  EXPECT_EQ(read_block(gateway, 0), 1);
}

TEST_F(Sync, MoveOfEveryReplicaUnderWritesKeepsTheLatestData) {
  create_shard(3, 1);
  Gateway& gateway = add_gateway();
  std::vector<uint8_t> expected(kVolumeBytes / kBlockBytes);
  const auto write_random_blocks = [&](int count) {
    for (int step = 0; step < count; ++step) {
      const uint64_t block = simulation.get_random().draw_below(expected.size());
      ASSERT_OK(write_blocks(gateway, block, ++expected[block]));
    }
  };
  write_random_blocks(3000);
  commit_config(replication::begin_move(config, make_members({4, 5})));
  write_random_blocks(100);
  converge_shard();
  for (const size_t index : {0, 1, 2, 4}) stop_server(index);
  for (uint64_t block = 0; block < expected.size(); ++block) ASSERT_EQ(read_block(gateway, block), expected[block]);
}

TEST_F(Sync, WriteThatIsReadWithoutAWriteQuorumMakesItsHoldersRequestASync) {
  create_shard(3, 0);
  Gateway& gateway = add_gateway();
  ASSERT_OK(write_blocks(gateway, 0, 1));
  cut_links(gateway, {2});
  start_write(gateway, 0, 2);
  simulation.advance_time(2ms);
  EXPECT_EQ(read_block(gateway, 0), 1);
  for (const size_t index : {0, 1}) make_writes_irreversible(index);
  ASSERT_EQ(read_block(gateway, 0), 2);
  EXPECT_TRUE(simulation.wait_until([&] { return servers[0].get_status().needs_sync; }, 5s));
}

TEST_F(Sync, CancelledWriteThatWaitsForAnOverloadedMemberMakesItsHoldersRequestASync) {
  create_shard(3, 0);
  Gateway& gateway = add_gateway();
  ASSERT_OK(write_blocks(gateway, 0, 1));
  servers[2].device.get_options().min_latency = servers[2].device.get_options().max_latency = 300ms;
  for (int count = 0; count < 10; ++count) ASSERT_OK(write_blocks(gateway, 0, 1));
  servers[2].device.set_stalled(true);
  start_write(gateway, 0, 2);
  simulation.advance_time(1s);
  ASSERT_FALSE(servers[0].get_status().needs_sync);
  gateway.tasks.cancel_all();
  stop_server(2);
  EXPECT_TRUE(simulation.wait_until([&] { return servers[0].get_status().needs_sync; }, 5s));
}

TEST_F(Sync, DeletedVolumeIsFreedAndRefusesRequests) {
  create_shard(3, 1);
  Gateway& gateway = add_gateway();
  ASSERT_OK(write_blocks(gateway, 0, 1));
  for (Server& server : servers)
    server.instance->host->set_volumes(
        PoolId{config.pool_id()}, std::make_shared<replication::VolumeSet>(replication::VolumeSet{{}, VolumeId{2}}));
  EXPECT_THAT(write_blocks(gateway, 0, 2), simulation::has_error(absl::StatusCode::kNotFound));
  simulation.advance_time(1s);
  EXPECT_EQ(servers[0].get_status().used_bytes, 0);
}

}  // namespace
}  // namespace fedpool::client

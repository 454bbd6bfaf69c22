#include <numeric>

#include "runtime/parallel.h"
#include "unit/client/shard_fixture.h"

namespace fedpool::client {
namespace {

class Takeover : public ShardFixture {
 protected:
  // Leaves the acknowledged value 1 in block 0, and the unacknowledged value 2 on server 2 alone, which is paused.
  void abandon_write_on_one_replica() {
    create_shard(3, 1);
    Gateway& crashed = add_gateway();
    ASSERT_OK(write_blocks(crashed, 0, 1));
    ASSERT_OK(write_blocks(crashed, 1, 1));  // Takes block 0 out of the tail, so that no successor stores it again.
    cut_links(crashed, {0, 1, 3});
    start_write(crashed, 0, 2);
    simulation.advance_time(2ms);
    crashed.process.crash(simulation::CrashKind::kPowerLoss);
    servers[2].process.pause();
  }

  // Returns a new owner that has made the abandoned write void.
  Gateway& hide_abandoned_write() {
    abandon_write_on_one_replica();
    Gateway& owner = add_gateway();
    EXPECT_EQ(read_block(owner, 0), 1);
    return owner;
  }

  int count_host_record_syncs_of_a_takeover() {
    const auto sync_count = std::make_shared<int>(0);
    for (Server& server : servers) {
      server.instance->host->set_host_record_sync([sync_count]() -> Task<> {
        ++*sync_count;
        co_return;
      });
    }
    EXPECT_EQ(read_block(add_gateway(), 0), 1);
    EXPECT_TRUE(has_seal_record(0));
    simulation.advance_time(1s);
    return *sync_count;
  }

  // Returns a gateway that is paused after its write of the value 2 to block 0 has reached the replicas.
  Gateway& pause_during_write() {
    create_shard(3, 1);
    Gateway& paused = add_gateway();
    EXPECT_OK(write_blocks(paused, 0, 1));
    start_write(paused, 0, 2);
    simulation.advance_time(10us);
    paused.process.pause();
    return paused;
  }

  Status resume_write(Gateway& gateway) {
    gateway.process.resume();
    EXPECT_TRUE(simulation.wait_until([&] { return gateway.started_write_status.has_value(); }, 10s));
    return gateway.started_write_status.value_or(absl::UnknownError(""));
  }
};

TEST_F(Takeover, WaitsForAPausedGatewayOnlyOnceForAllItsSessions) {
  create_shard(3, 1);
  constexpr uint32_t kSessionCount = 10;
  const auto fetch_layout = [this](const proto::LayoutSelection&) -> Task<Result<proto::PoolLayout>> {
    co_return make_layout();
  };
  std::deque<PoolSession> pools;
  std::deque<ShardSession> sessions;
  for (Gateway* gateway : {&add_gateway(), &add_gateway()}) {
    PoolSession& pool = pools.emplace_back(gateway->context, make_layout(), fetch_layout);
    ShardLocator& locator = **simulation.run_task(pool.wait_for_locator(0, TimePoint::max()));
    for (uint32_t number = 1; number <= kSessionCount; ++number) {
      sessions.emplace_back(locator, VolumeId{number});
    }
  }
  const auto measure_reads = [&](size_t gateway_index) {
    const TimePoint start_time = simulation.get_time();
    for (size_t index = 0; index < kSessionCount; ++index) {
      EXPECT_OK(simulation.run_task(sessions[gateway_index * kSessionCount + index].read_blocks(
          {0, 1}, QuorumRead::Mode::kData, {.deadline = gateways[gateway_index].process.get_time() + 25s})));
    }
    return (simulation.get_time() - start_time) / 1ms;
  };
  for (int round = 0; round < 2; ++round) {
    EXPECT_LT(measure_reads(0), 1000);
    gateways[0].process.pause();
    EXPECT_THAT(measure_reads(1), testing::AllOf(testing::Ge(1000), testing::Lt(2500)));
    gateways[0].process.resume();
  }
}

TEST_F(Takeover, ConcurrentGatewaysLoseNoPartialWrite) {
  create_shard(3, 1);
  constexpr size_t kGatewayCount = 4;
  for (size_t index = 0; index < kGatewayCount; ++index) add_gateway();
  simulation.run_task(run_in_parallel(simulation, kGatewayCount, kGatewayCount, [&](size_t index) -> Task<> {
    const Buffer data = Buffer::copy_from(std::vector<uint8_t>(16, 7));
    for (uint64_t offset = index * data.size(); offset < kBlockBytes; offset += kGatewayCount * data.size()) {
      const TimePoint start_time = simulation.get_time();
      const Status status = co_await gateways[index].volume.write(offset, data, gateways[index]);
      EXPECT_OK(status);
      EXPECT_LT((simulation.get_time() - start_time) / 1ms, 1000);
    }
  }));
  EXPECT_EQ(read_block(gateways[0], 0), 7);
}

TEST_F(Takeover, AbandonedWriteDoesNotAppearAfterItsHolderReturns) {
  Gateway& second = hide_abandoned_write();
  second.process.crash(simulation::CrashKind::kKill);
  servers[2].process.resume();
  commit_config(replication::renew_config(config));
  converge_shard();
  stop_server(0);
  EXPECT_EQ(read_block(add_gateway(), 0), 1);
}

TEST_F(Takeover, AbandonedWriteDoesNotAppearWhileAReplicaAndTheStandbyKnowTheOldContents) {
  Gateway& second = hide_abandoned_write();
  stop_server(0);
  servers[2].process.resume();
  EXPECT_EQ(read_block(second, 0), 1);
}

TEST_F(Takeover, AbandonedWriteDoesNotAppearBesideACorruptBlock) {
  create_shard(2, 1);
  Gateway& crashed = add_gateway();
  ASSERT_OK(write_blocks(crashed, 1, 1));
  ASSERT_OK(write_blocks(crashed, 2, 1));
  cut_links(crashed, {0, 2});
  crashed.tasks.spawn([&]() -> Task<> {
    (co_await crashed.volume.write(0, Buffer::copy_from(std::vector<uint8_t>(2 * kBlockBytes, 2)), crashed))
        .IgnoreError();
  });
  simulation.advance_time(2ms);
  crashed.process.crash(simulation::CrashKind::kPowerLoss);
  servers[1].process.pause();
  Gateway& owner = add_gateway();
  ASSERT_EQ(read_block(owner, 0), 0);
  for (const uint64_t block : servers[0].device.get_image().list_nonzero_blocks()) {
    servers[0].device.corrupt_bytes(block * kBlockBytes, 1);
  }
  servers[1].process.resume();
  EXPECT_EQ(read_block(add_gateway(), 0), 0);
}

TEST_F(Takeover, AbandonedWriteOnADiskThatFailsReadsDelaysNoRead) {
  create_shard(3, 1);
  Gateway& crashed = add_gateway();
  ASSERT_OK(write_blocks(crashed, 0, 1));
  cut_links(crashed, {1, 2, 3});
  start_write(crashed, 0, 2);
  simulation.advance_time(2ms);
  crashed.process.crash(simulation::CrashKind::kPowerLoss);
  servers[0].device.get_options().fails_reads = true;
  // Only the new replica can complete a quorum without server 0.
  commit_config(replication::begin_move(config, make_members({0, 1, 4})));
  const TimePoint start_time = simulation.get_time();
  EXPECT_EQ(read_block(add_gateway(), 0), 1);
  EXPECT_LT(simulation.get_time() - start_time, 2s);
}

TEST_F(Takeover, FenceWithTheEpochOfAnotherGatewayDoesNotWaitForASilentMember) {
  create_shard(3, 1);
  ASSERT_OK(write_blocks(add_gateway(), 0, 1));
  servers[2].process.pause();
  const TimePoint start_time = simulation.get_time();
  EXPECT_EQ(read_block(add_gateway(), 0), 1);
  // The timeout of the first fence.
  EXPECT_LT(simulation.get_time() - start_time, 100ms);
}

class AbandonedWrite : public Takeover, public testing::WithParamInterface<bool> {};
INSTANTIATE_TEST_SUITE_P(IsIrreversible, AbandonedWrite, testing::Bool());

TEST_P(AbandonedWrite, DoesNotAppearWhileHealthyMembersAreBrieflySilent) {
  hide_abandoned_write().process.crash(simulation::CrashKind::kKill);
  servers[2].process.resume();
  if (GetParam()) make_writes_irreversible(2);
  Gateway& third = add_gateway();
  cut_links(third, {0, 3});
  // The fence takes the first second.
  simulation.schedule_callback(2500ms, [this] { simulation.get_network().heal_all(); });
  EXPECT_EQ(read_block(third, 0), 1);
}

TEST_F(Takeover, BlockWithUnreachablePreviousContentsWaitsAndOtherBlocksDoNot) {
  hide_abandoned_write().process.crash(simulation::CrashKind::kKill);
  servers[2].process.resume();
  make_writes_irreversible(2);
  Gateway& third = add_gateway();
  cut_links(third, {0, 3});
  EXPECT_EQ(read_block(third, 1), 1);
  EXPECT_EQ(read_block(third, 0), kFailedRead);
  simulation.schedule_callback(10s, [this] { simulation.get_network().heal_all(); });
  EXPECT_EQ(read_block(third, 0), 1);
}

TEST_F(Takeover, LowerCopyCountWaitsUntilTheRemainingReplicaHasThePreviousContents) {
  hide_abandoned_write().process.crash(simulation::CrashKind::kKill);
  servers[2].process.resume();
  make_writes_irreversible(2);
  commit_config(replication::begin_move(config, make_members({2})));
  simulation.advance_time(10s);
  EXPECT_LT(servers[2].get_status().synced_number, config.number());
  Gateway& gateway = add_gateway();
  EXPECT_EQ(read_block(gateway, 1), 1);
  converge_shard();
  EXPECT_EQ(read_block(gateway, 0), 1);
}

TEST_F(Takeover, CompetingGatewaysAreServedInTurn) {
  constexpr size_t kGatewayCount = 16;
  create_shard(3, 1);
  for (size_t index = 0; index < kGatewayCount; ++index) ASSERT_OK(write_blocks(add_gateway(), 0, 1));
  for (const bool is_first_member_paused : {false, true}) {
    if (is_first_member_paused) servers[0].process.pause();
    const TimePoint end_time = simulation.get_time() + 3s;
    std::vector<int> read_counts(kGatewayCount);
    simulation.run_task(run_in_parallel(simulation, kGatewayCount, kGatewayCount, [&](size_t index) -> Task<> {
      for (; simulation.get_time() < end_time; ++read_counts[index]) {
        const Result<Buffer> data = co_await gateways[index].volume.read(0, kBlockBytes);
        EXPECT_OK(data);
      }
    }));
    EXPECT_GT(std::ranges::min(read_counts), 0.8 * std::reduce(read_counts.begin(), read_counts.end()) / kGatewayCount)
        << testing::PrintToString(read_counts);
  }
}

TEST_F(Takeover, ResentPartialWriteDoesNotExposeAnAbandonedWrite) {
  Gateway& second = hide_abandoned_write();
  // The first attempt reads the rest of the block, but its write reaches no member.
  for (const size_t index : {0, 1}) servers[index].device.set_stalled(true);
  second.tasks.spawn([&]() -> Task<> {
    second.started_write_status =
        co_await second.volume.write(0, Buffer::copy_from(std::vector<uint8_t>(16, 7)), second);
  });
  simulation.advance_time(2ms);
  simulation.get_network().isolate({&second.process}, simulation::Direction::kOutgoing);
  for (const size_t index : {0, 1}) servers[index].device.set_stalled(false);
  simulation.advance_time(2ms);
  stop_server(0);
  stop_server(3);
  simulation.get_network().reset_connections(second.process);
  servers[2].process.resume();
  commit_config(replication::renew_config(config));
  simulation.get_network().heal_all();
  simulation.advance_time(10s);
  rejoin_server(3);
  rejoin_server(0);
  ASSERT_OK(resume_write(second));
  const Buffer data = simulation.run_task(second.volume.read(0, kBlockBytes)).value();
  EXPECT_EQ(data.data()[0], 7);
  EXPECT_EQ(data.data()[16], 1);
}

TEST_F(Takeover, WriteThatFailedOnTheDeviceIsNotRepeatedAfterAnOverwrite) {
  create_shard(1, 0);
  Gateway& deposed = add_gateway();
  ASSERT_OK(write_blocks(deposed, 0, 1));
  servers[0].device.get_options().fails_syncs = true;
  start_write(deposed, 0, 2);
  simulation.advance_time(2ms);
  // The gateway sees its link close, so that no retry is left without a reply.
  simulation.get_network().reset_connections(deposed.process);
  simulation.advance_time(500us);
  deposed.process.pause();
  stop_server(0);
  servers[0].device.get_options().fails_syncs = false;
  rejoin_server(0);
  Gateway& successor = add_gateway();
  ASSERT_OK(write_blocks(successor, 0, 3));
  EXPECT_THAT(resume_write(deposed), simulation::has_error(absl::StatusCode::kAborted, "unknown"));
  EXPECT_EQ(read_block(successor, 0), 3);
}

TEST_F(Takeover, NewOwnerWithoutHedgeCreditDoesNotWaitForAStalledDisk) {
  create_shard(3, 1);
  servers[2].device.set_stalled(true);
  ASSERT_OK(write_blocks(add_gateway(), 0, 1));
  const TimePoint start_time = simulation.get_time();
  ASSERT_OK(write_blocks(add_gateway(), 0, 2));
  EXPECT_LT((simulation.get_time() - start_time) / 1ms, 250);
}

TEST_F(Takeover, NewOwnerDoesNotWaitForAWriteThatOnlyAStalledDiskHolds) {
  abandon_write_on_one_replica();
  servers[2].device.set_stalled(true);
  servers[2].process.resume();
  // The stalled member is then in the first read quorum.
  servers[0].process.pause();
  simulation.schedule_callback(2s, [&] { servers[0].process.resume(); });
  const TimePoint start_time = simulation.get_time();
  EXPECT_EQ(read_block(add_gateway(), 0), 1);
  EXPECT_LT((simulation.get_time() - start_time) / 1ms, 4000);
}

TEST_F(Takeover, SealWithAWriteQuorumSyncsNoHostRecord) {
  abandon_write_on_one_replica();
  EXPECT_EQ(count_host_record_syncs_of_a_takeover(), 0);
}

TEST_F(Takeover, SealWithoutAWriteQuorumSyncsTheHostRecords) {
  abandon_write_on_one_replica();
  servers[3].process.pause();
  EXPECT_GE(count_host_record_syncs_of_a_takeover(), 2);
}

TEST_F(Takeover, IdleOwnerOverwritesVoidVersionsAndDropsTheSeal) {
  abandon_write_on_one_replica();
  ASSERT_EQ(read_block(add_gateway(), 0), 1);
  const auto has_seal = [&] { return has_seal_record(0); };
  ASSERT_TRUE(has_seal());
  servers[2].process.resume();
  ASSERT_TRUE(simulation.wait_until([&] { return !has_seal(); }, 20s));
  stop_server(0);
  EXPECT_EQ(read_block(add_gateway(), 0), 1);
}

TEST_F(Takeover, DeposedGatewayDoesNotRepeatAWriteThatWasOverwritten) {
  Gateway& deposed = pause_during_write();
  Gateway& successor = add_gateway();
  ASSERT_EQ(read_block(successor, 0), 2);
  ASSERT_OK(write_blocks(successor, 0, 3));
  simulation.get_network().reset_connections(deposed.process);
  EXPECT_THAT(resume_write(deposed), simulation::has_error(absl::StatusCode::kAborted, "unknown"));
  EXPECT_EQ(read_block(successor, 0), 3);
}

TEST_F(Takeover, SuccessorSeesAWriteThatCompletesItsQuorumAfterTheFence) {
  constexpr uint8_t kRoundCount = 32;  // Only some read quorums omit server 1.
  create_shard(3, 1);
  Gateway& deposed = add_gateway();
  Gateway& successor = add_gateway();
  cut_links(deposed, {2});
  for (uint8_t value = 1; value <= kRoundCount; ++value) {
    ASSERT_OK(write_blocks(deposed, 1, value));
    servers[0].device.set_stalled(true);
    deposed.started_write_status.reset();
    start_write(deposed, 0, value);
    simulation.advance_time(2ms);
    deposed.process.pause();
    simulation.schedule_callback(3s, [this] { servers[0].device.set_stalled(false); });
    ASSERT_NE(read_block(successor, 1), kFailedRead);
    simulation.advance_time(3s);
    if (resume_write(deposed).ok()) ASSERT_EQ(read_block(successor, 0), value);
  }
}

TEST_F(Takeover, DeposedGatewayCompletesAWriteThatNobodyOverwrote) {
  Gateway& deposed = pause_during_write();
  ASSERT_OK(write_blocks(add_gateway(), 1, 3));
  simulation.get_network().reset_connections(deposed.process);
  EXPECT_OK(resume_write(deposed));
  EXPECT_EQ(read_block(deposed, 0), 2);
}

TEST_F(Takeover, QueuedWriteOfClosedConnectionIsDiscarded) {
  create_shard(3, 1);
  Gateway& stale = add_gateway();
  ASSERT_OK(write_blocks(stale, 0, 1));
  ASSERT_OK(write_blocks(add_gateway(), 0, 3));
  stale.is_client_closed = true;
  EXPECT_THAT(write_blocks(stale, 0, 2), simulation::has_error(absl::StatusCode::kAborted, "disconnected"));
  EXPECT_EQ(read_block(stale, 0), 3);
}

}  // namespace
}  // namespace fedpool::client

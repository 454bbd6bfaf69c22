#include "runtime/parallel.h"
#include "unit/client/shard_fixture.h"

namespace fedpool::client {
namespace {

class DataPathByCopies : public ShardFixture, public testing::WithParamInterface<size_t> {};
using DataPath = ShardFixture;

TEST_P(DataPathByCopies, RandomUnalignedRequestsMatchAnArray) {
  create_shard(GetParam(), 1);
  Gateway& gateway = add_gateway();
  Random random(GetParam());
  std::vector<uint8_t> expected(kMiB);
  for (int step = 0; step < 300; ++step) {
    const uint64_t length = 1 + random.draw_below(random.draw_bool(0.8) ? 3 * kBlockBytes : expected.size() / 2);
    const uint64_t offset = random.draw_below(expected.size() - length);
    const std::span<uint8_t> range(expected.data() + offset, length);
    if (step % 3 == 0) {
      const Result<Buffer> data = simulation.run_task(gateway.volume.read(offset, length));
      ASSERT_OK(data);
      ASSERT_TRUE(std::ranges::equal(*data, range)) << "step=" << step;
    } else if (random.draw_bool(0.3)) {
      std::ranges::fill(range, 0);
      ASSERT_OK(simulation.run_task(gateway.volume.write_zeroes(offset, length, gateway)));
    } else {
      std::ranges::generate(range, std::ref(random));
      ASSERT_OK(simulation.run_task(gateway.volume.write(offset, Buffer::copy_from(range), gateway)));
    }
  }
}

TEST_P(DataPathByCopies, PowerLossOfAllMembersKeepsAcknowledgedWrites) {
  create_shard(GetParam(), 1);
  ASSERT_OK(write_blocks(add_gateway(), 0, 1));
  for (size_t index = 0; index <= GetParam(); ++index) stop_server(index);
  for (size_t index = 0; index <= GetParam(); ++index) rejoin_server(index);
  EXPECT_EQ(read_block(add_gateway(), 0), 1);
}

INSTANTIATE_TEST_SUITE_P(All, DataPathByCopies, testing::Range<size_t>(1, 6));

TEST_F(DataPath, BurstOfReadsUsesEverySlowReplica) {
  create_shard(3, 1);
  Gateway& gateway = add_gateway();
  ASSERT_OK(write_blocks(gateway, 0, 1, 64));
  const auto get_read_units = [&](size_t index) {
    const shaper::PoolCounters counters = servers[index].instance->shaper->get_pool_counters(PoolId{config.pool_id()});
    return counters.delivered_units[static_cast<size_t>(shaper::IoClass::kWithinBudget)];
  };
  for (size_t index = 0; index < 3; ++index) {
    servers[index].instance->shaper->set_share(PoolId{config.pool_id()}, {.iops = 1000, .p99 = 10ms});
  }
  ASSERT_OK(simulation.run_task(run_until_failure(gateway.process, 64, 64, [&](size_t block) -> Task<Status> {
    co_return (co_await gateway.volume.read(block * kBlockBytes, kBlockBytes)).status();
  })));
  for (size_t index = 0; index < 3; ++index) EXPECT_GT(get_read_units(index), 0) << "index=" << index;
}

TEST_F(DataPath, AllocationDistinguishesDataFromZeros) {
  create_shard(3, 1);
  Gateway& gateway = add_gateway();
  ASSERT_OK(write_blocks(gateway, 60, 1, 10));
  ASSERT_OK(simulation.run_task(gateway.volume.write_zeroes(68 * kBlockBytes, 2 * kBlockBytes, gateway)));
  const auto extents = simulation.run_task(gateway.volume.get_allocation(512, kVolumeBytes - 512));
  ASSERT_OK(extents);
  using testing::FieldsAre;
  EXPECT_THAT(*extents, testing::ElementsAre(FieldsAre(60 * kBlockBytes - 512, true), FieldsAre(8 * kBlockBytes, false),
                                             FieldsAre(kVolumeBytes - 68 * kBlockBytes, true)));
}

TEST_F(DataPath, ZeroingOfUnwrittenBlocksStoresNothing) {
  create_shard(3, 1);
  Gateway& gateway = add_gateway();
  ASSERT_OK(simulation.run_task(gateway.volume.write_zeroes(512, kVolumeBytes - 1024, gateway)));
  ASSERT_OK(write_blocks(gateway, 0, 1));
  simulation.advance_time(5s);
  servers[0].device.get_counters() = {};
  ASSERT_OK(simulation.run_task(gateway.volume.write_zeroes(kBlockBytes + 512, 2 * kMiB, gateway)));
  EXPECT_EQ(servers[0].device.get_counters().write_count, 0);
  ASSERT_OK(simulation.run_task(gateway.volume.write_zeroes(0, 2 * kMiB, gateway)));
  EXPECT_EQ(read_block(gateway, 0), 0);
}

TEST_F(DataPath, ConcurrentZeroingsClearExactlyTheirBlocks) {
  create_shard(3, 1);
  Gateway& gateway = add_gateway();
  for (const uint64_t block : {300, 700, 1900}) ASSERT_OK(write_blocks(gateway, block, 1));
  simulation.run_task(run_in_parallel(gateway.context.runtime, 7, 7, [&](size_t index) -> Task<> {
    EXPECT_OK(co_await gateway.volume.write_zeroes(index * kMiB, kMiB, gateway));
  }));
  EXPECT_EQ(read_block(gateway, 300), 0);
  EXPECT_EQ(read_block(gateway, 700), 0);
  EXPECT_EQ(read_block(gateway, 1900), 1);
}

TEST_F(DataPath, WriteDoesNotOvertakeAZeroing) {
  create_shard(3, 1);
  Gateway& gateway = add_gateway();
  ASSERT_OK(write_blocks(gateway, 0, 1, 2));
  const std::vector<uint8_t> data(2 * kBlockBytes, 2);
  simulation.run_task(run_in_parallel(gateway.context.runtime, 2, 2, [&](size_t index) -> Task<> {
    EXPECT_OK(co_await (index == 0 ? gateway.volume.write_zeroes(512, kMiB, gateway)
                                   : gateway.volume.write(0, Buffer::copy_from(data), gateway)));
  }));
  EXPECT_EQ(read_block(gateway, 0), 2);
  EXPECT_EQ(read_block(gateway, 1), 2);
}

TEST_F(DataPath, ZeroingOverwritesAFailedWriteOnAnUnreachableMember) {
  create_shard(3, 1);
  Gateway& first = add_gateway();
  ASSERT_EQ(read_block(first, 0), 0);
  cut_links(first, {1, 2, 3});
  ASSERT_FALSE(write_blocks(first, 0, 1).ok());
  Gateway& second = add_gateway();
  const simulation::PartitionId partition = cut_links(second, {0});
  ASSERT_EQ(read_block(second, 1), 0);
  servers[1].device.get_counters() = {};
  ASSERT_OK(simulation.run_task(second.volume.write_zeroes(0, 2 * kMiB, second)));
  EXPECT_GT(servers[1].device.get_counters().write_count, 0);
  simulation.get_network().heal(partition);
  EXPECT_EQ(read_block(add_gateway(), 0), 0);
}

TEST_F(DataPath, OverwrittenWritesAreNotSentAndTheLastWriteWins) {
  constexpr size_t kWriteCount = 1000;
  create_shard(3, 1);
  Gateway& gateway = add_gateway();
  Random random(1);
  for (const uint64_t block_count : {1, 4}) {
    std::vector<uint8_t> expected(block_count * kBlockBytes);
    ASSERT_OK(simulation.run_task(gateway.volume.write_zeroes(0, expected.size(), gateway)));
    servers[0].device.get_counters() = {};
    simulation.run_task(run_in_parallel(gateway.context.runtime, kWriteCount, 100, [&](size_t index) -> Task<> {
      const uint64_t length = 1 + random.draw_below(std::min(expected.size(), 3 * kBlockBytes) - 1);
      const uint64_t offset = random.draw_below(expected.size() - length);
      const std::span<uint8_t> range(expected.data() + offset, length);
      std::ranges::fill(range, index);
      EXPECT_OK(co_await gateway.volume.write(offset, Buffer::copy_from(range), gateway));
    }));
    const Result<Buffer> data = simulation.run_task(gateway.volume.read(0, expected.size()));
    ASSERT_OK(data);
    EXPECT_TRUE(std::ranges::equal(*data, expected)) << "block_count=" << block_count;
    EXPECT_LT(servers[0].device.get_counters().write_count, kWriteCount / 2) << "block_count=" << block_count;
  }
}

TEST_F(DataPath, DeferredWritesFailWithoutWriteQuorum) {
  create_shard(3, 0);
  Gateway& gateway = add_gateway();
  ASSERT_OK(write_blocks(gateway, 0, 1));
  stop_server(2);
  simulation.run_task(run_in_parallel(gateway.context.runtime, 5, 5, [&](size_t) -> Task<> {
    const Status status = co_await gateway.volume.write(0, Buffer::allocate_zeroed(kBlockBytes), gateway);
    EXPECT_TRUE(absl::IsDeadlineExceeded(status)) << status;
  }));
}

TEST_F(DataPath, WriteBeforeAnUnreadDisconnectRequestIsApplied) {
  create_shard(3, 1);
  Gateway& gateway = add_gateway();
  gateway.is_client_closed = gateway.has_unread_disconnect_request = true;
  ASSERT_OK(write_blocks(gateway, 0, 1));
  EXPECT_EQ(read_block(gateway, 0), 1);
}

TEST_F(DataPath, AnyPausedMemberCostsOnlyAHedge) {
  create_shard(3, 1);
  Gateway& gateway = add_gateway();
  for (size_t paused = 0; paused < 4; ++paused) {
    servers[paused].process.pause();
    for (int value = 0; value < 50; ++value) {
      const TimePoint start_time = simulation.get_time();
      ASSERT_OK(write_blocks(gateway, 0, value));
      ASSERT_EQ(read_block(gateway, 0), value);
      ASSERT_LT(simulation.get_time() - start_time, 20ms);
    }
    servers[paused].process.resume();
    simulation.advance_time(100ms);
  }
}

struct JitteryNetwork : DataPath, testing::WithParamInterface<size_t> {};
INSTANTIATE_TEST_SUITE_P(StandbyCount, JitteryNetwork, testing::Values(0, 1));

// Without hedges, 3% of these writes would be late. Without a standby, only the backup links can complete them.
TEST_P(JitteryNetwork, DelayedPacketsRarelyDelayAWrite) {
  create_shard(3, GetParam());
  Gateway& gateway = add_gateway();
  simulation.get_network().get_conditions().delay_probability = 0.005;
  simulation.get_network().get_conditions().max_extra_delay = 90ms;
  int late_count = 0;
  for (int index = 0; index < 2000; ++index) {
    simulation.advance_time(50ms);
    const TimePoint start_time = simulation.get_time();
    ASSERT_OK(write_blocks(gateway, 0, index % 200));
    late_count += simulation.get_time() - start_time > 4500us;
    ASSERT_EQ(read_block(gateway, 0), index % 200);
  }
  EXPECT_LT(late_count, 15);
}

// Hedges for the slow devices use up their credit, and the replies to other writes interrupt the silence of a link.
TEST_P(JitteryNetwork, DelayedPacketsRarelyDelayConcurrentWritesToSlowDevices) {
  create_shard(3, GetParam());
  Gateway& gateway = add_gateway();
  ASSERT_OK(write_blocks(gateway, 0, 1));
  for (Server& server : servers) {
    server.device.get_options().min_latency = 100us;
    server.device.get_options().max_latency = 1500us;
  }
  simulation.get_network().get_conditions().delay_probability = 0.005;
  simulation.get_network().get_conditions().max_extra_delay = 40ms;
  int late_count = 0;
  simulation.run_task(run_in_parallel(gateway.process, 4000, 3, [&](size_t index) -> Task<> {
    co_await sleep_for(gateway.process, simulation.draw_duration(0s, 20ms));
    const TimePoint start_time = gateway.process.get_time();
    EXPECT_OK(co_await gateway.volume.write(index % 256 * kBlockBytes, Buffer::allocate_zeroed(kBlockBytes), gateway));
    late_count += gateway.process.get_time() - start_time > 10ms;
  }));
  EXPECT_LT(late_count, 30);
}

// After the first writes, the pool stays half a second of its budget ahead of its promised rate.
TEST_P(JitteryNetwork, DelayedPacketsRarelyDelayAPoolThatUsesItsWholePromise) {
  target_iops = 30;  // Each write costs 3.
  create_shard(3, GetParam());
  Gateway& gateway = add_gateway();
  for (int index = 0; index < 5; ++index) ASSERT_OK(write_blocks(gateway, 0, 1));
  simulation.get_network().get_conditions().delay_probability = 0.005;
  simulation.get_network().get_conditions().max_extra_delay = 90ms;
  int late_count = 0;
  TimePoint start_time = simulation.get_time();
  for (int index = 0; index < 2000; ++index) {
    start_time += 100ms;
    simulation.advance_time(std::max(Duration(), start_time - simulation.get_time()));
    ASSERT_OK(write_blocks(gateway, 0, index % 200));
    late_count += simulation.get_time() - start_time > 10ms;
  }
  EXPECT_LT(late_count, 15);
}

TEST_F(DataPath, OnlyAnActiveVolumeRenewsItsEpochBeforeItsNextRequest) {
  create_shard(3, 1);
  Gateway& gateway = add_gateway();
  ASSERT_OK(write_blocks(gateway, 0, 1));
  const auto count_fences_of_next_write = [&](Duration idle_time) {
    simulation.advance_time(idle_time);
    commit_config(replication::renew_config(config));
    simulation.advance_time(100ms);
    const uint64_t fence_count = gateway.context.fence_count;
    EXPECT_OK(write_blocks(gateway, 0, 2));
    return gateway.context.fence_count - fence_count;
  };
  EXPECT_EQ(count_fences_of_next_write(1s), 0);
  EXPECT_EQ(count_fences_of_next_write(1min), 1);
}

TEST_F(DataPath, NewConfigCostsTheOwnerOneCallPerMember) {
  create_shard(3, 1);
  Gateway& gateway = add_gateway();
  ASSERT_OK(write_blocks(gateway, 0, 1));
  simulation.advance_time(500ms);
  simulation::SharedLink link(1e9);
  gateway.process.set_link(&link);
  const uint64_t fence_count = gateway.context.fence_count;
  commit_config(replication::renew_config(config));
  simulation.advance_time(50ms);
  gateway.process.set_link(nullptr);
  EXPECT_EQ(gateway.context.fence_count, fence_count + 1);
  EXPECT_EQ(link.outgoing.get_segment_count(), 4);
}

// A hedge may take only half of the standby's space.
TEST_F(DataPath, StandbyUsesItsFailoverSpaceForASlowDisk) {
  declared_profile = {1000, 1e9, 1ms};
  create_shard(3, 1);
  Gateway& gateway = add_gateway();
  limit_standby_space(3, kMiB);
  servers[0].device.get_options().min_latency = servers[0].device.get_options().max_latency = 300ms;
  ASSERT_OK(write_blocks(gateway, 0, 1));
  simulation.advance_time(1s);
  for (uint64_t block = 0; block < 200; ++block) {
    simulation.advance_time(10ms);
    const TimePoint start_time = simulation.get_time();
    ASSERT_OK(write_blocks(gateway, block, 1));
    ASSERT_LT(simulation.get_time() - start_time, 10ms) << "block=" << block;
  }
}

TEST_F(DataPath, WriteWithoutWriteQuorumFailsAndDoesNotBlockReads) {
  create_shard(3, 0);
  Gateway& gateway = add_gateway();
  ASSERT_OK(write_blocks(gateway, 0, 1));
  stop_server(2);
  start_write(gateway, 0, 2);
  simulation.advance_time(10ms);
  EXPECT_EQ(read_block(gateway, 0), 1);
  for (const size_t index : {0, 1}) make_writes_irreversible(index);
  EXPECT_EQ(read_block(gateway, 0), 2);
  EXPECT_FALSE(gateway.started_write_status);
  simulation.advance_time(30s);
  EXPECT_TRUE(absl::IsDeadlineExceeded(gateway.started_write_status.value()));
  EXPECT_EQ(read_block(add_gateway(), 0), 2);
}

TEST_F(DataPath, ReadAfterGatewayRestartWithMemberDownWritesNothing) {
  create_shard(3, 1);
  Gateway& first = add_gateway();
  for (uint64_t block = 0; block < 100; ++block) ASSERT_OK(write_blocks(first, block, 1));
  first.process.crash(simulation::CrashKind::kKill);
  stop_server(2);
  Gateway& second = add_gateway();
  ASSERT_EQ(read_block(second, 0), 1);
  simulation.advance_time(3s);  // The stores empty their logs.
  for (Server& server : servers) server.device.get_counters() = {};
  for (uint64_t block = 0; block < 100; ++block) ASSERT_EQ(read_block(second, block), 1);
  EXPECT_EQ(servers[0].device.get_counters().read_units + servers[1].device.get_counters().read_units, 100);
  EXPECT_EQ(servers[0].device.get_counters().write_count, 0);
}

TEST_F(DataPath, FullDisksFailWritesWithNoSpaceAndServeReads) {
  create_shard(3, 1);
  Status status;
  for (uint32_t number = 1; number <= 8 && status.ok(); ++number) {
    volume_id = VolumeId{number};
    status = write_blocks(add_gateway(), 0, 1, kVolumeBytes / kBlockBytes);
  }
  EXPECT_THAT(status, simulation::has_error(absl::StatusCode::kResourceExhausted, "no free space"));
  EXPECT_EQ(read_block(gateways.front(), 0), 1);
  EXPECT_NE(read_block(gateways.back(), 0), kFailedRead);
}

TEST_F(DataPath, PoolThatTheDirectoryLacksFailsOnlyWhileNoMemberServesIt) {
  create_shard(1, 0);
  Gateway& gateway = add_gateway();
  ASSERT_OK(write_blocks(gateway, 0, 1));
  layout_status = absl::NotFoundError("no such pool");
  stop_server(0);
  const Result<Buffer> data = simulation.run_task(gateway.volume.read(0, kBlockBytes));
  EXPECT_THAT(data, simulation::has_error(absl::StatusCode::kNotFound, "pool is deleted"));
  rejoin_server(0);
  simulation.advance_time(5s);
  EXPECT_EQ(read_block(gateway, 0), 1);
}

TEST_F(DataPath, VolumeIsDeletedOnlyIfNoMajorityHasIt) {
  create_shard(3, 1);
  Gateway& gateway = add_gateway();
  servers[0].instance->host->set_volumes(
      PoolId{config.pool_id()}, std::make_shared<replication::VolumeSet>(replication::VolumeSet{{}, VolumeId{2}}));
  ASSERT_OK(write_blocks(gateway, 0, 1));
  EXPECT_EQ(read_block(gateway, 0), 1);
  servers[1].instance->host->set_volumes(
      PoolId{config.pool_id()}, std::make_shared<replication::VolumeSet>(replication::VolumeSet{{}, VolumeId{2}}));
  EXPECT_THAT(write_blocks(gateway, 0, 2), simulation::has_error(absl::StatusCode::kNotFound, "volume is deleted"));
}

TEST_F(DataPath, SmallZeroingOfUnwrittenBlocksStoresNothingAfterOneOfWrittenBlocks) {
  create_shard(3, 1);
  Gateway& gateway = add_gateway();
  ASSERT_OK(write_blocks(gateway, 0, 1));
  ASSERT_OK(simulation.run_task(gateway.volume.write_zeroes(0, kBlockBytes, gateway)));
  simulation.advance_time(5s);
  servers[0].device.get_counters() = {};
  ASSERT_OK(simulation.run_task(gateway.volume.write_zeroes(kBlockBytes, kBlockBytes, gateway)));
  EXPECT_EQ(servers[0].device.get_counters().write_count, 0);
}

}  // namespace
}  // namespace fedpool::client

// Requests that wait in a gateway for the budget, the bulk window or a quorum.

#include "runtime/parallel.h"
#include "simulation/runtime/planted_bug.h"
#include "unit/client/shard_fixture.h"

namespace fedpool::client {
namespace {

// With `is_remote`, only a confirmation detects the close.
struct ClosingOrigin final : RequestOrigin {
  [[nodiscard]] bool is_disconnected() const override { return is_closed && !is_remote; }
  [[nodiscard]] bool is_confirmed(uint64_t fence_number) const override {
    return !is_remote || fence_number <= confirmed_fence_count;
  }
  Task<Status> wait_for_confirmation(uint64_t, uint64_t fence_count, std::optional<Duration>) const override {
    if (is_closed) co_return absl::AbortedError("closed");
    if (answer_arrived != nullptr) co_await answer_arrived->wait();
    confirmed_fence_count = fence_count;
    co_return absl::OkStatus();
  }

  bool is_remote = false;
  bool is_closed = false;
  Condition* answer_arrived = nullptr;  // Delays the result of a confirmation.
  mutable uint64_t confirmed_fence_count = 0;
};

struct SecondConnection : ShardFixture, testing::WithParamInterface<std::tuple<bool, bool>> {};
INSTANTIATE_TEST_SUITE_P(IsRemoteAndZeroes, SecondConnection, testing::Combine(testing::Bool(), testing::Bool()));

TEST_P(SecondConnection, IsNotOverwrittenByAWriteOfAClosedOne) {
  const auto [is_remote, writes_zeroes] = GetParam();
  create_shard(3, 1);
  Gateway& gateway = add_gateway();
  ClosingOrigin origin;
  origin.is_remote = is_remote;
  const Buffer old_data = Buffer::copy_from(std::vector<uint8_t>(kBlockBytes, 1));
  ASSERT_OK(simulation.run_task(gateway.volume.write(kBlockBytes, old_data, origin)));
  simulation.advance_time(1s);

  origin.is_closed = true;
  ASSERT_OK(writes_zeroes ? simulation.run_task(gateway.volume.write_zeroes(0, kBlockBytes, gateway))
                          : write_blocks(gateway, 0, 2));
  EXPECT_FALSE(simulation.run_task(gateway.volume.write(0, old_data, origin)).ok());
  EXPECT_EQ(read_block(gateway, 0), writes_zeroes ? 0 : 2);
}

TEST_P(SecondConnection, ReadsNoLateWriteOfOneThatClosedBeforeItStarted) {
  const auto [is_remote, writes_zeroes] = GetParam();
  create_shard(3, 1);
  Gateway& gateway = add_gateway();
  ClosingOrigin origin;
  origin.is_remote = is_remote;
  ASSERT_OK(
      simulation.run_task(gateway.volume.write(0, Buffer::copy_from(std::vector<uint8_t>(kBlockBytes, 1)), origin)));

  origin.is_closed = true;
  gateway.volume.add_connection();
  EXPECT_EQ(read_block(gateway, 0), 1);
  const Buffer data = Buffer::allocate_zeroed(kBlockBytes);
  EXPECT_FALSE(simulation
                   .run_task(writes_zeroes ? gateway.volume.write_zeroes(0, kBlockBytes, origin)
                                           : gateway.volume.write(0, data, origin))
                   .ok());
  EXPECT_EQ(read_block(gateway, 0), 1);
}

enum class LateWrite { kWholeBlock, kPartialBlock, kTrim };
enum class FirstRequest { kRead, kBlockStatus, kPartialWrite, kTrim };

// A remote client starts a write of kBlock, closes its connection unnoticed, and connects again.
class NewConnection : public ShardFixture, public testing::WithParamInterface<std::tuple<LateWrite, FirstRequest>> {
 protected:
  static constexpr uint64_t kBlock = 1;
  static constexpr uint64_t kOffset = kBlock * kBlockBytes;

  void SetUp() override {
    create_shard(3, 1);
    origin.is_remote = true;
    ASSERT_OK(write_blocks(add_gateway(), std::get<LateWrite>(GetParam()) == LateWrite::kTrim ? kBlock : 0, 1));
  }

  void start_late_write() {
    gateways[0].tasks.spawn([this]() -> Task<> {
      Volume& volume = gateways[0].volume;
      const LateWrite kind = std::get<LateWrite>(GetParam());
      const Buffer data = Buffer::copy_from(std::vector<uint8_t>(kind == LateWrite::kWholeBlock ? kBlockBytes : 1, 2));
      Task<Status> write = kind == LateWrite::kTrim ? volume.write_zeroes(kOffset, kBlockBytes, origin)
                                                    : volume.write(kOffset, data, origin);
      (co_await write).IgnoreError();
    });
    simulation.advance_time(20ms);
  }

  bool read_is_zero() { return *simulation.run_task(gateways[0].volume.read(kOffset, 1)).value().data() == 0; }

  // Returns whether the first request of the new connection shows that the first byte of kBlock is zero.
  bool reconnect_client() {
    Gateway& gateway = gateways[0];
    origin.is_closed = true;
    gateway.volume.add_connection();
    switch (std::get<FirstRequest>(GetParam())) {
      case FirstRequest::kBlockStatus:
        return simulation.run_task(gateway.volume.get_allocation(kOffset, kBlockBytes)).value().front().is_zero;
      case FirstRequest::kPartialWrite:
        gateway.tasks.spawn([&gateway]() -> Task<> {
          EXPECT_OK(co_await gateway.volume.write(kOffset + 1, Buffer::allocate_zeroed(1), gateway));
        });
        break;
      case FirstRequest::kTrim:
        gateway.tasks.spawn(
            [&gateway]() -> Task<> { EXPECT_OK(co_await gateway.volume.write_zeroes(kOffset, kBlockBytes, gateway)); });
        simulation.advance_time(5s);
        return true;
      case FirstRequest::kRead:
        break;
    }
    return read_is_zero();
  }

  ClosingOrigin origin;
};
INSTANTIATE_TEST_SUITE_P(Requests, NewConnection,
                         testing::Combine(testing::Values(LateWrite::kWholeBlock, LateWrite::kPartialBlock,
                                                          LateWrite::kTrim),
                                          testing::Values(FirstRequest::kRead, FirstRequest::kBlockStatus,
                                                          FirstRequest::kPartialWrite, FirstRequest::kTrim)));

TEST_P(NewConnection, PrecedesNoWriteThatWasSentBeforeItStarted) {
  for (Server& server : servers) server.device.get_options().min_latency = server.device.get_options().max_latency = 1s;
  start_late_write();
  const bool is_zero = reconnect_client();
  simulation.advance_time(10s);
  EXPECT_EQ(read_is_zero(), is_zero);
}

TEST_P(NewConnection, PrecedesNoWriteThatIsBetweenTwoAttempts) {
  const simulation::PartitionId partition = cut_links(gateways[0], {1, 2, 3});
  start_late_write();
  commit_config(replication::renew_config(config));
  simulation.advance_time(2s);
  simulation.get_network().heal(partition);
  const bool is_zero = reconnect_client();
  simulation.advance_time(10s);
  EXPECT_EQ(read_is_zero(), is_zero);
}

TEST_P(NewConnection, PrecedesNoWriteWhoseConfirmationWasUnderWay) {
  Condition answer_arrived(gateways[0].process);
  origin.answer_arrived = &answer_arrived;
  start_late_write();
  const bool is_zero = reconnect_client();
  answer_arrived.notify_all();
  simulation.advance_time(10s);
  EXPECT_EQ(read_is_zero(), is_zero);
}

TEST(RecentWriters, MissesNoConflict) {
  std::array<ClosingOrigin, 3> origins;
  Random random(1);
  RecentWriters writers;
  std::map<uint64_t, const RequestOrigin*> origin_by_block;
  for (int index = 0; index < 100'000; ++index) {
    const RequestOrigin& origin = origins[random.draw_below(index / 1000 % origins.size() + 1)];
    const uint64_t block = random.draw_below(5000);
    if (writers.record_write(origin, {block, block + 1})) origin_by_block.clear();
    ASSERT_EQ(origin_by_block.try_emplace(block, &origin).first->second, &origin);
  }
}

TEST(RecentWriters, FindsNoConflictBetweenSeparateRegions) {
  std::array<ClosingOrigin, 2> origins;
  Random random(1);
  RecentWriters writers;
  for (uint64_t index = 0; index < 1000; ++index) {
    const uint64_t block = index % 2 * 5000 + random.draw_below(5000);
    ASSERT_FALSE(writers.record_write(origins[index % 2], {block, block + 1}));
  }
}

using RequestQueue = ShardFixture;

TEST_F(RequestQueue, WritesWithoutAQuorumDelayNoReadAndFailTogether) {
  constexpr size_t kWriteCount = 256;
  create_shard(3, 0);
  Gateway& gateway = add_gateway();
  ASSERT_OK(write_blocks(gateway, 0, 1));
  cut_links(gateway, {2});
  const Buffer data = Buffer::allocate_zeroed(2 * kMiB);
  size_t failure_count = 0;
  TaskScope tasks;
  tasks.spawn(run_in_parallel(gateway.process, kWriteCount, kWriteCount, [&](size_t) -> Task<> {
    const Status status = co_await gateway.volume.write(0, data, gateway);
    failure_count += !status.ok();
  }));
  simulation.advance_time(2s);
  const TimePoint start_time = simulation.get_time();
  ASSERT_OK(simulation.run_task(gateway.volume.read(4 * kMiB, kMiB)));
  EXPECT_LT((simulation.get_time() - start_time) / 1ms, 100);
  simulation.advance_time(25s);
  EXPECT_EQ(failure_count, kWriteCount);
}

TEST_F(RequestQueue, WritesOfOneBlockDoNotTimeOutWhileEarlierOnesComplete) {
  constexpr size_t kWriteCount = 1000;
  create_shard(3, 0);
  Gateway& gateway = add_gateway();
  ASSERT_OK(write_blocks(gateway, 0, 1));
  simulation.get_network().get_conditions().min_latency = simulation.get_network().get_conditions().max_latency = 10ms;
  const TimePoint start_time = simulation.get_time();
  EXPECT_OK(simulation.run_task(run_until_failure(gateway.process, kWriteCount, kWriteCount, [&](size_t index) {
    // Each overlaps the previous one, so that none is merged.
    return gateway.volume.write(index, Buffer::allocate_zeroed(2), gateway);
  })));
  EXPECT_GT((simulation.get_time() - start_time) / 1s, 30);
}

TEST_F(RequestQueue, BlockStatusRequestsArePaced) {
  constexpr size_t kRequestCount = 2000;
  create_shard(3, 1);
  Gateway& gateway = add_gateway();
  ASSERT_OK(write_blocks(gateway, 0, 1));
  simulation::TrafficCounters& traffic = simulation.get_network().get_sent_traffic(gateway.process);
  traffic = {};
  std::optional<uint64_t> initial_bytes;  // Sent before the first result.
  simulation.run_task(run_in_parallel(gateway.process, kRequestCount, kRequestCount, [&](size_t) -> Task<> {
    const auto extents = co_await gateway.volume.get_allocation(0, kVolumeBytes);
    EXPECT_OK(extents);
    initial_bytes = initial_bytes.value_or(traffic.byte_count);
  }));
  EXPECT_LT(initial_bytes, traffic.byte_count / 20);
}

TEST_F(RequestQueue, SmallZeroingsProbeConcurrently) {
  constexpr size_t kRequestCount = 200;
  create_shard(3, 1);
  Gateway& gateway = add_gateway();
  ASSERT_OK(write_blocks(gateway, 0, 1, kRequestCount));
  simulation.get_network().get_conditions().min_latency = simulation.get_network().get_conditions().max_latency = 1ms;
  const TimePoint start_time = simulation.get_time();
  simulation.run_task(run_in_parallel(gateway.process, kRequestCount, kRequestCount, [&](size_t index) -> Task<> {
    const Status status = co_await gateway.volume.write_zeroes(index * kBlockBytes, kBlockBytes, gateway);
    EXPECT_OK(status);
  }));
  EXPECT_LT((simulation.get_time() - start_time) / 1ms, 50);
}

class SectorWrites : public RequestQueue {
 protected:
  static constexpr size_t kSectorBytes = 512;
  static constexpr size_t kSectorCount = kBlockBytes / kSectorBytes;

  // Writes the value index + 2.
  Task<> write_sector(Gateway& gateway, size_t index) {
    const Buffer data = Buffer::copy_from(std::vector<uint8_t>(kSectorBytes, index + 2));
    statuses.push_back(co_await gateway.volume.write(index * kSectorBytes, data, gateway));
  }

  // Writes each sector of block 0 at once.
  void start_sector_writes(Gateway& gateway) {
    for (size_t index = 0; index < kSectorCount; ++index) gateway.tasks.spawn(write_sector(gateway, index));
  }

  bool wait_for_results() {
    return simulation.wait_until([&] { return statuses.size() == kSectorCount; }, 1min);
  }

  void expect_sectors(Gateway& gateway) {
    const Result<Buffer> data = simulation.run_task(gateway.volume.read(0, kBlockBytes));
    ASSERT_OK(data);
    for (size_t index = 0; index < kBlockBytes; ++index) ASSERT_EQ(data->data()[index], index / kSectorBytes + 2);
  }

  Gateway& create_writer() {
    create_shard(3, 0);
    Gateway& gateway = add_gateway();
    EXPECT_OK(write_blocks(gateway, 0, 1));
    return gateway;
  }

  Version get_stored_version() {
    const store::ObjectId object_id{servers[0].grant_id, volume_id};
    return simulation.run_task(servers[0].instance->store->read_blocks(object_id, {0, 1}))->extents.front().version;
  }

  // The read that precedes a partial write may first wait for a stalled disk.
  void wait_for_new_version() {
    const Version version = get_stored_version();
    const TimePoint deadline = simulation.get_time() + 5s;
    while (get_stored_version() == version && simulation.get_time() < deadline) simulation.advance_time(10ms);
    ASSERT_GT(get_stored_version(), version);
  }

  std::vector<Status> statuses;
};

TEST_F(SectorWrites, OfOneBlockShareOneVersion) {
  Gateway& gateway = create_writer();
  const Version version = get_stored_version();
  start_sector_writes(gateway);
  ASSERT_TRUE(wait_for_results());
  EXPECT_THAT(statuses, testing::Each(absl::OkStatus()));
  EXPECT_EQ(get_stored_version(), (Version{version.epoch, version.sequence + 1}));
  expect_sectors(gateway);
}

TEST_F(SectorWrites, AreRepeatedTogetherInALaterEpoch) {
  Gateway& gateway = create_writer();
  servers[2].device.set_stalled(true);
  start_sector_writes(gateway);
  wait_for_new_version();
  ASSERT_THAT(statuses, testing::IsEmpty());
  const uint64_t epoch = get_stored_version().epoch;
  ASSERT_EQ(read_block(add_gateway(), 1), 0);
  servers[2].device.set_stalled(false);
  ASSERT_TRUE(wait_for_results());
  EXPECT_THAT(statuses, testing::Each(absl::OkStatus()));
  EXPECT_GT(get_stored_version().epoch, epoch);
  expect_sectors(gateway);
}

TEST_F(SectorWrites, DoNotTakeEffectAgainAfterAnotherGatewaysWrite) {
  Gateway& gateway = create_writer();
  servers[2].device.set_stalled(true);
  start_sector_writes(gateway);
  wait_for_new_version();
  gateway.process.pause();
  servers[2].device.set_stalled(false);
  Gateway& other = add_gateway();
  ASSERT_OK(write_blocks(other, 1, 1));
  ASSERT_OK(write_blocks(other, 0, 99));
  simulation.get_network().reset_connections(gateway.process);
  gateway.process.resume();
  ASSERT_TRUE(wait_for_results());
  EXPECT_THAT(statuses, testing::Each(statuses.front()));
  const Result<Buffer> data = simulation.run_task(other.volume.read(0, kBlockBytes));
  ASSERT_OK(data);
  EXPECT_EQ(std::ranges::count(*data, 99), kBlockBytes);
}

// The parameter is whether the planted bug is enabled, which the test must then reveal.
class CancelledSectorWrite : public SectorWrites, public testing::WithParamInterface<bool> {};
INSTANTIATE_TEST_SUITE_P(PlantedBug, CancelledSectorWrite, testing::Bool());

TEST_P(CancelledSectorWrite, TakesNoEffectAfterALaterRead) {
  const auto bug = simulation::enable_planted_bug("merged_write_outlives_cancellation");
  test_hooks::get_planted_bugs().at("merged_write_outlives_cancellation") = GetParam();
  Gateway& gateway = create_writer();
  servers[2].device.set_stalled(true);
  const auto read_second_sector = [&] {
    return simulation.run_task(gateway.volume.read(kSectorBytes, kSectorBytes)).value().data()[0];
  };
  TaskScope first_write, second_write;
  first_write.spawn(write_sector(gateway, 0));
  second_write.spawn(write_sector(gateway, 1));
  wait_for_new_version();
  second_write.cancel_all();
  const uint8_t value = read_second_sector();
  ASSERT_THAT(statuses, testing::IsEmpty());
  servers[2].device.set_stalled(false);
  ASSERT_TRUE(simulation.wait_until([&] { return first_write.is_empty(); }, 1min));
  EXPECT_THAT(statuses, testing::ElementsAre(absl::OkStatus()));
  EXPECT_EQ(read_second_sector() != value, GetParam());
}

TEST_F(SectorWrites, SucceedAfterTheCancellationOfTheFirst) {
  Gateway& gateway = create_writer();
  servers[2].device.set_stalled(true);
  TaskScope first_write;
  first_write.spawn(write_sector(gateway, 0));
  for (size_t index = 1; index < kSectorCount; ++index) gateway.tasks.spawn(write_sector(gateway, index));
  wait_for_new_version();
  first_write.cancel_all();
  servers[2].device.set_stalled(false);
  gateway.tasks.spawn(write_sector(gateway, 0));
  ASSERT_TRUE(wait_for_results());
  EXPECT_THAT(statuses, testing::Each(absl::OkStatus()));
  expect_sectors(gateway);
}

TEST_F(SectorWrites, FailTogetherWithoutAWriteQuorum) {
  Gateway& gateway = create_writer();
  servers[2].device.set_stalled(true);
  start_sector_writes(gateway);
  ASSERT_TRUE(wait_for_results());
  for (const Status& status : statuses) EXPECT_TRUE(absl::IsDeadlineExceeded(status)) << status;
}

TEST_F(RequestQueue, WritesToAStalledDiskDelayNoReadAndFailTogether) {
  constexpr size_t kWriteCount = 1024;
  create_shard(3, 0);
  Gateway& gateway = add_gateway();
  ASSERT_OK(write_blocks(gateway, 0, 1));
  servers[2].device.set_stalled(true);
  const Buffer data = Buffer::allocate_zeroed(2 * kMiB);
  size_t failure_count = 0;
  TaskScope tasks;
  tasks.spawn(run_in_parallel(gateway.process, kWriteCount, kWriteCount, [&](size_t) -> Task<> {
    const Status status = co_await gateway.volume.write(0, data, gateway);
    failure_count += !status.ok();
  }));
  simulation.advance_time(2s);
  const TimePoint start_time = simulation.get_time();
  ASSERT_OK(simulation.run_task(gateway.volume.read(4 * kMiB, kBlockBytes)));
  EXPECT_LT((simulation.get_time() - start_time) / 1ms, 100);
  simulation.advance_time(25s);
  EXPECT_EQ(failure_count, kWriteCount);
}

TEST_F(RequestQueue, WritesOfSeveralVolumesToAStalledDiskFailTogether) {
  constexpr size_t kWriteCount = 1024;
  create_shard(3, 0);
  Gateway& gateway = add_gateway();
  StripedVolume second_volume(gateway.pool, VolumeId{to_number(volume_id) + 1}, gateway.volume_map,
                              /*layout_revision=*/0, 25s);
  const Buffer data = Buffer::allocate_zeroed(2 * kMiB);
  ASSERT_OK(write_blocks(gateway, 0, 1));
  servers[2].device.set_stalled(true);
  size_t failure_count = 0;
  TaskScope tasks;
  tasks.spawn(run_in_parallel(gateway.process, kWriteCount, kWriteCount, [&](size_t index) -> Task<> {
    StripedVolume& volume = index < kWriteCount / 2 ? gateway.volume : second_volume;
    const Status status = co_await volume.write(0, data, gateway);
    failure_count += absl::IsDeadlineExceeded(status);
  }));
  simulation.advance_time(27s);
  EXPECT_EQ(failure_count, kWriteCount);
}

TEST_F(RequestQueue, RangeIsAcquiredAgainAfterAnOutage) {
  create_shard(3, 0);
  Gateway& gateway = add_gateway();
  for (const size_t index : {0, 1, 2}) servers[index].device.set_stalled(true);
  simulation.run_task(gateway.volume.acquire_range(0, kMiB, gateway.process.get_time() + 2s, gateway));
  for (const size_t index : {0, 1, 2}) servers[index].device.set_stalled(false);
  simulation.advance_time(10s);
  ASSERT_OK(write_blocks(add_gateway(), 0, 1));
  simulation.run_task(gateway.volume.acquire_range(0, kMiB, gateway.process.get_time() + 2s, gateway));
  const uint64_t fence_count = gateway.context.fence_count;
  ASSERT_OK(write_blocks(gateway, 0, 2));
  EXPECT_EQ(gateway.context.fence_count, fence_count);
}

TEST_F(RequestQueue, AcquiredRangeHasNoConflictWithEarlierWriters) {
  create_shard(3, 0);
  Gateway& gateway = add_gateway();
  ASSERT_OK(write_blocks(gateway, 0, 1));
  const ClosingOrigin origin;
  simulation.run_task(gateway.volume.acquire_range(0, kMiB, TimePoint::max(), origin));
  const uint64_t fence_count = gateway.context.fence_count;
  ASSERT_OK(simulation.run_task(gateway.volume.write(0, Buffer::allocate_zeroed(kBlockBytes), origin)));
  EXPECT_EQ(gateway.context.fence_count, fence_count);
}

using DiskBacklog = ShardFixture;

TEST_F(DiskBacklog, WriteDoesNotTimeOutWhileAcknowledgedOnesComplete) {
  create_shard(3, 1);
  Gateway& gateway = add_gateway();
  ASSERT_OK(write_blocks(gateway, 0, 1));
  servers[2].device.get_options().min_latency = servers[2].device.get_options().max_latency = 1s;
  // The undo space of a smaller grant would bound the backlog.
  servers[2].instance->host->add_replica(PoolId{config.pool_id()}, servers[2].grant_id, kGiB);
  for (uint64_t index = 0; index < 3000; ++index) ASSERT_OK(write_blocks(gateway, index % 100 * 4, 2, 4));
  stop_server(3);
  const TimePoint start_time = simulation.get_time();
  EXPECT_OK(write_blocks(gateway, 0, 3));
  EXPECT_GT(to_seconds(simulation.get_time() - start_time), 30);
}

TEST_F(DiskBacklog, TakeoverWaitsForASlowDiskThatAMajorityNeeds) {
  create_shard(3, 1);
  Gateway& gateway = add_gateway();
  ASSERT_OK(write_blocks(gateway, 1000, 1));
  servers[2].device.get_options().min_latency = servers[2].device.get_options().max_latency = 3s;
  ASSERT_OK(write_blocks(gateway, 0, 2));
  stop_server(0);
  cut_links(gateway, {1, 2, 3});
  EXPECT_EQ(read_block(add_gateway(), 1000), 1);
}

}  // namespace
}  // namespace fedpool::client

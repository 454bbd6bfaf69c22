#include <gtest/gtest-spi.h>

#include "unit/client/shard_fixture.h"

namespace fedpool::client {
namespace {

// A connection whose host answers no probe until `answer` is set.
struct SilentOrigin final : RequestOrigin {
  explicit SilentOrigin(Scheduler& scheduler) : scheduler(scheduler) {}

  [[nodiscard]] bool is_disconnected() const override { return false; }
  [[nodiscard]] bool is_confirmed(uint64_t fence_number) const override { return fence_number <= confirmed_count; }
  Task<Status> wait_for_confirmation(uint64_t, uint64_t fence_count, std::optional<Duration> timeout) const override {
    const TimePoint deadline = timeout ? scheduler.get_time() + *timeout : TimePoint::max();
    while (!answer && scheduler.get_time() < deadline) co_await sleep_for(scheduler, 10ms);
    if (answer && answer->ok()) confirmed_count = fence_count;
    co_return answer.value_or(absl::DeadlineExceededError("no acknowledgment"));
  }

  Scheduler& scheduler;
  std::optional<Status> answer;
  mutable uint64_t confirmed_count = 0;
};

struct SilentClient : ShardFixture, testing::WithParamInterface<bool> {};
INSTANTIATE_TEST_SUITE_P(IsOpen, SilentClient, testing::Bool());

TEST_P(SilentClient, WriteAfterFenceAwaitsConfirmationAndBlocksNoOtherWrite) {
  create_shard(3, 1);
  Gateway& first = add_gateway();
  Gateway& second = add_gateway();
  SilentOrigin origin(first.process);
  origin.answer = absl::OkStatus();
  ASSERT_OK(simulation.run_task(first.volume.write(0, Buffer::allocate_zeroed(kBlockBytes), origin)));
  ASSERT_OK(write_blocks(second, 0, 1));

  origin.answer.reset();
  std::optional<Status> status;
  TaskScope tasks;
  tasks.spawn(
      [&]() -> Task<> { status = co_await first.volume.write(0, Buffer::allocate_zeroed(kBlockBytes), origin); });
  simulation.advance_time(100ms);
  ASSERT_OK(write_blocks(first, 0, 2));
  ASSERT_OK(write_blocks(second, 0, 3));
  simulation.advance_time(1min);
  ASSERT_FALSE(status);

  origin.answer = GetParam() ? absl::OkStatus() : absl::AbortedError("closed");
  ASSERT_TRUE(simulation.wait_until([&] { return status.has_value(); }, 10s));
  EXPECT_EQ(status, origin.answer);
  EXPECT_EQ(read_block(second, 0), GetParam() ? 0 : 3);
}

TEST_P(SilentClient, SentWriteIsAbortedOnlyIfAnotherConnectionWaitsForItsBlock) {
  const bool stays_open = GetParam();
  create_shard(3, 0);
  Gateway& gateway = add_gateway();
  SilentOrigin origin(gateway.process);
  origin.answer = absl::OkStatus();
  const Buffer data = Buffer::allocate_zeroed(kBlockBytes);
  ASSERT_OK(simulation.run_task(gateway.volume.write(0, data, origin)));

  origin.answer.reset();
  servers[2].process.pause();
  std::optional<Status> status;
  TaskScope tasks;
  tasks.spawn([&]() -> Task<> { status = co_await gateway.volume.write(0, data, origin); });
  simulation.advance_time(100ms);
  stop_server(2);
  rejoin_server(2);
  simulation.advance_time(20s);
  if (!stays_open) ASSERT_OK(write_blocks(gateway, 0, 1));
  origin.answer = absl::OkStatus();
  ASSERT_TRUE(simulation.wait_until([&] { return status.has_value(); }, 10s));
  EXPECT_EQ(status->code(), stays_open ? absl::StatusCode::kOk : absl::StatusCode::kAborted);
}

TEST_P(SilentClient, UnalignedWriteAwaitsConfirmationAfterANewConnectionDuringItsRead) {
  create_shard(3, 1);
  Gateway& gateway = add_gateway();
  SilentOrigin origin(gateway.process);
  origin.answer = absl::OkStatus();
  ASSERT_OK(simulation.run_task(gateway.volume.write(0, Buffer::allocate_zeroed(kBlockBytes), origin)));

  origin.answer.reset();
  std::optional<Status> status;
  TaskScope tasks;
  const Buffer data = Buffer::copy_from(std::vector<uint8_t>(kBlockBytes + 1, 2));
  for (Server& server : servers) server.process.pause();
  tasks.spawn([&]() -> Task<> { status = co_await gateway.volume.write(kBlockBytes - 1, data, origin); });
  simulation.advance_time(1ms);
  gateway.volume.add_connection();
  for (Server& server : servers) server.process.resume();
  ASSERT_EQ(read_block(gateway, 1), 0);
  simulation.advance_time(100ms);
  EXPECT_EQ(read_block(gateway, 1), 0);

  origin.answer = GetParam() ? absl::OkStatus() : absl::AbortedError("closed");
  ASSERT_TRUE(simulation.wait_until([&] { return status.has_value(); }, 10s));
  EXPECT_EQ(status, origin.answer);
  EXPECT_EQ(read_block(gateway, 1), GetParam() ? 2 : 0);
}

// A connection whose host answers each probe after `round_trip`.
struct DistantOrigin final : RequestOrigin {
  DistantOrigin(Scheduler& scheduler, Duration round_trip) : scheduler(scheduler), round_trip(round_trip) {}

  [[nodiscard]] bool is_disconnected() const override { return false; }
  [[nodiscard]] bool is_confirmed(uint64_t fence_number) const override { return fence_number <= confirmed_count; }
  Task<Status> wait_for_confirmation(uint64_t fence_number, uint64_t fence_count,
                                     std::optional<Duration> timeout) const override {
    if (probed_count < fence_number) {
      probed_count = fence_count;
      probe_time = scheduler.get_time();
    }
    co_await sleep_until(scheduler, probe_time + std::min(round_trip, timeout.value_or(round_trip)));
    if (scheduler.get_time() < probe_time + round_trip) co_return absl::DeadlineExceededError("no acknowledgment");
    confirmed_count = probed_count;
    co_return absl::OkStatus();
  }

  Scheduler& scheduler;
  Duration round_trip;
  mutable TimePoint probe_time;
  mutable uint64_t probed_count = 0;
  mutable uint64_t confirmed_count = 0;
};

// The parameter is the client's round trip in milliseconds.
struct DistantClient : ShardFixture, testing::WithParamInterface<int> {};
INSTANTIATE_TEST_SUITE_P(RoundTrips, DistantClient, testing::Values(1200, 3000, 7000));

TEST_P(DistantClient, WritesBesideABusyGateway) {
  const std::chrono::milliseconds round_trip(GetParam());
  create_shard(3, 1);
  Gateway& first = add_gateway();
  Gateway& second = add_gateway();
  TaskScope reader;
  reader.spawn([&]() -> Task<> {
    for (;; co_await sleep_for(second.process, 20ms)) {
      const TimePoint start_time = simulation.get_time();
      EXPECT_OK(co_await second.volume.read(0, kBlockBytes));
      EXPECT_LT((simulation.get_time() - start_time) / 1ms, (round_trip + 500ms) / 1ms);
    }
  });
  const DistantOrigin origin(first.process, round_trip);
  for (int index = 0; index < 3; ++index) {
    simulation.advance_time(1s);
    ASSERT_OK(
        simulation.run_task(first.volume.write(0, Buffer::allocate_zeroed(kBlockBytes), origin), 2 * round_trip + 1s));
  }
  simulation.advance_time(1s);
  ASSERT_OK(simulation.run_task(first.volume.write(1, Buffer::allocate_zeroed(512), origin), 2 * round_trip + 1s));
}

struct VeryDistantClient : ShardFixture {
  // Returns whether a write completes within four round trips, while another gateway reads without an error.
  bool try_write(Duration round_trip) {
    create_shard(3, 1);
    Gateway& first = add_gateway();
    Gateway& second = add_gateway();
    const DistantOrigin origin(first.process, round_trip);
    bool is_written = false;
    TaskScope tasks;
    tasks.spawn([&]() -> Task<> {
      for (;; co_await sleep_for(second.process, 20ms)) EXPECT_OK(co_await second.volume.read(0, kBlockBytes));
    });
    tasks.spawn([&]() -> Task<> {
      is_written = (co_await first.volume.write(0, Buffer::allocate_zeroed(kBlockBytes), origin)).ok();
    });
    return simulation.wait_until([&] { return is_written; }, 4 * round_trip);
  }
};

TEST_F(VeryDistantClient, WritesBesideABusyGateway) { EXPECT_TRUE(try_write(19s)); }

using KnownIssueOfDistantClient = VeryDistantClient;

TEST_F(KnownIssueOfDistantClient, RoundTripAboveTheRequestTimeoutStarves) {
  const bool is_written = try_write(30s);
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(is_written), "is_written");
}

}  // namespace
}  // namespace fedpool::client

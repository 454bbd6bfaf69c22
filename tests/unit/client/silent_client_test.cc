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

}  // namespace
}  // namespace fedpool::client

#include <absl/cleanup/cleanup.h>
#include <gmock/gmock.h>

#include "runtime/parallel.h"
#include "runtime/timeout.h"
#include "simulation/runtime/simulation.h"

namespace fedpool {
namespace {

using simulation::Simulation;
using testing::ElementsAre;

Task<int> return_after(Scheduler& scheduler, Duration delay, int& destruction_count) {
  const absl::Cleanup count_destruction = [&] { ++destruction_count; };
  co_await sleep_for(scheduler, delay);
  co_return 42;
}

TEST(Timer, RunsPostedTimersFirstAndSkipsCancelledOnes) {
  Simulation simulation;
  std::vector<int> order;
  std::deque<Timer> timers;
  for (int index = 0; index < 4; ++index) timers.emplace_back(simulation, [&, index] { order.push_back(index); });
  timers[0].start_after(1ms);
  timers[1].start_after(2ms);
  timers[2].start_after(2ms);
  timers[0].start_after(3ms);
  timers[2].cancel();
  timers[3].post();
  simulation.advance_time(1s);
  EXPECT_THAT(order, ElementsAre(3, 1, 0));
}

TEST(TaskScope, CancellationDestroysNestedFrames) {
  Simulation simulation;
  int destruction_count = 0;
  int result = 0;
  TaskScope scope;
  scope.spawn([&]() -> Task<> { result = co_await return_after(simulation, 1s, destruction_count); });
  scope.cancel_all();
  simulation.advance_time(2s);
  EXPECT_EQ(destruction_count, 1);
  EXPECT_EQ(result, 0);
}

TEST(Condition, ResumesInOrderAndReportsTimeouts) {
  Simulation simulation;
  Condition condition(simulation);
  std::vector<std::pair<int, bool>> results;
  TaskScope scope;
  for (int index = 0; index < 3; ++index) {
    scope.spawn([&, index]() -> Task<> { results.emplace_back(index, co_await condition.wait_for(1s)); });
  }
  condition.notify_one();
  condition.notify_one();
  EXPECT_TRUE(results.empty());
  simulation.advance_time(2s);
  EXPECT_THAT(results, ElementsAre(std::pair(0, true), std::pair(1, true), std::pair(2, false)));
}

TEST(RunWithTimeout, ReturnsTheResultOrCancelsTheTask) {
  Simulation simulation;
  int destruction_count = 0;
  EXPECT_EQ(simulation.run_task(run_with_timeout(simulation, 2s, return_after(simulation, 1s, destruction_count))), 42);
  EXPECT_FALSE(simulation.run_task(run_with_timeout(simulation, 2s, return_after(simulation, 3s, destruction_count))));
  EXPECT_EQ(destruction_count, 2);
}

TEST(RunInParallel, LimitsConcurrency) {
  Simulation simulation;
  const TimePoint start_time = simulation.get_time();
  int finished_count = 0;
  simulation.run_task(
      run_in_parallel(simulation, 10, 3, [&](size_t) { return return_after(simulation, 1s, finished_count); }));
  EXPECT_EQ(finished_count, 10);
  EXPECT_EQ(simulation.get_time() - start_time, 4s);
}

}  // namespace
}  // namespace fedpool

#include "runtime/step_queue.h"

#include <gtest/gtest.h>

#include <vector>

#include "runtime/parallel.h"
#include "simulation/runtime/simulation.h"

namespace fedpool {
namespace {

TEST(StepQueue, AdmitsOneBudgetPerStep) {
  simulation::Simulation simulation{1};
  Scheduler& scheduler = simulation.add_process("server");
  StepQueue queue(scheduler);
  std::vector<TimePoint> times(6);
  simulation.run_task(run_in_parallel(scheduler, times.size(), times.size(), [&](size_t index) -> Task<> {
    co_await queue.admit_work(StepQueue::kStepBudget / 2);
    times[index] = scheduler.get_time();
  }));
  for (size_t index = 1; index < times.size(); ++index)
    EXPECT_EQ(times[index] > times[index - 1], index % 2 == 0) << index;
}

}  // namespace
}  // namespace fedpool

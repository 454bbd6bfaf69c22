#include "traffic/volume_limiter.h"

#include <gtest/gtest.h>

#include "base/task_scope.h"
#include "simulation/runtime/simulation.h"

namespace fedpool::traffic {
namespace {

TEST(VolumeLimiter, RequestWaitsForItsOwnTokensButNotForThoseOfCancelledOnes) {
  simulation::Simulation simulation;
  simulation::SimulatedProcess& process = simulation.add_process("gateway");
  VolumeLimiter limiter(process, [] {});
  limiter.set_rates(0, kMiB);
  for (int index = 0; index < 20; ++index) {
    TaskScope cancelled;
    cancelled.spawn(limiter.throttle_request(kMiB).value());
  }
  const TimePoint start_time = process.get_time();
  simulation.run_task(limiter.throttle_request(2 * kMiB).value());
  EXPECT_NEAR(to_seconds(process.get_time() - start_time), 2, 0.01);
}

}  // namespace
}  // namespace fedpool::traffic

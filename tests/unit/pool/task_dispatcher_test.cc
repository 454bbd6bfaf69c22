#include "pool/snapshots/task_dispatcher.h"

#include <gtest/gtest.h>

#include "base/task_scope.h"
#include "runtime/scoped_increment.h"
#include "simulation/runtime/simulation.h"

namespace fedpool::pool {
namespace {

struct EndlessRunner : TaskRunner {
  explicit EndlessRunner(Scheduler& scheduler) : scheduler(scheduler) {}

  Task<Status> run_task(const proto::SnapshotTask& /*task*/) override {
    const ScopedIncrement running(running_count);
    co_await sleep_until(scheduler, TimePoint::max());
    co_return absl::OkStatus();
  }
  Task<Result<RollbackGrowth>> measure_rollback(const proto::SnapshotTask& /*task*/) override {
    co_return RollbackGrowth();
  }
  Task<Result<VolumeInspection>> inspect_volume(const proto::SnapshotTask& /*task*/) override {
    co_return VolumeInspection();
  }

  Scheduler& scheduler;
  size_t running_count = 0;
};

TEST(TaskDispatcher, FlattenMovesToAGatewayThatAttachesItsVolume) {
  simulation::Simulation simulation(1);
  simulation::SimulatedProcess& process = simulation.add_process("manager");
  EndlessRunner local_runner(process);
  TaskDispatcher dispatcher(process, local_runner);
  proto::SnapshotTask task;
  task.set_kind(proto::SnapshotTask::FLATTEN);
  task.add_volumes()->set_volume_id(7);
  TaskScope tasks;
  tasks.spawn([&]() -> Task<> { (co_await dispatcher.run_task(task, /*may_use_gateway=*/true, 1h)).IgnoreError(); });
  simulation.advance_time(1s);
  ASSERT_EQ(local_runner.running_count, 1);

  proto::PollTasksRequest poll;
  poll.set_runner_id(1);
  poll.add_volume_ids(7);
  EXPECT_EQ(simulation.run_task(dispatcher.poll_tasks(poll)).tasks_size(), 1);
  EXPECT_EQ(local_runner.running_count, 0);
}

}  // namespace
}  // namespace fedpool::pool

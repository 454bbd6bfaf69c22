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
    cancelled.spawn(limiter.throttle_request({kMiB}).value());
  }
  const TimePoint start_time = process.get_time();
  simulation.run_task(limiter.throttle_request({2 * kMiB}).value());
  EXPECT_NEAR(to_seconds(process.get_time() - start_time), 2, 0.01);
}

// A writer of 4 KiB at a time beside a backup with 16 reads in flight, for 10 s.
class LimitedBackup : public testing::TestWithParam<uint64_t> {
 protected:
  static constexpr double kByteRate = 10 * kMiB;

  Task<> run_backup_reads() {
    while (true) {
      if (std::optional<Task<>> wait = limiter_.throttle_snapshot_read({GetParam()})) co_await *wait;
      backup_bytes_ += static_cast<double>(GetParam());
    }
  }

  Task<> run_writes(Duration interval) {
    while (true) {
      const TimePoint start_time = process_.get_time();
      if (std::optional<Task<>> wait = limiter_.throttle_request({kBlockBytes})) co_await *wait;
      max_write_wait_ = std::max(max_write_wait_, process_.get_time() - start_time);
      written_bytes_ += kBlockBytes;
      co_await sleep_until(process_, start_time + interval);
    }
  }

  void run_load(Duration write_interval) {
    limiter_.set_rates(0, kByteRate);
    TaskScope tasks;
    for (int index = 0; index < 16; ++index) tasks.spawn(run_backup_reads());
    tasks.spawn(run_writes(write_interval));
    simulation_.advance_time(10s);
  }

  simulation::Simulation simulation_;
  simulation::SimulatedProcess& process_ = simulation_.add_process("gateway");
  VolumeLimiter limiter_{process_, [] {}};
  double backup_bytes_ = 0;
  double written_bytes_ = 0;
  Duration max_write_wait_{};
};

TEST_P(LimitedBackup, DelaysNoWriterBelowHalfOfTheLimit) {
  run_load(/*write_interval=*/1ms);
  EXPECT_LT(max_write_wait_, 2ms);
  EXPECT_NEAR((backup_bytes_ + written_bytes_) / (10 * kByteRate), 0.985, 0.015);
}

TEST_P(LimitedBackup, GetsHalfOfTheLimitBesideASaturatingWriter) {
  run_load(/*write_interval=*/0ms);
  EXPECT_NEAR(backup_bytes_ / (10 * kByteRate), 0.5, 0.03);
  EXPECT_NEAR((backup_bytes_ + written_bytes_) / (10 * kByteRate), 0.985, 0.015);
}

INSTANTIATE_TEST_SUITE_P(ReadBytes, LimitedBackup, testing::Values(kBlockBytes, 64 * kKiB, 2 * kMiB));

}  // namespace
}  // namespace fedpool::traffic

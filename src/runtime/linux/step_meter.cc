#include "runtime/linux/step_meter.h"

#include <algorithm>
#include <ctime>
#include <utility>

namespace fedpool {
namespace {

constexpr Duration kWindow = 1min;
// Reading the CPU time takes a system call, so short steps share one. These bound the overestimate of a step.
constexpr Duration kMaxUnsampledTime = 500us;
constexpr int kMaxUnsampledStepCount = 128;

}  // namespace

Duration read_thread_cpu_time() {
  timespec time{};
  clock_gettime(CLOCK_THREAD_CPUTIME_ID, &time);
  return std::chrono::seconds(time.tv_sec) + std::chrono::nanoseconds(time.tv_nsec);
}

void StepMeter::record_step(TimePoint start_time, TimePoint end_time) {
  if (!sampled_cpu_time_) {
    sampled_cpu_time_ = read_thread_cpu_time();
    return;
  }
  if (end_time >= window_end_time_) {
    previous_window_ = std::exchange(window_, {});
    window_end_time_ = end_time + kWindow;
  }
  const Duration elapsed_time = end_time - start_time;
  window_.elapsed_time = std::max(window_.elapsed_time, elapsed_time);
  unsampled_time_ += elapsed_time;
  if (++unsampled_step_count_ < kMaxUnsampledStepCount && unsampled_time_ < kMaxUnsampledTime) return;
  unsampled_time_ = {};
  unsampled_step_count_ = 0;
  const Duration cpu_time = read_thread_cpu_time();
  window_.cpu_time = std::max(window_.cpu_time, std::min(elapsed_time, cpu_time - *sampled_cpu_time_));
  sampled_cpu_time_ = cpu_time;
}

LongestStep StepMeter::get_longest_step() const {
  return {std::max(previous_window_.elapsed_time, window_.elapsed_time),
          std::max(previous_window_.cpu_time, window_.cpu_time)};
}

}  // namespace fedpool

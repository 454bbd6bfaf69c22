#pragma once

#include "runtime/scheduler.h"

namespace fedpool {

Duration read_thread_cpu_time();

// Finds the longest recent steps of one event loop. A step is the work between two waits for input.
class StepMeter {
 public:
  // Call on the loop's thread, at the end of each step. Ignores the step during which the meter was created.
  void record_step(TimePoint start_time, TimePoint end_time);
  [[nodiscard]] LongestStep get_longest_step() const;

 private:
  LongestStep previous_window_;
  LongestStep window_;
  TimePoint window_end_time_ = TimePoint::min();
  Duration unsampled_time_{};  // Of the steps since the last sample of the CPU time.
  int unsampled_step_count_ = 0;
  std::optional<Duration> sampled_cpu_time_;
};

}  // namespace fedpool

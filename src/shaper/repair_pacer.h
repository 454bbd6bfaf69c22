#pragma once

#include <algorithm>
#include <utility>

#include "base/units.h"

namespace fedpool::shaper {

// The servers of one host share its processors. While this process waits for one, repair gets only a fraction of the
// device time, because its requests would lengthen that wait for the tenants. See journal/repair-start.md.
class RepairPacer {
 public:
  void expect_wakeup(TimePoint time) { wakeup_time_ = time; }

  // A wake-up before the expected time is no sample.
  void record_wakeup(TimePoint now) {
    const TimePoint expected_time = std::exchange(wakeup_time_, TimePoint::max());
    if (expected_time > now) return;
    mean_delay_ += (std::min(now - expected_time, kMaxDelaySample) - mean_delay_) / kAveragedSampleCount;
  }

  void record_repair(TimePoint now, Duration service_time) {
    if (mean_delay_ > kContendedDelay) next_repair_time_ = now + kContendedSlowdown * service_time;
  }

  [[nodiscard]] TimePoint get_next_repair_time() const { return next_repair_time_; }

 private:
  static constexpr Duration kContendedDelay = 250us;
  static constexpr Duration kMaxDelaySample = 2ms;  // So that one pause of the process is not contention.
  static constexpr int kAveragedSampleCount = 16;
  static constexpr int kContendedSlowdown = 5;

  TimePoint wakeup_time_ = TimePoint::max();
  Duration mean_delay_{};
  TimePoint next_repair_time_ = TimePoint::min();
};

}  // namespace fedpool::shaper

#pragma once

#include "base/units.h"

namespace fedpool {

// Permits an action, such as a log line that a peer can trigger, at most once per interval.
class Throttle {
 public:
  explicit Throttle(Duration interval) : interval_(interval) {}

  [[nodiscard]] bool try_acquire(TimePoint now) {
    if (now < next_time_) return false;
    next_time_ = now + interval_;
    return true;
  }

 private:
  Duration interval_;
  TimePoint next_time_ = TimePoint::min();
};

}  // namespace fedpool

#pragma once

#include <utility>

#include "base/units.h"

namespace fedpool::store {

// Distinguishes a temporary outage of a whole device from a permanent failure.
class OutageTimer {
 public:
  // Returns whether reads have kept failing for kTimeout. A longer interval without a failure starts a new outage.
  bool record_failure(TimePoint now) {
    if (std::exchange(last_failure_time_, now) + kTimeout < now) first_failure_time_ = now;
    return now >= first_failure_time_ + kTimeout;
  }

 private:
  static constexpr Duration kTimeout = 60s;

  TimePoint first_failure_time_;
  TimePoint last_failure_time_ = TimePoint::min();
};

}  // namespace fedpool::store

#pragma once

#include "base/units.h"

namespace fedpool {

// Decides whether an event loop polls for input before it sleeps. It polls only while most recent waits were short, so
// sparse traffic such as heartbeats costs nothing.
class PollingPolicy {
 public:
  explicit PollingPolicy(Duration max_duration) : max_duration_(max_duration) {}

  [[nodiscard]] bool should_poll(TimePoint now) const {
    return short_wait_score_ > kMaxScore / 2 && now < last_input_time_ + max_duration_;
  }

  void record_input(TimePoint now) {
    // The factor allows for the wake-up time, which polling would have saved.
    const bool is_short_wait = now - last_input_time_ < 2 * max_duration_;
    short_wait_score_ = std::clamp(short_wait_score_ + (is_short_wait ? 1 : -2), 0, kMaxScore);
    last_input_time_ = now;
  }

 private:
  static constexpr int kMaxScore = 32;

  Duration max_duration_;
  TimePoint last_input_time_;
  int short_wait_score_ = 0;
};

}  // namespace fedpool

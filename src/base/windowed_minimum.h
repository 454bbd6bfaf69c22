#pragma once

#include <algorithm>
#include <utility>

#include "base/units.h"

namespace fedpool {

// The lowest sample of the last one to two `window`s that had samples.
class WindowedMinimum {
 public:
  explicit WindowedMinimum(Duration window) : window_(window) {}

  void add_sample(Duration sample, TimePoint now) {
    if (now >= window_end_time_) {
      previous_ = std::exchange(current_, sample);
      window_end_time_ = now + window_;
    }
    current_ = std::min(current_, sample);
  }

  // Duration::max() before the first sample.
  [[nodiscard]] Duration get_minimum() const { return std::min(previous_, current_); }

 private:
  Duration window_;
  TimePoint window_end_time_ = TimePoint::min();
  Duration previous_ = Duration::max();
  Duration current_ = Duration::max();
};

}  // namespace fedpool

#pragma once

#include <algorithm>
#include <utility>

#include "base/units.h"

namespace fedpool {

// Recognizes a client that sends one request at a time, in quick succession. Latency alone limits such a client.
class SerialClientDetector {
 public:
  explicit SerialClientDetector(Duration max_interval) : max_interval_(max_interval) {}

  // Returns whether the recent requests rarely overlapped, and had a mean interval below `max_interval`.
  bool record_request(TimePoint now, bool overlaps_other_request) {
    const Duration max_sample = kMaxSampleFactor * max_interval_;
    const Duration interval = now - std::exchange(last_request_time_, now);
    const Duration sample = overlaps_other_request ? max_sample : std::min(interval, max_sample);
    mean_interval_ += (sample - mean_interval_) / kAveragedSampleCount;
    return mean_interval_ < max_interval_;
  }

 private:
  static constexpr int kAveragedSampleCount = 16;
  static constexpr int kMaxSampleFactor = 4;

  Duration max_interval_;
  Duration mean_interval_ = kMaxSampleFactor * max_interval_;
  TimePoint last_request_time_;
};

}  // namespace fedpool

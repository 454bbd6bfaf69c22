#pragma once

#include <algorithm>

#include "base/units.h"

namespace fedpool::rpc {

inline constexpr int kHedgeRoundTripCount = 4;
inline constexpr int kTimeoutRoundTripCount = 16;

// Tracks the median round trip of a process's heartbeats or traffic reports. In an overload, timeouts and retry
// intervals grow with it, because shorter ones would repeat work that is only late. A few silent servers do not move
// the median.
class RoundTripMedian {
 public:
  void add_sample(Duration round_trip) {
    median_ = std::clamp(round_trip > median_ ? median_ * 3 / 2 : median_ * 2 / 3, kMinMedian, kMaxMedian);
  }

  // Returns the larger of `minimum` and `round_trip_count` round trips.
  [[nodiscard]] Duration extend_delay(Duration minimum, int round_trip_count) const {
    return std::max(minimum, round_trip_count * (median_ - kMinMedian));
  }
  // Whether optional calls should wait.
  [[nodiscard]] bool is_overloaded() const { return median_ >= kOverloadMedian; }

 private:
  // Below this, the round trip counts as zero.
  static constexpr Duration kMinMedian = 2ms;
  static constexpr Duration kOverloadMedian = 50ms;
  static constexpr Duration kMaxMedian = 250ms;

  Duration median_ = kMinMedian;
};

}  // namespace fedpool::rpc

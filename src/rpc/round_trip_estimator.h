#pragma once

#include <algorithm>
#include <string>
#include <string_view>

#include "base/units.h"

namespace fedpool::rpc {

inline constexpr int kHedgeRoundTripCount = 4;
inline constexpr int kTimeoutRoundTripCount = 16;

// A process's only measure of overload: the round trips of its successful handshakes, heartbeats, traffic reports and
// small block requests. Timeouts and retry intervals grow with it, because shorter ones would repeat work that is only
// late.
class RoundTripEstimator {
 public:
  void add_sample(std::string_view peer_address, Duration round_trip);

  // Neither a minority of late samples nor a single slow peer raises it, even if no other peer is sampled.
  [[nodiscard]] Duration get_median() const { return std::max(median_ - kNegligibleMedian, Duration::zero()); }
  // Returns the larger of `minimum` and `round_trip_count` median round trips.
  [[nodiscard]] Duration extend_delay(Duration minimum, int round_trip_count) const {
    return std::max(minimum, round_trip_count * get_median());
  }
  // From 0 on an idle network to nearly 1 in a severe overload.
  [[nodiscard]] double get_saturation() const;
  // Whether optional calls should wait.
  [[nodiscard]] bool is_overloaded() const { return median_ >= kOverloadMedian; }

 private:
  static constexpr Duration kMinMedian = 2ms;
  static constexpr Duration kNegligibleMedian = kMinMedian * 3 / 2;
  static constexpr Duration kOverloadMedian = 50ms;

  Duration median_ = kMinMedian;
  std::string last_late_address_;  // Of the sample that last raised median_.
};

}  // namespace fedpool::rpc

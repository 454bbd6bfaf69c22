#pragma once

#include <algorithm>
#include <cmath>
#include <string>
#include <string_view>

#include "base/units.h"

namespace fedpool::rpc {

inline constexpr int kHedgeRoundTripCount = 4;
inline constexpr int kTimeoutRoundTripCount = 16;

// A process's only measure of overload: the round trips of its successful handshakes, heartbeats and traffic reports.
// Timeouts and retry intervals grow with it, because shorter ones would repeat work that is only late.
class RoundTripEstimator {
 public:
  void add_sample(std::string_view peer_address, Duration round_trip) {
    if (round_trip <= median_) {
      median_ = std::max(median_ * 2 / 3, kMinMedian);
    } else if (peer_address != last_late_address_) {
      last_late_address_ = peer_address;
      median_ = std::min(median_ * 3 / 2, kMaxMedian);
    }
  }

  // Neither a minority of late samples nor a single slow peer raises it, even if no other peer is sampled.
  [[nodiscard]] Duration get_median() const { return std::max(median_ - kNegligibleMedian, Duration::zero()); }
  // Returns the larger of `minimum` and `round_trip_count` median round trips.
  [[nodiscard]] Duration extend_delay(Duration minimum, int round_trip_count) const {
    return std::max(minimum, round_trip_count * get_median());
  }
  // From 0 on an idle network to nearly 1 in a severe overload.
  [[nodiscard]] double get_saturation() const { return std::pow(to_seconds(get_median()) / to_seconds(kMaxMedian), 2); }
  // Whether optional calls should wait.
  [[nodiscard]] bool is_overloaded() const { return median_ >= kOverloadMedian; }

 private:
  static constexpr Duration kMinMedian = 2ms;
  static constexpr Duration kNegligibleMedian = kMinMedian * 3 / 2;
  static constexpr Duration kOverloadMedian = 50ms;
  static constexpr Duration kMaxMedian = 250ms;

  Duration median_ = kMinMedian;
  std::string last_late_address_;  // Of the sample that last raised median_.
};

}  // namespace fedpool::rpc

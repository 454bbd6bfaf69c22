#pragma once

#include <optional>

#include "rpc/round_trip_estimator.h"

namespace fedpool::rpc {

enum class Priority {
  kForeground,  // A tenant, an election or a repair waits for the call.
  kBackground,  // A search or report, which late responses would otherwise multiply.
};

// Paces the connections that one process opens for background calls. A handshake costs as much as 20 messages, so the
// rate falls from 1,000 a second to one in 4 s as the round trips grow. Foreground calls never wait.
class ConnectionBudget {
 public:
  // Returns when the connection may be opened, or nullopt if that would not be before `deadline`.
  std::optional<TimePoint> reserve_connection(const RoundTripEstimator& round_trip, TimePoint now, TimePoint deadline) {
    constexpr int kBurstCount = 64;
    const TimePoint start_time = std::max(next_time_, now - kBurstCount * 1ms);
    constexpr Duration kMaxInterval = 4s;
    const TimePoint end_time = start_time + 1ms + from_seconds(to_seconds(kMaxInterval) * round_trip.get_saturation());
    if (end_time >= deadline) return std::nullopt;
    next_time_ = end_time;
    return std::max(now, end_time);
  }

 private:
  TimePoint next_time_ = TimePoint::min();
};

}  // namespace fedpool::rpc

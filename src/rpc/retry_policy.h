#pragma once

#include "base/backoff.h"
#include "rpc/endpoint.h"
#include "runtime/condition.h"
#include "runtime/runtime.h"

namespace fedpool::rpc {

// The delays between the attempts of one operation of the control plane. They double, have jitter, and grow with the
// round trips, so that retries add little to an overload.
class RetryPolicy {
 public:
  RetryPolicy(Runtime& runtime, Endpoint& endpoint, Priority priority)
      : runtime_(runtime), round_trip_(endpoint.get_round_trip()), priority_(priority) {}

  // Counts a failure.
  Duration draw_delay() {
    const int factor = priority_ == Priority::kBackground ? 8 : 1;
    const Duration delay = compute_backoff(kFirstDelay, kMaxDelay, failure_count_++);
    return runtime_.get_random().add_jitter(factor * round_trip_.extend_delay(delay, kHedgeRoundTripCount));
  }
  Waiter wait(TimePoint deadline = TimePoint::max()) {
    return sleep_until(runtime_, std::min(deadline, runtime_.get_time() + draw_delay()));
  }
  void reset() { failure_count_ = 0; }
  [[nodiscard]] uint32_t get_failure_count() const { return failure_count_; }

 private:
  static constexpr Duration kFirstDelay = 20ms;
  static constexpr Duration kMaxDelay = 500ms;

  Runtime& runtime_;
  const RoundTripEstimator& round_trip_;
  Priority priority_;
  uint32_t failure_count_ = 0;
};

}  // namespace fedpool::rpc

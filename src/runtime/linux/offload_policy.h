#pragma once

#include <optional>

#include "base/backoff.h"
#include "base/units.h"

namespace fedpool {

// Decides whether an event loop uses I/O threads. It starts when large payloads saturate the loop, and continues while
// the threads raise their rate. They do not if the load falls, or if the limit is the host's cores or memory.
class OffloadPolicy {
 public:
  struct Interval {
    TimePoint end_time;
    Duration duration;
    Duration wait_time;  // For which the loop had no work.
    uint64_t payload_bytes;
  };

  [[nodiscard]] bool should_offload() const { return required_rate_.has_value(); }

  void record_interval(const Interval& interval) {
    period_duration_ += interval.duration;
    period_bytes_ += interval.payload_bytes;
    const double rate = static_cast<double>(period_bytes_) / to_seconds(period_duration_);
    if (should_offload()) {
      if (period_duration_ < kOffloadPeriod) return;
      finish_offload_period(rate, interval.end_time);
    } else if (interval.wait_time <= kMaxSaturatedWaitFraction * interval.duration && rate >= kMinSaturatedRate) {
      const bool may_start = interval.end_time >= retry_time_;
      if (period_duration_ < (may_start ? kMinSaturatedPeriod : kOffloadPeriod)) return;
      if (may_start) required_rate_ = kMinGainFactor * rate;
    }
    period_duration_ = {};
    period_bytes_ = 0;
  }

 private:
  static constexpr double kMaxSaturatedWaitFraction = 0.25;
  // Below this many bytes per second, large payloads are not the cause of the saturation.
  static constexpr double kMinSaturatedRate = 256 * kMiB;
  static constexpr Duration kMinSaturatedPeriod = 40ms;
  static constexpr Duration kOffloadPeriod = 160ms;
  static constexpr double kMinGainFactor = 1.2;
  static constexpr Duration kMinRetryDelay = 100ms;
  static constexpr Duration kMaxRetryDelay = 3s;

  void finish_offload_period(double rate, TimePoint now) {
    if (rate >= *required_rate_) {
      failure_count_ = 0;
      return;
    }
    required_rate_.reset();
    retry_time_ = now + compute_backoff(kMinRetryDelay, kMaxRetryDelay, failure_count_++);
  }

  Duration period_duration_{};
  uint64_t period_bytes_ = 0;
  std::optional<double> required_rate_;  // In bytes per second.
  uint32_t failure_count_ = 0;
  TimePoint retry_time_ = TimePoint::min();
};

}  // namespace fedpool

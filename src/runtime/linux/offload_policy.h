#pragma once

#include <optional>
#include <utility>

#include "base/backoff.h"
#include "base/units.h"

namespace fedpool {

// Decides whether an event loop uses I/O threads. It starts when payloads saturate the loop, and continues while
// the threads raise the payload rate of the whole process. They do not if the load falls, or if they only take cores or
// memory bandwidth from the other loops.
class OffloadPolicy {
 public:
  struct Interval {
    TimePoint end_time;
    Duration duration;
    Duration wait_time;      // For which the loop had no work, or no processor.
    uint64_t loop_bytes;     // Of payloads.
    uint64_t process_bytes;  // The same for all loops.
  };

  static bool is_saturating_rate(uint64_t byte_count, Duration duration) {
    return static_cast<double>(byte_count) >= kMinSaturatedRate * to_seconds(duration);
  }

  [[nodiscard]] bool should_offload() const { return required_rate_.has_value(); }

  void record_interval(const Interval& interval) {
    should_offload() ? record_offloaded_interval(interval) : record_local_interval(interval);
  }

 private:
  struct Period {
    Duration duration;
    uint64_t process_bytes;
  };

  // Includes a client that sends one large request at a time, whose loop also waits for the servers. Excludes a host
  // without free cores, where further threads would only take time from other processes.
  static constexpr double kMaxSaturatedWaitFraction = 0.4;
  // Below this many bytes per second, payloads are not the cause of the saturation.
  static constexpr double kMinSaturatedRate = 128 * kMiB;
  // A loop with a smaller share of the process's rate rarely achieves kMinGainFactor, and each attempt costs
  // throughput.
  static constexpr double kMinLoopShare = 0.4;
  static constexpr Duration kLocalPeriod = 40ms;
  static constexpr Duration kOffloadedPeriod = 160ms;
  static constexpr double kMinGainFactor = 1.2;
  static constexpr Duration kMinSwitchDelay = 300ms;
  static constexpr Duration kMaxSwitchDelay = 5s;

  static double compute_rate(uint64_t byte_count, Duration duration) {
    return static_cast<double>(byte_count) / to_seconds(duration);
  }

  static bool may_gain(const Interval& interval) {
    return interval.wait_time <= kMaxSaturatedWaitFraction * interval.duration &&
           is_saturating_rate(interval.loop_bytes, interval.duration) &&
           static_cast<double>(interval.loop_bytes) >= kMinLoopShare * static_cast<double>(interval.process_bytes);
  }

  void record_local_interval(const Interval& interval) {
    if (interval.loop_bytes == 0) *this = {};  // The next load may differ from the one that has ended.
    if (!may_gain(interval)) {
      period_.reset();
      return;
    }
    // The first saturated interval is not measured, because it includes the start of the load or the end of an offload.
    if (!period_ || interval.end_time < switch_time_) {
      period_ = Period{};
    } else if (const std::optional<double> rate = extend_period(interval, kLocalPeriod)) {
      required_rate_ = kMinGainFactor * *rate;
      switch_time_ = interval.end_time + compute_backoff(kMinSwitchDelay, kMaxSwitchDelay, success_count_ + 1);
    }
  }

  void record_offloaded_interval(const Interval& interval) {
    const std::optional<double> rate = extend_period(interval, kOffloadedPeriod);
    if (!rate || (*rate >= *required_rate_ && interval.end_time < switch_time_)) return;
    if (*rate >= *required_rate_) {
      ++success_count_;
      failure_count_ = 0;
    } else {
      success_count_ = 0;
      switch_time_ = interval.end_time + compute_backoff(kMinSwitchDelay, kMaxSwitchDelay, failure_count_++);
    }
    required_rate_.reset();
    period_.reset();
  }

  // Once the period has `min_duration`, returns its rate and starts the next one.
  std::optional<double> extend_period(const Interval& interval, Duration min_duration) {
    period_->duration += interval.duration;
    period_->process_bytes += interval.process_bytes;
    if (period_->duration < min_duration) return std::nullopt;
    const Period finished = std::exchange(*period_, {});
    return compute_rate(finished.process_bytes, finished.duration);
  }

  std::optional<Period> period_;         // Null while may_gain() is false.
  std::optional<double> required_rate_;  // In bytes per second.
  uint32_t success_count_ = 0;
  uint32_t failure_count_ = 0;
  // When the next offload may start, or when the present one ends so that the loop alone is measured again.
  TimePoint switch_time_ = TimePoint::min();
};

}  // namespace fedpool

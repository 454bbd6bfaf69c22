#pragma once

#include <algorithm>
#include <functional>
#include <optional>

#include "base/serial_client_detector.h"
#include "base/throttle.h"
#include "base/token_bucket.h"
#include "base/units.h"
#include "runtime/linux/host_load.h"

namespace fedpool {

// Decides whether an event loop polls for input before it sleeps. It polls on request, or while the mean wait is below
// a sixth of `max_duration`, so sparse traffic costs nothing. It never polls while another thread competes for the CPU.
class PollingPolicy {
 public:
  explicit PollingPolicy(Duration max_duration, std::function<double()> read_load = read_host_load)
      : max_duration_(max_duration), read_load_(std::move(read_load)) {}

  // Call whenever the loop could sleep. The first call after record_input() starts a wait.
  bool should_poll(TimePoint now) {
    if (!wait_start_time_) wait_start_time_ = now;
    const bool is_dense =
        !is_device_busy_ && mean_wait_ < max_duration_ / kMeanWaitDivisor && now - *wait_start_time_ < max_duration_;
    const bool awaits_thread = is_pipelined_ && now - *wait_start_time_ < kPipelinePollDuration && has_spare_core(now);
    return (is_dense || awaits_thread || is_requested(now)) && preemption_seconds_.get_balance(now) > 0;
  }

  void request_polling(TimePoint deadline) { requested_deadline_ = deadline; }
  [[nodiscard]] bool is_requested(TimePoint now) const { return now < requested_deadline_; }
  // The members of a large pool each get few of a serial client's requests, so only a bounded number of servers poll.
  void record_polled_request(TimePoint now) {
    if (max_duration_ > 0s && polled_requests_.record_request(now, false) && has_spare_core(now))
      request_polling(now + kSerialPollDuration);
  }
  // Set while a saturating load passes through several threads, whose wake-ups would otherwise limit its rate.
  void set_pipelined(bool is_pipelined) { is_pipelined_ = is_pipelined && !getenv("NOPOLL"); }
  // While a device has operations in flight, it sets the pace, and polling would only take CPU time.
  void set_device_busy(bool is_busy) { is_device_busy_ = is_busy; }

  void record_input(TimePoint now) {
    if (!wait_start_time_) return;
    mean_wait_ += (std::min(now - *wait_start_time_, kMaxWaitFactor * max_duration_) - mean_wait_) / kAveragedWaitCount;
    total_wait_time_ = get_total_wait_time(now);
    wait_start_time_.reset();
  }

  [[nodiscard]] Duration get_total_wait_time(TimePoint now) const {
    return total_wait_time_ + (now - wait_start_time_.value_or(now));
  }

  // Input wakes a sleeping thread at once, but a thread that has yielded waits until another's time slice ends.
  void record_yield(TimePoint start_time, TimePoint end_time) {
    if (end_time - start_time < kMinPreemptionTime) return;
    preemption_seconds_.consume(to_seconds(std::min(end_time - start_time, kMaxPreemptionTime)), end_time);
  }

 private:
  // The loops of one host share kMaxHostLoad, because each counts those that poll among the running threads.
  bool has_spare_core(TimePoint now) {
    if (load_check_.try_acquire(now)) has_spare_core_ = read_load_() <= kMaxHostLoad;
    return has_spare_core_;
  }

  static constexpr int kAveragedWaitCount = 64;
  static constexpr int kMeanWaitDivisor = 6;
  static constexpr int kMaxWaitFactor = 8;
  static constexpr Duration kSerialPollDuration = 2ms;
  static constexpr Duration kPipelinePollDuration = 500us;
  static constexpr Duration kMinPreemptionTime = 500us;
  static constexpr Duration kMaxPreemptionTime = 20ms;
  static constexpr double kMaxPreemptedFraction = 0.005;
  // Above this, a polling thread probably shares a physical core with one that has work.
  static constexpr double kMaxHostLoad = 0.5;

  Duration max_duration_;
  std::function<double()> read_load_;
  Throttle load_check_{50ms};
  bool has_spare_core_ = false;
  Duration mean_wait_ = kMaxWaitFactor * max_duration_;
  std::optional<TimePoint> wait_start_time_;
  Duration total_wait_time_{};  // Of the finished waits.
  TimePoint requested_deadline_ = TimePoint::min();
  SerialClientDetector polled_requests_{kSerialPollDuration / 2};
  bool is_device_busy_ = false;
  bool is_pipelined_ = false;
  TokenBucket preemption_seconds_{kMaxPreemptedFraction, to_seconds(10ms)};
};

}  // namespace fedpool

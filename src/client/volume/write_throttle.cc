#include "client/volume/write_throttle.h"

#include "base/backoff.h"
#include "client/transport/shard_route.h"

namespace fedpool::client {
namespace {

// An interruption counts only if it follows another within this time.
constexpr Duration kInterruptionInterval = 60s;
constexpr Duration kMinPause = 250ms;
constexpr Duration kMaxPause = 12s;
constexpr double kMaxLimitedCount = 256;

}  // namespace

Task<bool> WriteThrottle::wait_for_capacity(std::function<bool()> has_timed_out) {
  const ScopedIncrement waiting(waiting_count_);
  const Mutex::Guard lock = co_await queue_.lock();
  while (!has_timed_out()) {
    if (can_start_write()) co_return true;
    co_await write_finished_.wait_for(kTimeoutPollInterval);
  }
  co_return false;
}

void WriteThrottle::record_success(Duration latency) {
  if (waiting_count_ > 0) min_deadline_ = runtime_.get_time() + kProgressTimeout;
  pause_count_ = std::max(0, pause_count_ - 1);
  max_running_count_ += latency < kMinOverloadLatency ? 1 : 1 / max_running_count_;
  if (max_running_count_ > kMaxLimitedCount) max_running_count_ = kUnlimited;
}

void WriteThrottle::record_interruption(uint64_t epoch, Duration elapsed_time) {
  if (elapsed_time < kMinOverloadLatency || std::exchange(interrupted_epoch_, epoch) == epoch) return;
  const TimePoint now = runtime_.get_time();
  if (now >= std::exchange(interruption_time_, now) + kInterruptionInterval) return;
  max_running_count_ = 1;
  if (pause_count_++ == 0) return;
  resume_time_ = now + runtime_.get_random().add_jitter(compute_backoff(kMinPause, kMaxPause, pause_count_ - 1));
}

}  // namespace fedpool::client

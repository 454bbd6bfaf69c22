#include "runtime/scheduler.h"

#include <utility>

namespace fedpool {
namespace {

constexpr int kAveragedSampleCount = 16;
// A sample counts as at most the larger of kMinSampleLimit and this multiple of the mean.
constexpr int kSampleLimitFactor = 4;
constexpr Duration kMinSampleLimit = 2ms;

}  // namespace

void Timer::start_at(TimePoint deadline) {
  cancel();
  deadline_ = deadline;
  auto& timers = scheduler_.scheduled_timers_;
  // The timers of a request precede all others, and a search would touch cold ones.
  if (timers.empty() || *this < *timers.begin()) {
    timers.push_front(*this);
    return scheduler_.handle_earlier_deadline();
  }
  timers.insert(*this);
}

void Timer::start_after(Duration delay) { start_at(scheduler_.get_time() + delay); }

void Timer::post() {
  if (ListHook::is_linked()) return;
  cancel();
  const bool is_first = scheduler_.posted_timers_.empty();
  scheduler_.posted_timers_.push_back(*this);
  if (is_first) scheduler_.handle_earlier_deadline();
}

void Timer::cancel() {
  ListHook::unlink();
  // TimerSetHook::unlink() would search for the root of the tree.
  if (TimerSetHook::is_linked()) scheduler_.scheduled_timers_.erase(scheduler_.scheduled_timers_.iterator_to(*this));
}

// A timer that was started with a past deadline is no sample.
void Scheduler::sample_scheduling_delay(TimePoint time) {
  const TimePoint previous_time = std::exchange(last_run_time_, time);
  const TimePoint deadline = scheduled_timers_.empty() ? TimePoint::max() : scheduled_timers_.begin()->deadline_;
  if (deadline <= previous_time || deadline > time) return;
  const Duration limit = std::max(kMinSampleLimit, kSampleLimitFactor * scheduling_delay_);
  latest_lateness_ = get_time() - deadline;
  scheduling_delay_ += (std::min(latest_lateness_, limit) - scheduling_delay_) / kAveragedSampleCount;
}

void Scheduler::run_timers_due_by(TimePoint time) {
  sample_scheduling_delay(time);
  while (get_next_deadline().value_or(TimePoint::max()) <= time) {
    Timer& timer = posted_timers_.empty() ? *scheduled_timers_.begin() : posted_timers_.front();
    timer.cancel();
    timer.callback_();
  }
}

std::optional<TimePoint> Scheduler::get_next_deadline() const {
  if (!posted_timers_.empty()) return TimePoint::min();
  if (scheduled_timers_.empty()) return std::nullopt;
  return scheduled_timers_.begin()->deadline_;
}

}  // namespace fedpool

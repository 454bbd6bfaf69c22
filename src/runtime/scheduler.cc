#include "runtime/scheduler.h"

namespace fedpool {

void Timer::start_at(TimePoint deadline) {
  cancel();
  deadline_ = deadline;
  const auto position = scheduler_.scheduled_timers_.insert(*this);
  if (position == scheduler_.scheduled_timers_.begin()) scheduler_.handle_earlier_deadline();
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
  TimerSetHook::unlink();
}

void Scheduler::run_timers_due_by(TimePoint time) {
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

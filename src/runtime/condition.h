#pragma once

#include <coroutine>

#include "base/intrusive_list.h"
#include "runtime/scheduler.h"

namespace fedpool {

// Awaiter that resumes from the event loop after a notification (result true) or at a deadline (result false).
class [[nodiscard]] Waiter : public ListHook {
 public:
  Waiter(Scheduler& scheduler, IntrusiveList<Waiter>* queue, TimePoint deadline)
      : timer_(scheduler, [this] { resume_coroutine(); }), queue_(queue), deadline_(deadline) {}

  [[nodiscard]] bool await_ready() const { return false; }
  void await_suspend(std::coroutine_handle<> handle) {
    handle_ = handle;
    if (queue_ != nullptr) queue_->push_back(*this);
    if (deadline_ != TimePoint::max()) timer_.start_at(deadline_);
  }
  bool await_resume() { return is_notified_; }

  void notify() {
    unlink();
    is_notified_ = true;
    timer_.post();
  }

 private:
  void resume_coroutine() {
    unlink();
    handle_.resume();
  }

  Timer timer_;
  IntrusiveList<Waiter>* queue_;
  TimePoint deadline_;
  std::coroutine_handle<> handle_;
  bool is_notified_ = false;
};

inline Waiter sleep_until(Scheduler& scheduler, TimePoint deadline) { return {scheduler, nullptr, deadline}; }
inline Waiter sleep_for(Scheduler& scheduler, Duration delay) {
  return sleep_until(scheduler, scheduler.get_time() + delay);
}

// A condition variable for coroutines: `while (!predicate) co_await condition.wait();`.
// Waiters resume in FIFO order from the event loop, never inside a notify call.
class Condition {
 public:
  explicit Condition(Scheduler& scheduler) : scheduler_(scheduler) {}

  Waiter wait() { return wait_until(TimePoint::max()); }
  Waiter wait_until(TimePoint deadline) { return {scheduler_, &waiters_, deadline}; }
  Waiter wait_for(Duration timeout) { return wait_until(scheduler_.get_time() + timeout); }

  void notify_one() {
    if (!waiters_.empty()) waiters_.front().notify();
  }
  void notify_all() {
    while (!waiters_.empty()) notify_one();
  }

 private:
  Scheduler& scheduler_;
  IntrusiveList<Waiter> waiters_;
};

}  // namespace fedpool

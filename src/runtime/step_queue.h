#pragma once

#include "runtime/mutex.h"

namespace fedpool {

// Spreads background work over the steps of the event loop, so that input is handled in between.
class StepQueue {
 public:
  // The estimated CPU time that is admitted per step.
  static constexpr Duration kStepBudget = 250us;

  explicit StepQueue(Scheduler& scheduler) : scheduler_(scheduler), mutex_(scheduler) {}

  // Returns, in the order of the calls, in a step that has room for work of about `cpu_time`.
  Task<> admit_work(Duration cpu_time) {
    const Mutex::Guard lock = co_await mutex_.lock();
    admitted_time_ += cpu_time;
    if (admitted_time_ <= kStepBudget) co_return;
    co_await sleep_for(scheduler_, 1us);
    admitted_time_ = cpu_time;
  }

 private:
  Scheduler& scheduler_;
  Mutex mutex_;
  Duration admitted_time_{};  // Since the last sleep.
};

}  // namespace fedpool

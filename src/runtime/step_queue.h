#pragma once

#include "runtime/mutex.h"

namespace fedpool {

// Spreads background work over the steps of the event loop, so that input is handled between any two parts of it.
class StepQueue {
 public:
  explicit StepQueue(Scheduler& scheduler) : scheduler_(scheduler), mutex_(scheduler) {}

  // Returns in a later step, for one caller per step, in the order of the calls.
  Task<> wait_for_step() {
    const Mutex::Guard lock = co_await mutex_.lock();
    co_await sleep_for(scheduler_, 1us);
  }

 private:
  Scheduler& scheduler_;
  Mutex mutex_;
};

}  // namespace fedpool

#pragma once

#include <algorithm>

#include "runtime/mutex.h"

namespace fedpool::pool {

// Spreads a manager's calls to its members over time, so that a change for hundreds of them does not hold the event
// loop. A session that waits sends all that has accumulated in one call.
class CallPacer {
 public:
  explicit CallPacer(Scheduler& scheduler) : scheduler_(scheduler), mutex_(scheduler) {}

  Task<> wait_for_turn() {
    const auto lock = co_await mutex_.lock();
    if (scheduler_.get_time() < ready_time_) co_await sleep_until(scheduler_, ready_time_);
  }

  // `item_count` is the number of configs or grants in the call.
  void record_call(size_t item_count) {
    ready_time_ = std::max(ready_time_, scheduler_.get_time() - kBurstTime) + kTimePerCall +
                  kTimePerItem * static_cast<int64_t>(item_count);
  }

 private:
  // About twice the processor time.
  static constexpr Duration kTimePerCall = 40us;
  static constexpr Duration kTimePerItem = 10us;
  static constexpr Duration kBurstTime = 1ms;

  Scheduler& scheduler_;
  Mutex mutex_;
  TimePoint ready_time_;
};

}  // namespace fedpool::pool

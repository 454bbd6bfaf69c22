#pragma once

#include <list>
#include <memory>

#include "base/task.h"
#include "runtime/condition.h"

namespace fedpool {

// A first-in-first-out lock for coroutines: `const auto lock = co_await mutex.lock();`. It must outlive its guards.
class Mutex {
 public:
  struct Releaser {
    void operator()(Mutex* mutex) const {
      mutex->queue_.erase(entry);
      if (!mutex->queue_.empty()) mutex->queue_.front().notify_one();
    }
    std::list<Condition>::iterator entry;
  };
  using Guard = std::unique_ptr<Mutex, Releaser>;

  explicit Mutex(Scheduler& scheduler) : scheduler_(scheduler) {}

  Task<Guard> lock() {
    const auto entry = queue_.emplace(queue_.end(), scheduler_);
    Guard guard(this, Releaser{entry});
    while (entry != queue_.begin()) co_await entry->wait();
    co_return guard;
  }

 private:
  Scheduler& scheduler_;
  std::list<Condition> queue_;  // The owner, then the waiters.
};

}  // namespace fedpool

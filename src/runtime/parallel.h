#pragma once

#include <algorithm>

#include "base/task_scope.h"
#include "runtime/condition.h"

namespace fedpool {

// Awaits `function(index)` for each index in [0, count), at most `max_concurrency` at a time.
template <typename Function>
Task<> run_in_parallel(Scheduler& scheduler, size_t count, size_t max_concurrency, Function function) {
  size_t next_index = 0;
  Condition worker_finished(scheduler);
  TaskScope workers;
  for (size_t worker = 0; worker < std::min(count, max_concurrency); ++worker) {
    workers.spawn([&]() -> Task<> {
      while (next_index < count) co_await function(next_index++);
      worker_finished.notify_all();
    });
  }
  while (!workers.is_empty()) co_await worker_finished.wait();
}

}  // namespace fedpool

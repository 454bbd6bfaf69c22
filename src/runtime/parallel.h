#pragma once

#include <algorithm>

#include "base/status.h"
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

// As run_in_parallel(), for a `function` that returns Task<Status>. Starts no further call after a failure, and returns
// the first failure.
template <typename Function>
Task<Status> run_until_failure(Scheduler& scheduler, size_t count, size_t max_concurrency, Function function) {
  if (count == 1) co_return co_await function(0);
  Status status;
  co_await run_in_parallel(scheduler, count, max_concurrency, [&](size_t index) -> Task<> {
    if (status.ok()) status.Update(co_await function(index));
  });
  co_return status;
}

}  // namespace fedpool

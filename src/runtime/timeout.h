#pragma once

#include <optional>

#include "base/task_scope.h"
#include "runtime/condition.h"

namespace fedpool {

// Returns the result of `task`, or cancels it and returns nullopt after `timeout`.
template <typename Value>
Task<std::optional<Value>> run_with_timeout(Scheduler& scheduler, Duration timeout, Task<Value> task) {
  std::optional<Value> result;
  Condition finished(scheduler);
  TaskScope scope;
  scope.spawn([&]() -> Task<> {
    result.emplace(co_await Task<Value>(std::move(task)));
    finished.notify_all();
  });
  if (!result) co_await finished.wait_for(timeout);
  co_return result;
}

}  // namespace fedpool

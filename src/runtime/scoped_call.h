#pragma once

#include <absl/cleanup/cleanup.h>

#include <memory>
#include <optional>

#include "base/task_scope.h"
#include "runtime/condition.h"

namespace fedpool {

// Runs `task` in `scope` and returns its result, or `cancelled_result` if the scope cancels it. For callers that may
// outlive the object that the task uses. Cancelling the caller does not cancel the task.
template <typename Value>
Task<Value> call_in_scope(Scheduler& scheduler, TaskScope& scope, Task<Value> task, Value cancelled_result) {
  struct Call {
    Value result;
    Condition finished;
    bool is_finished = false;
  };
  const auto run_call = [](std::shared_ptr<Call> call, Task<Value> scoped_task) -> Task<> {
    const absl::Cleanup notify_caller = [&] {
      call->is_finished = true;
      call->finished.notify_all();
    };
    call->result = co_await scoped_task;
  };
  const auto call = std::make_shared<Call>(std::move(cancelled_result), Condition(scheduler));
  scope.spawn(run_call(call, std::move(task)));
  while (!call->is_finished) co_await call->finished.wait();
  co_return std::move(call->result);
}

}  // namespace fedpool

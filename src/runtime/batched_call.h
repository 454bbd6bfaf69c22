#pragma once

#include "runtime/mutex.h"

namespace fedpool {

// Lets concurrent callers share the executions of one operation, of which one runs at a time. Each caller gets the
// result of an execution that started after its call. It must outlive its calls.
template <typename Value>
class BatchedCall {
 public:
  explicit BatchedCall(Scheduler& scheduler) : mutex_(scheduler) {}

  // `execute()` returns a Task<Value>. If its caller is cancelled, the next one starts over.
  template <typename Function>
  Task<std::shared_ptr<const Value>> call(Function execute) {
    std::shared_ptr<std::optional<Value>> result = next_result_.lock();
    if (!result) next_result_ = result = std::make_shared<std::optional<Value>>();
    const Mutex::Guard lock = co_await mutex_.lock();
    if (!*result) {
      if (next_result_.lock() == result) next_result_.reset();
      result->emplace(co_await execute());
    }
    co_return std::shared_ptr<const Value>(result, &**result);
  }

 private:
  Mutex mutex_;
  std::weak_ptr<std::optional<Value>> next_result_;  // Of the callers that wait for an execution to start.
};

}  // namespace fedpool

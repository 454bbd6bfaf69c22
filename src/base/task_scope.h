#pragma once

#include <concepts>

#include "base/intrusive_list.h"
#include "base/task.h"

namespace fedpool {

// Owns concurrently running tasks, and cancels them when it is destroyed. Declare it as the last data member, so that
// the tasks are destroyed before the state that they use. A task must not cancel or destroy its own scope.
class TaskScope {
 public:
  TaskScope() = default;
  TaskScope(const TaskScope&) = delete;
  TaskScope& operator=(const TaskScope&) = delete;
  ~TaskScope() { cancel_all(); }

  // Runs `task` up to its first suspension before returning.
  void spawn(Task<> task) { run_root(*this, std::move(task)); }

  // Spawns `function()` and keeps `function` alive meanwhile. Use this overload for a coroutine lambda with captures.
  template <std::invocable Function>
  void spawn(Function function) {
    spawn(invoke_function(std::move(function)));
  }

  void cancel_all() {
    while (!roots_.empty()) std::coroutine_handle<Root::promise_type>::from_promise(roots_.back()).destroy();
  }

  [[nodiscard]] bool is_empty() const { return roots_.empty(); }

 private:
  struct Root {
    struct promise_type : ListHook, CacheAllocated {
      promise_type(TaskScope& scope, Task<>& /*task*/) { scope.roots_.push_back(*this); }
      Root get_return_object() { return {}; }
      std::suspend_never initial_suspend() noexcept { return {}; }
      std::suspend_never final_suspend() noexcept { return {}; }
      void return_void() {}
      void unhandled_exception() noexcept { std::terminate(); }
    };
  };

  static Root run_root(TaskScope& /*scope*/, Task<> task) { co_await task; }

  template <typename Function>
  static Task<> invoke_function(Function function) {
    co_await function();
  }

  IntrusiveList<Root::promise_type> roots_;
};

}  // namespace fedpool

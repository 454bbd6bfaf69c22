#pragma once

#include <coroutine>
#include <exception>
#include <optional>
#include <utility>

#include "base/memory_cache.h"

namespace fedpool {
namespace internal {

template <typename Value>
struct TaskResult {
  void return_value(Value result) { value.emplace(std::move(result)); }
  Value take_value() { return std::move(*value); }
  std::optional<Value> value;
};

template <>
struct TaskResult<void> {
  void return_void() {}
  void take_value() {}
};

}  // namespace internal

// A coroutine that starts when it is awaited or passed to TaskScope::spawn.
//
// Cancellation is destruction: destroying a suspended task destroys its frame and the tasks that it awaits, and every
// awaiter unregisters itself in its destructor. Keep state that spans a suspension point in RAII objects.
// Reference parameters must outlive the task; a spawned coroutine therefore takes its parameters by value.
template <typename Value = void>
class [[nodiscard]] Task {
 public:
  struct promise_type : internal::TaskResult<Value>, CacheAllocated {
    struct FinalAwaiter : std::suspend_always {
      std::coroutine_handle<> await_suspend(std::coroutine_handle<promise_type> handle) noexcept {
        return handle.promise().continuation;
      }
    };

    promise_type() = default;
    Task get_return_object() { return Task(std::coroutine_handle<promise_type>::from_promise(*this)); }
    std::suspend_always initial_suspend() noexcept { return {}; }
    FinalAwaiter final_suspend() noexcept { return {}; }
    void unhandled_exception() noexcept { std::terminate(); }

    std::coroutine_handle<> continuation;
  };

  Task(Task&& other) noexcept : handle_(std::exchange(other.handle_, {})) {}
  Task& operator=(Task&& other) noexcept {
    std::swap(handle_, other.handle_);
    return *this;
  }
  ~Task() {
    if (handle_) handle_.destroy();
  }

  [[nodiscard]] bool await_ready() const noexcept { return false; }
  std::coroutine_handle<> await_suspend(std::coroutine_handle<> continuation) noexcept {
    handle_.promise().continuation = continuation;
    return handle_;
  }
  Value await_resume() { return handle_.promise().take_value(); }

 private:
  explicit Task(std::coroutine_handle<promise_type> handle) : handle_(handle) {}

  std::coroutine_handle<promise_type> handle_;
};

}  // namespace fedpool

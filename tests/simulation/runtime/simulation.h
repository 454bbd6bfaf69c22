#pragma once

#include <absl/functional/function_ref.h>

#include <deque>
#include <list>

#include "base/check.h"
#include "base/task_scope.h"
#include "runtime/condition.h"
#include "simulation/runtime/network.h"
#include "simulation/runtime/process.h"

namespace fedpool::simulation {

// Runs any number of processes on one thread in simulated time. The seed determines the whole run.
// Time advances only inside advance_time(), wait_until() and run_task(), which must not be nested.
// Declare it before every object that uses it. As a Scheduler it runs test code that no fault affects.
//
// Logging is off unless the environment variable FEDPOOL_LOG is debug, info, warning or error. Each line then has the
// simulated time and the name of its process.
class Simulation final : public Scheduler {
 public:
  explicit Simulation(uint64_t seed = 1);
  Simulation(const Simulation&) = delete;
  Simulation& operator=(const Simulation&) = delete;
  ~Simulation() override;

  // A process may listen on any address that is not in use; by convention, "NAME:PORT".
  SimulatedProcess& add_process(std::string name);

  [[nodiscard]] TimePoint get_time() const override { return now_; }
  SimulatedNetwork& get_network() { return network_; }
  Random& get_random() { return random_; }
  // Returns a duration in [minimum, maximum].
  Duration draw_duration(Duration minimum, Duration maximum);

  void advance_time(Duration duration);
  // Returns false if `predicate` is still false after `timeout`. Evaluates it after every simulated instant with an
  // event, but at most once per `poll_interval`.
  [[nodiscard]] bool wait_until(absl::FunctionRef<bool()> predicate, Duration timeout, Duration poll_interval = 0s);

  // Runs the simulation until `task` finishes, and returns its result. Aborts after `timeout`.
  template <typename Value>
  Value run_task(Task<Value> task, Duration timeout = 1h) {
    internal::TaskResult<Value> result;
    TaskScope scope;
    scope.spawn([&]() -> Task<> {
      if constexpr (std::is_void_v<Value>) {
        co_await task;
      } else {
        result.return_value(co_await task);
      }
    });
    FEDPOOL_CHECK(wait_until([&] { return scope.is_empty(); }, timeout), "task is unfinished after timeout={} s",
                  to_seconds(timeout));
    return result.take_value();
  }

  // Overload for a coroutine lambda.
  template <std::invocable Function>
  auto run_task(Function function, Duration timeout = 1h) {
    return run_task(function(), timeout);
  }

  // Runs `callback` once after `delay`, outside every process.
  void schedule_callback(Duration delay, std::function<void()> callback);
  // Calls `observer` each time a process has run its due callbacks.
  void set_step_observer(std::function<void(SimulatedProcess&)> observer) { step_observer_ = std::move(observer); }

  // Mixes `value` and the time into the trace hash, which is equal for two runs of one seed.
  void record_event(uint64_t value);
  [[nodiscard]] uint64_t get_trace_hash() const { return trace_hash_; }
  [[nodiscard]] uint64_t get_event_count() const { return event_count_; }

 private:
  friend class SimulatedProcess;

  // Runs the events of the next instant. If there is none up to `limit`, advances to `limit` and returns false.
  bool run_next_instant(TimePoint limit);

  TimePoint now_;
  Random random_;
  uint64_t trace_hash_ = 0;
  uint64_t event_count_ = 0;
  bool is_running_events_ = false;
  SimulatedProcess* current_process_ = nullptr;
  std::function<void(SimulatedProcess&)> step_observer_;
  SimulatedNetwork network_;
  std::deque<SimulatedProcess> processes_;
  std::list<std::optional<Timer>> callback_timers_;
};

}  // namespace fedpool::simulation

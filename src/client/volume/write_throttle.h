#pragma once

#include <functional>
#include <limits>

#include "runtime/mutex.h"
#include "runtime/runtime.h"
#include "runtime/scoped_increment.h"

namespace fedpool::client {

// Congestion control for the writes to one shard. The end of an epoch repeats every unfinished write. If writes queue
// for longer than epochs last, none would finish, so repeated interruptions reduce their number and then pause them.
class WriteThrottle {
 public:
  explicit WriteThrottle(Runtime& runtime) : runtime_(runtime) {}

  [[nodiscard]] bool has_capacity() const { return waiting_count_ == 0 && can_start_write(); }
  // Returns true, in FIFO order, once the caller may start a write. Returns false once `has_timed_out()`.
  Task<bool> wait_for_capacity(std::function<bool()> has_timed_out);
  // Hold the result until the attempt ends.
  [[nodiscard]] ScopedIncrement start_write() { return ScopedIncrement(running_count_, &write_finished_); }
  void record_success(Duration latency);
  // Records that the end of `epoch` has interrupted a write after `elapsed_time`, during an overload.
  void record_interruption(uint64_t epoch, Duration elapsed_time);
  // Returns `deadline`, or a later one if the queue of waiting writes has advanced recently.
  [[nodiscard]] TimePoint extend_deadline(TimePoint deadline) const { return std::max(deadline, min_deadline_); }

 private:
  static constexpr double kUnlimited = std::numeric_limits<double>::infinity();

  [[nodiscard]] bool can_start_write() const {
    return static_cast<double>(running_count_ + 1) <= max_running_count_ && runtime_.get_time() >= resume_time_;
  }

  Runtime& runtime_;
  double max_running_count_ = kUnlimited;
  size_t running_count_ = 0;
  size_t waiting_count_ = 0;
  uint64_t interrupted_epoch_ = 0;
  int pause_count_ = 0;
  TimePoint interruption_time_ = TimePoint::min();
  TimePoint resume_time_ = TimePoint::min();
  TimePoint min_deadline_ = TimePoint::min();
  Mutex queue_{runtime_};
  Condition write_finished_{runtime_};
};

}  // namespace fedpool::client

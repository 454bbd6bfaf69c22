#pragma once

#include <functional>

#include "base/task_scope.h"
#include "replication/member_set.h"
#include "runtime/condition.h"

namespace fedpool::replication {

// Concurrent calls, one per member of a shard. Destruction cancels those that are still pending.
class MemberCalls {
 public:
  // Starts `call(member_index)` for each of `members`.
  MemberCalls(Scheduler& scheduler, MemberSet members, std::function<Task<>(size_t)> call)
      : call_(std::move(call)), call_finished_(scheduler) {
    start_calls(members);
  }

  // Starts the call again for those of `members` that are not pending.
  void start_calls(MemberSet members) {
    members &= ~pending_;
    pending_ |= members;
    for (const size_t index : MemberIndices(members)) tasks_.spawn(run_call(index));
  }

  [[nodiscard]] MemberSet get_pending() const { return pending_; }

  // Returns when `is_done()`, when no call is pending, or at `deadline`.
  Task<> wait_until(std::function<bool()> is_done, TimePoint deadline = TimePoint::max()) {
    while (pending_.any() && !is_done()) {
      if (!co_await call_finished_.wait_until(deadline)) break;
    }
  }

 private:
  Task<> run_call(size_t index) {
    co_await call_(index);
    pending_.reset(index);
    call_finished_.notify_all();
  }

  std::function<Task<>(size_t)> call_;
  MemberSet pending_;
  Condition call_finished_;
  TaskScope tasks_;
};

}  // namespace fedpool::replication

#pragma once

#include <coroutine>

#include "client/ownership/ownership.h"

namespace fedpool::client {

// An awaitable state machine that exchanges frames with the members of one epoch. A reply advances it, and may resume
// the awaiting coroutine, within the call that delivers the reply. Await it once.
class QuorumOperation : public EpochWaiter, private TimeoutQueue::Entry {
 public:
  QuorumOperation(const QuorumOperation&) = delete;
  QuorumOperation& operator=(const QuorumOperation&) = delete;
  ~QuorumOperation() override { cancel_timeout(); }

  [[nodiscard]] bool await_ready() { return advance_state(); }
  void await_suspend(std::coroutine_handle<> waiter);

  void post_step() final;
  void run_step() final;

 protected:
  // `ownership` must outlive this object.
  QuorumOperation(Ownership& ownership, const RequestOptions& options);

  // Sends what the present state requires. Returns whether the operation has its result.
  virtual bool advance_state() = 0;
  // Called at HedgeTimer::get_next_time(), before advance_state(). Returns likewise.
  virtual bool handle_timeout() = 0;

  Ownership& ownership_;
  const ShardRoute& route_;
  RequestOptions options_;
  HedgeTimer timer_;

 private:
  void handle_expiry() final { schedule_timeout(); }
  void schedule_timeout();
  void cancel_timeout();
  void handle_step_timer();
  void finish_trace(traffic::RequestTrace& trace);
  void resume_waiter();

  TimeoutQueue& timeouts_;
  std::coroutine_handle<> waiter_;
  bool is_step_posted_ = false;
  Timer step_timer_;
};

}  // namespace fedpool::client

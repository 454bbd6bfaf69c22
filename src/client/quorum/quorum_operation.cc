#include "client/quorum/quorum_operation.h"

#include <utility>

namespace fedpool::client {

QuorumOperation::QuorumOperation(Ownership& ownership, const RequestOptions& options)
    : EpochWaiter(ownership),
      ownership_(ownership),
      route_(ownership.get_route()),
      options_(options),
      timer_(ownership.get_runtime(), ownership.get_hedge_policy(), route_, options_),
      timeouts_(ownership.get_state().locator.get_pool().timeouts),
      step_timer_(ownership.get_runtime(), [this] { handle_step_timer(); }) {
  if (options.trace != nullptr) options.trace->finish_stage(traffic::Stage::kGateway);
}

// Only an operation that outlasts the pool's shortest hedge delay starts its own timer.
void QuorumOperation::await_suspend(std::coroutine_handle<> waiter) {
  waiter_ = waiter;
  timeouts_.add_entry(*this, ownership_.get_hedge_policy().get_min_hedge_delay());
}

void QuorumOperation::post_step() {
  if (!waiter_) return;
  is_step_posted_ = true;
  step_timer_.post();
}

void QuorumOperation::run_step() {
  if (!waiter_) return;
  if (std::exchange(is_step_posted_, false)) step_timer_.cancel();
  if (advance_state()) return resume_waiter();
  if (options_.trace != nullptr) options_.trace->discard_reply();
  if (!static_cast<Entry&>(*this).is_linked()) schedule_timeout();
}

void QuorumOperation::schedule_timeout() {
  if (!is_step_posted_) step_timer_.start_at(timer_.get_next_time());
}

void QuorumOperation::cancel_timeout() {
  if (Entry& entry = *this; entry.is_linked()) timeouts_.remove_entry(entry);
  step_timer_.cancel();
}

void QuorumOperation::handle_step_timer() {
  if (options_.trace != nullptr && !is_step_posted_) options_.trace->record_due_timer(timer_.get_next_time());
  if (!is_step_posted_ && handle_timeout()) return resume_waiter();
  run_step();
}

void QuorumOperation::finish_trace(traffic::RequestTrace& trace) {
  // A faster operation does not explain a late request, and saves the cache misses of the config.
  const bool is_slow = timer_.get_elapsed_time() >= ownership_.get_hedge_policy().get_min_hedge_delay();
  if (is_slow) trace.record_due_timer(timer_.get_next_time());
  const std::optional<size_t> replying_index = trace.finish_operation();
  if (!is_slow) return;
  const auto get_server_id = [&](size_t index) { return ServerId{route_.get_members()[index]->server().server_id()}; };
  if (replying_index) trace.get_path().replying_server = get_server_id(*replying_index);
  for (const size_t index : MemberIndices(timer_.get_late_members())) {
    if (index != replying_index) trace.get_path().late_server = get_server_id(index);
  }
}

// The coroutine may destroy this object.
void QuorumOperation::resume_waiter() {
  cancel_timeout();
  if (options_.trace != nullptr) finish_trace(*options_.trace);
  std::exchange(waiter_, {}).resume();
}

}  // namespace fedpool::client

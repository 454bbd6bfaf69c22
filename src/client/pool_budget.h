#pragma once

#include <memory>

#include "base/task.h"
#include "base/types.pb.h"
#include "client/scoped_increment.h"

namespace fedpool::client {

// A pool's token bucket in a gateway, in device units. Requests beyond it may still use idle devices, but only a
// bounded amount at a time, so that the tokens of the following moments go to the oldest requests.
class PoolBudget {
 public:
  struct AboveBudgetRequest : ListHook {
    TimePoint start_time;
  };

  // Hold it until the request completes.
  struct Ticket {
    bool is_above_budget = false;
    ScopedIncrement above_budget_units;
    std::unique_ptr<AboveBudgetRequest> request;
  };

  explicit PoolBudget(Scheduler& scheduler) : scheduler_(scheduler), above_budget_finished_(scheduler) {}

  void set_target(const proto::PoolTarget& target);
  // Admits requests in FIFO order. A write costs `io_units` for each copy.
  Task<Ticket> admit_request(double io_units, bool is_write);
  // Whether the tenant has been above its promised rate at any time since `time`. The latency target does not apply
  // then.
  [[nodiscard]] bool was_exceeded_since(TimePoint time) const {
    return above_budget_units_ > 0 || exceeded_time_ >= time;
  }

 private:
  struct WaitingRequest : ListHook {
    explicit WaitingRequest(PoolBudget& budget);
    ~WaitingRequest();

    IntrusiveList<WaitingRequest>& queue;
    Condition became_first;
  };

  std::optional<Ticket> try_admit(double cost);

  Scheduler& scheduler_;
  double units_per_second_ = 0;
  double copies_ = 1;
  double spent_units_ = 0;  // Not yet refilled.
  TimePoint refill_time_ = scheduler_.get_time();
  TimePoint exceeded_time_ = TimePoint::min();
  size_t above_budget_units_ = 0;
  IntrusiveList<AboveBudgetRequest> above_budget_requests_;  // Oldest first.
  IntrusiveList<WaitingRequest> waiting_requests_;
  Condition above_budget_finished_;
};

}  // namespace fedpool::client

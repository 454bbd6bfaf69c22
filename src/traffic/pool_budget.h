#pragma once

#include <atomic>
#include <memory>

#include "base/ids.h"
#include "base/shared_registry.h"
#include "base/task.h"
#include "base/types.pb.h"
#include "runtime/scoped_increment.h"

namespace fedpool::traffic {

// The tokens of one pool, which all threads of a gateway share.
struct BudgetBalance {
  std::atomic<TimePoint> refill_time = TimePoint::min();  // When the bucket is full again.
};

using BudgetRegistry = SharedRegistry<PoolId, BudgetBalance>;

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
    double spent_units = 0;  // Of the token bucket.
  };

  explicit PoolBudget(Scheduler& scheduler, std::shared_ptr<BudgetBalance> balance = std::make_shared<BudgetBalance>())
      : scheduler_(scheduler), balance_(std::move(balance)), above_budget_finished_(scheduler) {}

  void set_target(const proto::PoolTarget& target);
  // Of the pool's servers; see shaper/write_cost.h.
  void set_write_surcharge(double write_surcharge);
  // Admits reads in FIFO order, and writes too. While both wait, they get equal units. A write costs `io_units` for
  // each copy, times the write cost of `request_bytes`.
  Task<Ticket> admit_request(double io_units, bool is_write, uint64_t request_bytes = kIoUnitBytes);
  // As admit_request(), but returns nullopt instead of waiting.
  std::optional<Ticket> try_admit_request(double io_units, bool is_write, uint64_t request_bytes);
  // Returns the tokens of a request that was not sent.
  void refund_ticket(Ticket ticket);
  // Whether the tenant has been above its promised rate at any time since `time`. The latency target does not apply
  // then.
  [[nodiscard]] bool was_exceeded_since(TimePoint time) const {
    return above_budget_units_ > 0 || exceeded_time_ >= time;
  }

 private:
  struct WaitingRequest : ListHook {
    WaitingRequest(PoolBudget& budget, IntrusiveList<WaitingRequest>& queue);
    ~WaitingRequest();

    PoolBudget& budget;
    IntrusiveList<WaitingRequest>& queue;
    Condition became_first;
  };

  [[nodiscard]] double compute_cost(double io_units, bool is_write, uint64_t request_bytes) const;
  bool try_spend_tokens(double cost, TimePoint now);
  bool try_enter_window(double cost, TimePoint now);
  std::optional<Ticket> try_admit(double cost);

  Scheduler& scheduler_;
  double units_per_second_ = 0;
  proto::PoolTarget target_;
  double write_surcharge_ = 0;
  std::shared_ptr<BudgetBalance> balance_;
  TimePoint exceeded_time_ = TimePoint::min();
  size_t above_budget_units_ = 0;
  double window_units_ = 64;  // Limits above_budget_units_.
  TimePoint next_reduction_time_ = TimePoint::min();
  IntrusiveList<AboveBudgetRequest> above_budget_requests_;  // Oldest first.
  // Separate, because writes that cannot complete must not delay reads.
  IntrusiveList<WaitingRequest> waiting_reads_;
  IntrusiveList<WaitingRequest> waiting_writes_;
  double write_lead_units_ = 0;  // Admitted to writes beyond reads, while both wait.
  Condition queue_advanced_{scheduler_};
  Condition above_budget_finished_;
};

// One volume's access to the budget of its pool.
class VolumeBudget {
 public:
  using Ticket = PoolBudget::Ticket;

  VolumeBudget(PoolBudget& pool, VolumeId volume_id) : pool_(pool), volume_id_(volume_id) {}

  [[nodiscard]] VolumeId get_volume_id() const { return volume_id_; }
  Task<Ticket> admit_request(double io_units, bool is_write, uint64_t request_bytes) {
    return pool_.admit_request(io_units, is_write, request_bytes);
  }
  std::optional<Ticket> try_admit_request(double io_units, bool is_write, uint64_t request_bytes) {
    return pool_.try_admit_request(io_units, is_write, request_bytes);
  }
  void refund_ticket(Ticket ticket) { pool_.refund_ticket(std::move(ticket)); }
  [[nodiscard]] bool was_exceeded_since(TimePoint time) const { return pool_.was_exceeded_since(time); }

 private:
  PoolBudget& pool_;
  VolumeId volume_id_;
};

}  // namespace fedpool::traffic

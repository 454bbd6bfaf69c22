#pragma once

#include <atomic>
#include <memory>
#include <optional>

#include "base/ids.h"
#include "base/shared_registry.h"
#include "base/task.h"
#include "base/types.pb.h"
#include "pool/rate_shares.pb.h"
#include "runtime/scoped_increment.h"

namespace fedpool::traffic {

// The part of a pool's budget that all threads of a gateway share.
struct BudgetBalance {
  std::atomic<TimePoint> refill_time{};         // When the token bucket is full again.
  std::atomic<size_t> active_volume_count = 0;  // With recent requests. A volume counts once for each thread.
};

using BudgetRegistry = SharedRegistry<PoolId, BudgetBalance>;

// A pool's promised rate, and what its requests cost, in device units.
class PoolBudget {
 public:
  explicit PoolBudget(std::shared_ptr<BudgetBalance> balance) : balance_(std::move(balance)) {}

  void set_target(const proto::PoolTarget& target);
  // Of the pool's servers; see shaper/write_cost.h.
  void set_write_surcharge(double write_surcharge);
  // A write costs `io_units` for each copy, times the write cost of `request_bytes`.
  [[nodiscard]] double compute_cost(double io_units, bool is_write, uint64_t request_bytes) const;
  [[nodiscard]] double get_units_per_second() const { return units_per_second_; }
  [[nodiscard]] BudgetBalance& get_balance() const { return *balance_; }

 private:
  double units_per_second_ = 0;
  proto::PoolTarget target_;
  double write_surcharge_ = 0;
  std::shared_ptr<BudgetBalance> balance_;
};

// Decides which requests of one volume are within the budget of its pool.
//
// The volume has a token bucket of its own, which no other volume can empty. Its rate is the manager's share while the
// pool as a whole is above its budget. Otherwise it is an equal part among this gateway's active volumes, and the
// volume may also use the gateway's bucket, which has the pool's whole rate.
//
// Requests beyond the budget may still use idle devices, but only a bounded amount at a time, so that the tokens of the
// following moments go to the oldest requests.
class VolumeBudget {
 public:
  struct AboveBudgetRequest : ListHook {
    TimePoint start_time;
  };

  // Hold it until the request completes.
  struct Ticket {
    bool is_above_budget = false;
    ScopedIncrement above_budget_units;
    std::unique_ptr<AboveBudgetRequest> request;
    double cost = 0;
    // What the request has added to the refill times of the two buckets.
    Duration volume_time{};
    Duration pool_time{};
    // The volume is above its budget or its peak rate, so other requests get the gateway's link first.
    bool is_paced = true;
  };

  VolumeBudget(Scheduler& scheduler, const PoolBudget& pool, VolumeId volume_id)
      : scheduler_(scheduler), pool_(pool), volume_id_(volume_id) {}
  ~VolumeBudget() { set_active(false); }

  [[nodiscard]] VolumeId get_volume_id() const { return volume_id_; }
  // Admits reads in FIFO order, and writes too. While both wait, they get equal units.
  Task<Ticket> admit_request(double io_units, bool is_write, uint64_t request_bytes = kIoUnitBytes);
  // As admit_request(), but returns nullopt instead of waiting.
  std::optional<Ticket> try_admit_request(double io_units, bool is_write, uint64_t request_bytes);
  // Returns the tokens of a request that was not sent.
  void refund_ticket(Ticket ticket);
  // Whether the volume has been above its part of the promised rate at any time since `time`. The latency target does
  // not apply then.
  [[nodiscard]] bool was_exceeded_since(TimePoint time) const {
    return above_budget_units_ > 0 || exceeded_time_ >= time;
  }
  // For each request that a report counts as within the budget.
  void record_outcome(bool is_late);

  // Moves the counts since the previous call to `demand`.
  void take_demand(proto::VolumeDemand& demand);
  // As VolumeShare.budget_units_per_second.
  void set_share(double units_per_second);

 private:
  struct WaitingRequest : ListHook {
    WaitingRequest(VolumeBudget& budget, IntrusiveList<WaitingRequest>& queue);
    ~WaitingRequest();

    VolumeBudget& budget;
    IntrusiveList<WaitingRequest>& queue;
    Condition became_first;
  };

  void set_active(bool is_active);
  [[nodiscard]] double get_volume_rate() const;
  [[nodiscard]] TimePoint get_volume_refill_time() const;
  // Returns when the fuller of the buckets that the volume may use is full.
  [[nodiscard]] TimePoint get_refill_time() const;
  Ticket spend_tokens(double cost, TimePoint now);
  bool try_spend_peak_tokens(double cost, TimePoint now);
  bool try_enter_window(double cost, TimePoint now);
  std::optional<Ticket> try_admit(double cost);

  Scheduler& scheduler_;
  const PoolBudget& pool_;
  VolumeId volume_id_;
  double share_ = 0;
  bool is_active_ = false;
  TimePoint refill_time_{};
  TimePoint peak_refill_time_{};  // Likewise, of a small bucket with the peak rate.
  TimePoint exceeded_time_ = TimePoint::min();
  // Since the previous report.
  double admitted_units_ = 0;
  bool was_bucket_empty_ = false;
  uint32_t within_budget_count_ = 0;
  uint32_t late_count_ = 0;
  size_t above_budget_units_ = 0;
  double window_units_ = 64;  // Limits above_budget_units_.
  TimePoint next_reduction_time_ = TimePoint::min();
  IntrusiveList<AboveBudgetRequest> above_budget_requests_;  // Oldest first.
  // Separate, because writes that cannot complete must not delay reads.
  IntrusiveList<WaitingRequest> waiting_reads_;
  IntrusiveList<WaitingRequest> waiting_writes_;
  double write_lead_units_ = 0;  // Admitted to writes beyond reads, while both wait.
  Condition queue_advanced_{scheduler_};
  Condition capacity_freed_{scheduler_};
};

}  // namespace fedpool::traffic

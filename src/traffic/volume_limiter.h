#pragma once

#include <functional>
#include <optional>

#include "base/task.h"
#include "base/token_bucket.h"
#include "pool/rate_shares.pb.h"
#include "runtime/condition.h"
#include "runtime/mutex.h"

namespace fedpool::traffic {

// What a request, or a part of one, takes from the limits.
struct LimitCharge {
  uint64_t payload_bytes = 0;
  bool is_later_part = false;  // An earlier part has counted as the request.
};

// Holds one volume's requests on one thread of a gateway to its shares of --max-iops and --max-bandwidth.
class VolumeLimiter {
 public:
  // Calls `request_report` when the manager should learn soon that the demand has changed.
  VolumeLimiter(Scheduler& scheduler, std::function<void()> request_report)
      : scheduler_(scheduler), request_report_(std::move(request_report)) {}

  // Returns the wait that must precede the request, if any. Requests pass in FIFO order, each once all its tokens
  // have accrued, so the end of a volume forgives nothing.
  std::optional<Task<>> throttle_request(LimitCharge charge);
  // The same for the volume's snapshots, in a queue of their own. They get half of each rate and what the volume leaves
  // of the rest, so a volume below half of its limits does not wait for them.
  std::optional<Task<>> throttle_snapshot_read(LimitCharge charge);
  // Moves the usage since the previous call to `demand`.
  void take_demand(proto::VolumeDemand& demand);
  // Per second. 0 is no limit.
  void set_rates(double request_rate, double byte_rate);

 private:
  class Limit {
   public:
    explicit Limit(double min_burst) : min_burst_(min_burst) {}

    // Returns whether the consumer is throttled and the rate has changed much, which suggests that it will again.
    bool set_rate(double rate, TimePoint now);
    // Returns `now` if the bucket is not in debt.
    [[nodiscard]] TimePoint get_ready_time(TimePoint now) const;
    [[nodiscard]] bool has_tokens(double amount, TimePoint now) const {
      return rate_ == 0 || bucket_.get_balance(now) >= amount;
    }
    // Whether a snapshot may take `amount` at once.
    [[nodiscard]] bool has_spare_tokens(double amount, TimePoint now) const;
    // Returns the time until the next installment of a snapshot that lacks `amount`.
    [[nodiscard]] Duration get_installment_delay(double amount) const;
    // Consumes what a snapshot may take of `amount` after it has waited for `delay`, and returns the rest.
    double consume_installment(double amount, Duration delay, TimePoint now);
    [[nodiscard]] bool is_reported_throttled() const { return is_reported_throttled_; }
    [[nodiscard]] bool needs_report(TimePoint now) const {
      return !is_reported_throttled_ && get_ready_time(now) > now;
    }
    // Returns whether this ends an idle period. The share may then predate many other consumers.
    bool consume_tokens(double amount, TimePoint now);
    void cancel_debt(TimePoint now);
    std::optional<proto::RateUsage> take_usage(TimePoint now);

   private:
    double min_burst_;
    double rate_ = 0;
    double burst_ = 0;
    TokenBucket bucket_;
    double unreported_amount_ = 0;
    bool is_reported_throttled_ = false;
    bool is_reported_idle_ = true;
  };

  // Absorbs random arrivals at a low rate.
  static constexpr double kMinBurstCount = 4;

  void charge_request(LimitCharge charge);
  Task<> wait_for_tokens(LimitCharge charge);
  Task<> wait_for_installments(LimitCharge charge);

  Scheduler& scheduler_;
  std::function<void()> request_report_;
  Limit requests_{kMinBurstCount};
  Limit bytes_{kMinBurstCount * kIoUnitBytes};
  size_t waiting_count_ = 0;
  Mutex queue_{scheduler_};
  size_t waiting_snapshot_count_ = 0;
  Mutex snapshot_queue_{scheduler_};
  Condition rates_changed_{scheduler_};
};

}  // namespace fedpool::traffic

#pragma once

#include <map>

#include "pool/manager/rate_divider.h"
#include "pool/manager/rate_excess.h"
#include "pool/pool.pb.h"
#include "pool/state/replicated_state.h"

namespace fedpool::pool {

// Tells each gateway session its shares of a pool's budget and limits. Performs no I/O. See journal/rate-division.md.
//
// The budget is a promise, so it is divided only while the pool as a whole exceeds it. A limit is always divided.
class ShareAllocator {
 public:
  // `state` must outlive the allocator.
  explicit ShareAllocator(const ReplicatedState& state) : state_(state) {}

  // Records the demands of `report`, and adds the shares to `response`, which must have its write_surcharge.
  void exchange_shares(TimePoint now, const proto::ReportTrafficRequest& report,
                       proto::ReportTrafficRequest::Response& response);
  // Whether no other session uses the pool, so that the one of `report` has known the whole use of the budget.
  [[nodiscard]] bool is_only_session(TimePoint now, const proto::ReportTrafficRequest& report) const;
  // Call RateExcess::kReportLag after the arrival of `report`. Removes the requests of the volumes that were above
  // their part of the budget from its within_budget_count and its late_count.
  void exclude_requests_above_budget(TimePoint now, proto::ReportTrafficRequest& report);

 private:
  // What a pool or a volume has used beyond one of its limits.
  class LimitDebt {
   public:
    // Returns the rate at which the use averages out to `limit`, or kUnlimited if that is 0.
    double record_usage(TimePoint now, const RateDivider::Usage& usage, uint64_t limit);

   private:
    static constexpr Duration kMaxExcess = 4s;

    uint64_t limit_ = 0;
    TimePoint start_time_ = TimePoint::min();  // Earlier reports may cover the time of another limit.
    RateExcess excess_{kMaxExcess};
  };

  // --max-iops or --max-bandwidth.
  class Limit {
   public:
    // The limits are 0 if there is none.
    void record_usage(TimePoint now, RateDivider::Consumer consumer, const RateDivider::Usage& usage,
                      uint64_t pool_limit, uint64_t volume_limit);
    proto::LimitShare compute_share(TimePoint now, RateDivider::Consumer consumer, bool is_throttled,
                                    uint64_t pool_limit, uint64_t volume_limit);

   private:
    RateDivider divider_;
    double pool_rate_ = RateDivider::kUnlimited;
    LimitDebt pool_debt_;
    std::map<VolumeId, LimitDebt> volume_debts_;  // Of the volumes that have had a limit under this manager.
  };

  // As the burst of a gateway's budget.
  static constexpr Duration kBudgetBurstTime = 1s;

  const ReplicatedState& state_;
  double budget_rate_ = 1;  // In device units.
  RateDivider budget_;
  RateExcess budget_excess_{kBudgetBurstTime + 100ms};
  Limit request_limit_;
  Limit byte_limit_;
  uint64_t latest_session_id_ = 0;
  TimePoint latest_report_time_ = TimePoint::min();
  TimePoint other_report_time_ = TimePoint::min();  // The latest of a session other than latest_session_id_.
};

}  // namespace fedpool::pool

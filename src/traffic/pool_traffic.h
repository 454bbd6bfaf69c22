#pragma once

#include <optional>

#include "traffic/pool_budget.h"
#include "traffic/request_tracker.h"

namespace fedpool::traffic {

// Admits and measures the requests of one pool on one thread of a gateway, and exchanges reports with its manager.
class PoolTraffic {
 public:
  PoolTraffic(Runtime& runtime, const rpc::RoundTripEstimator& round_trip, const BudgetRegistry& budgets,
              GatewayStages stages, PoolId pool_id, TrafficReporter::Sender send_report);

  // `layout` must be the newest that is known.
  void apply_layout(const proto::PoolLayout& layout);
  TrafficReporter& get_reporter() { return tracker_.get_reporter(); }

 private:
  friend class VolumeTraffic;

  Task<TrafficReporter::Receipt> exchange_report(proto::ReportTrafficRequest report);

  PoolBudget budget_;
  TrafficReporter::Sender send_report_;
  RequestTracker tracker_;
};

// The part of a PoolTraffic for one open volume. It must outlive its requests.
class VolumeTraffic {
 public:
  VolumeTraffic(PoolTraffic& pool, VolumeId volume_id) : pool_(pool), budget_(pool.budget_, volume_id) {}

  void apply_layout(const proto::VolumeLayout& /*volume*/) {}
  // Returns the wait that must precede a PendingRequest, if any. It counts toward no timeout and no latency.
  std::optional<Task<>> throttle_request(uint64_t /*payload_bytes*/) { return std::nullopt; }
  RequestTracker& get_tracker() { return pool_.tracker_; }
  VolumeBudget& get_budget() { return budget_; }

 private:
  PoolTraffic& pool_;
  VolumeBudget budget_;
};

}  // namespace fedpool::traffic

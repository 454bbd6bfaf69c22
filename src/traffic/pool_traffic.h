#pragma once

#include <map>
#include <memory>
#include <optional>
#include <vector>

#include "traffic/pool_budget.h"
#include "traffic/request_tracker.h"
#include "traffic/volume_limiter.h"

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

  // All VolumeTraffic of one volume share it, as the manager has one share for them.
  struct VolumeState {
    VolumeState(PoolTraffic& pool, VolumeId volume_id);

    VolumeBudget budget;
    VolumeLimiter limiter;
    uint64_t max_iops = 0;  // Both are the volume's own limits, as last known.
    uint64_t max_bandwidth = 0;
    std::optional<TimePoint> share_time;  // When the manager's latest share arrived.
  };

  using VolumeList = std::vector<std::weak_ptr<VolumeState>>;

  std::shared_ptr<VolumeState> acquire_volume(VolumeId volume_id);
  Task<TrafficReporter::Receipt> exchange_report(proto::ReportTrafficRequest report);
  // Returns the volumes for which the response has a share, unless they are unconstrained.
  VolumeList add_demands(proto::ReportTrafficRequest& report);
  void apply_shares(const VolumeList& volumes, const proto::ReportTrafficRequest::Response& response);
  void expire_shares();
  // For a volume without a share. Enforces the limits as if no other gateway used the pool.
  void apply_local_limits(VolumeState& volume) const;
  void request_early_report();

  Runtime& runtime_;
  PoolBudget budget_;
  uint64_t max_iops_ = 0;
  uint64_t max_bandwidth_ = 0;
  std::map<VolumeId, std::weak_ptr<VolumeState>> volumes_;
  size_t active_volume_count_ = 0;  // In the latest report.
  uint64_t applied_sequence_ = 0;   // Of the latest report whose shares are applied.
  TimePoint next_early_report_time_{};
  Timer early_report_timer_;
  TrafficReporter::Sender send_report_;
  RequestTracker tracker_;
};

// The part of a PoolTraffic for one open volume. It must outlive its requests.
class VolumeTraffic {
 public:
  VolumeTraffic(PoolTraffic& pool, VolumeId volume_id) : pool_(pool), state_(pool.acquire_volume(volume_id)) {}

  // Gives the volume's limits until the manager does.
  void apply_layout(const proto::VolumeLayout& volume);
  // Returns the wait that must precede a PendingRequest, if any. It counts toward no timeout and no latency.
  std::optional<Task<>> throttle_request(LimitCharge charge) { return state_->limiter.throttle_request(charge); }
  std::optional<Task<>> throttle_snapshot_read(LimitCharge charge) {
    return state_->limiter.throttle_snapshot_read(charge);
  }
  RequestTracker& get_tracker() { return pool_.tracker_; }
  VolumeBudget& get_budget() { return state_->budget; }

 private:
  PoolTraffic& pool_;
  std::shared_ptr<PoolTraffic::VolumeState> state_;
};

}  // namespace fedpool::traffic

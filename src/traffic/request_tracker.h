#pragma once

#include <string>

#include "base/status.h"
#include "traffic/pool_budget.h"
#include "traffic/stage_totals.h"
#include "traffic/traffic_reporter.h"
#include "traffic/write_source.h"

namespace fedpool::traffic {

class RequestTracker;

// A tenant request. If it exceeds the latency target without a result, it counts as late in each SLO window in which it
// waits, and when it is destroyed. unlink() ends that.
struct PendingRequest : ListHook {
  PendingRequest(RequestTracker& tracker, VolumeBudget& budget, const WriteSource* source, uint64_t payload_bytes);
  ~PendingRequest();

  [[nodiscard]] bool is_write() const { return source != nullptr; }
  // Excludes the time for which the client's host has delayed the request.
  [[nodiscard]] Duration get_latency() const;
  // Whether the latency target applies to it.
  [[nodiscard]] bool is_within_budget() const { return !budget.was_exceeded_since(start_time); }
  // Reports the request to the pool's manager.
  void record_result(const Status& status);

  RequestTracker& tracker;
  VolumeBudget& budget;       // Also names the volume.
  const WriteSource* source;  // Null for a read.
  uint64_t payload_bytes;     // 0 for a zeroing or an allocation query.
  Duration initial_confirmation_wait = is_write() ? source->get_confirmation_wait() : Duration();
  TimePoint start_time;
  double io_units = 0;
  RequestPath path;
};

// Passes the results of a pool's requests, and the requests that have had none for long, to its TrafficReporter.
class RequestTracker {
 public:
  RequestTracker(Runtime& runtime, const rpc::RoundTripEstimator& round_trip, GatewayStages stages,
                 TrafficReporter::Sender send_report);

  void apply_layout(const proto::PoolLayout& layout);
  TrafficReporter& get_reporter() { return reporter_; }

 private:
  friend PendingRequest;

  void record_request(PendingRequest& request, const Status& status);
  void record_if_overdue(const PendingRequest& request);
  void check_pending_requests();
  bool sample_pending_requests(TrafficMeter& meter);

  Runtime& runtime_;
  std::string pool_name_;
  Duration target_p99_{};
  IntrusiveList<PendingRequest> pending_requests_;  // Oldest first.
  Timer pending_request_timer_{runtime_, [this] { check_pending_requests(); }};
  TimePoint next_error_log_time_ = TimePoint::min();
  GatewayStages gateway_stages_;
  StageHistogram stages_;  // Since the last report.
  TrafficReporter reporter_;
};

}  // namespace fedpool::traffic

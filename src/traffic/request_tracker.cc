#include "traffic/request_tracker.h"

#include <algorithm>
#include <functional>
#include <utility>

#include "base/log.h"
#include "pool/state/slo_history.h"

#include "base/exp.h"
namespace fedpool::traffic {
namespace {

constexpr Duration kErrorLogInterval = 5s;
constexpr Duration kPendingCheckInterval = pool::kSloWindow / 2;
// A younger request probably completes, and is counted, in the same window.
constexpr Duration kMinPendingAge = 1s;

}  // namespace

PendingRequest::PendingRequest(RequestTracker& tracker, VolumeBudget& budget, const WriteSource* source,
                               uint64_t payload_bytes)
    : tracker(tracker),
      budget(budget),
      source(source),
      payload_bytes(payload_bytes),
      start_time(tracker.runtime_.get_time()) {
  tracker.pending_requests_.push_back(*this);
  if (!tracker.pending_request_timer_.is_pending()) tracker.pending_request_timer_.start_after(kPendingCheckInterval);
}

PendingRequest::~PendingRequest() {
  if (is_linked()) tracker.record_if_overdue(*this);
}

Duration PendingRequest::get_latency() const {
  const Duration age = tracker.runtime_.get_time() - start_time;
  if (!is_write()) return age;
  return std::max(Duration(), age - (source->get_confirmation_wait() - initial_confirmation_wait));
}

void PendingRequest::record_result(const Status& status) {
  unlink();
  tracker.record_request(*this, status);
}

RequestTracker::RequestTracker(Runtime& runtime, const rpc::RoundTripEstimator& round_trip, GatewayStages stages,
                               TrafficReporter::Sender send_report)
    : runtime_(runtime),
      gateway_stages_(std::move(stages)),
      reporter_(runtime, round_trip, std::move(send_report),
                std::bind_front(&RequestTracker::sample_pending_requests, this)) {}

void RequestTracker::apply_layout(const proto::PoolLayout& layout) {
  pool_name_ = layout.name();
  target_p99_ = std::chrono::microseconds(layout.target().p99_us());
  reporter_.set_target_p99(target_p99_);
}

void RequestTracker::record_request(PendingRequest& request, const Status& status) {
  const TimePoint now = runtime_.get_time();
  const Duration latency = request.get_latency();
  request.path.set_latency(latency);
  if (ex::real_directory && latency > target_p99_) {
    std::string stages;
    for (size_t i = 0; i < kStageNames.size(); ++i) if (request.path.times[i] > 500us) stages += fmt::format(" _{}={:.1f}", kStageNames[i], to_seconds(request.path.times[i]) * 1000);
    ex::emit(fmt::format("LATE {} t={:.0f} p99={} {}{} lat={:.1f}{} {}", pool_name_, ex::now_ms() - to_seconds(latency) * 1000, target_p99_ / 1ms, request.is_write() ? "W" : "R", request.payload_bytes / 1024, to_seconds(latency) * 1000, stages, ex::last_op[&runtime_]));
  }
  stages_.add_request(request.is_write(), latency, request.path.times);
  reporter_.record_request({request.is_write(), request.io_units, latency, request.is_within_budget(),
                            !status.ok() && !absl::IsNotFound(status), request.budget.get_volume_id(),
                            status.ok() ? request.payload_bytes : 0, &request.path});
  if (request.is_within_budget()) request.budget.record_outcome(latency > target_p99_ * request.io_units);
  if (status.ok() || now < next_error_log_time_) return;
  next_error_log_time_ = now + kErrorLogInterval;
  log_warning("a {} in pool {} failed: {}", request.is_write() ? "write" : "read", pool_name_, get_message(status));
}

void RequestTracker::record_if_overdue(const PendingRequest& request) {
  if (request.get_latency() > target_p99_ * request.io_units && request.is_within_budget()) {
    request.budget.record_outcome(/*is_late=*/true);
    reporter_.record_overdue_request();
  }
}

void RequestTracker::check_pending_requests() {
  for (const PendingRequest& request : pending_requests_) {
    if (runtime_.get_time() < request.start_time + kMinPendingAge) break;
    record_if_overdue(request);
    reporter_.resume_reports();
  }
  if (!pending_requests_.empty()) pending_request_timer_.start_after(kPendingCheckInterval);
}

bool RequestTracker::sample_pending_requests(TrafficMeter& meter) {
  gateway_stages_.add_histogram(pool_name_, std::exchange(stages_, {}), runtime_.get_time());
  for (const PendingRequest& request : pending_requests_) {
    if (runtime_.get_time() < request.start_time + kMinPendingAge) break;
    if (request.get_latency() >= kMinPendingAge) meter.record_pending_request(request.io_units, request.get_latency());
  }
  return !pending_requests_.empty();
}

}  // namespace fedpool::traffic

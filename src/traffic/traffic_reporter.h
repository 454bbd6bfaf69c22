#pragma once

#include <deque>
#include <map>
#include <set>

#include "base/ids.h"
#include "base/task_scope.h"
#include "rpc/round_trip_estimator.h"
#include "runtime/condition.h"
#include "runtime/runtime.h"
#include "traffic/traffic_meter.h"
#include "traffic/usage_meter.h"

namespace fedpool::traffic {

// Decides when a gateway reports to a pool's manager, and what: traffic, blocking members, attachments and its own
// stalls.
class TrafficReporter {
 public:
  // The manager's response, or nullopt if the report may not have reached it.
  using Receipt = std::optional<proto::ReportTrafficRequest::Response>;
  // Adds the fields that depend on the layout.
  using Sender = std::function<Task<Receipt>(proto::ReportTrafficRequest)>;
  // Adds the long pending requests to the meter before each report. Returns whether any request is pending.
  using PendingSampler = std::function<bool(TrafficMeter&)>;

  TrafficReporter(Runtime& runtime, const rpc::RoundTripEstimator& round_trip, Sender send_report,
                  PendingSampler sample_pending);

  void set_target_p99(Duration target_p99) { target_p99_ = target_p99; }
  void record_request(const RequestSample& sample);
  void record_overdue_request();
  // Ends an idle period, because a request is pending.
  void resume_reports();
  void record_shard_units(uint32_t shard_index, double io_units) { meter_.record_shard_units(shard_index, io_units); }
  // Ends the present interval now.
  void request_prompt_report();
  void join_request_part(VolumeId volume_id, bool is_write) { usage_.join_request_part(volume_id, is_write); }
  void record_blocking_member(GrantId grant_id);
  void add_connection(VolumeId volume_id);
  void remove_connection(VolumeId volume_id);
  // Both require a connection. See proto::ReportTrafficRequest.interrupted_volume_ids.
  void record_interruption(VolumeId volume_id) { client_events_[volume_id] = {true, sequence_ + 1}; }
  void record_writer(VolumeId volume_id) { client_events_[volume_id] = {false, sequence_ + 1}; }
  // See Volume.
  Task<> wait_for_attachment_report();
  // Sends the volumes' usage now instead of with the next batch.
  void flush_usage();
  // Returns once the pool's state has the usage, or a flush has made no progress for two seconds.
  Task<> wait_for_usage();

 private:
  struct UndeliveredReport {
    proto::ReportTrafficRequest report;
    TimePoint end_time;

    [[nodiscard]] TimePoint get_start_time() const {
      return end_time - std::chrono::microseconds(report.interval_us());
    }
  };

  struct ClientEvent {
    bool is_interruption = false;
    uint64_t sequence = 0;  // Of the first report that has it.
  };

  Task<> run_reports();
  // Returns the time at which the interval should have ended at the latest.
  Task<TimePoint> wait_for_interval_end();
  proto::ReportTrafficRequest take_report(Duration interval, Duration stall);
  Task<> deliver_report(proto::ReportTrafficRequest report);
  void add_undelivered_reports(std::deque<UndeliveredReport> reports);
  [[nodiscard]] bool is_flushing_usage() const { return !usage_.is_flushed() && runtime_.get_time() < flush_end_time_; }

  Runtime& runtime_;
  const rpc::RoundTripEstimator& round_trip_;
  Sender send_report_;
  PendingSampler sample_pending_;
  uint64_t session_id_;
  uint64_t sequence_ = 0;
  uint64_t delivered_sequence_ = 0;
  uint64_t detachment_sequence_ = 0;  // Of the first report after the latest detachment.
  uint64_t attachment_sequence_ = 0;  // Of the first report after the latest attachment.
  uint64_t finished_sequence_ = 0;    // Of the latest report that has an outcome.
  Duration target_p99_{};
  TrafficMeter meter_;
  UsageMeter usage_{session_id_};
  TimePoint flush_end_time_ = TimePoint::min();
  double request_rate_ = 0;  // Within the budget, per second, in the previous report.
  std::set<GrantId> blocking_grant_ids_;
  std::map<VolumeId, uint32_t> connection_counts_;
  std::map<VolumeId, ClientEvent> client_events_;  // Kept while the volume has a connection, and until the delivery.
  bool has_traffic_ = false;                       // The previous report had requests, or one is pending.
  bool is_report_urgent_ = false;
  bool was_delivered_ = true;                  // The latest report that has an outcome.
  std::deque<UndeliveredReport> undelivered_;  // Oldest first.
  std::deque<UndeliveredReport> unrecorded_;   // Only in the memory of the manager of term_.
  uint64_t term_ = 0;
  Condition changed_;
  Condition report_finished_{runtime_};
  TaskScope tasks_;
};

}  // namespace fedpool::traffic

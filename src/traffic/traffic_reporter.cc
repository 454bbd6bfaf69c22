#include "traffic/traffic_reporter.h"

#include <cmath>
#include <ranges>

#include "pool/manager/gateway_table.h"
#include "pool/manager/traffic_monitor.h"
#include "pool/state/late_requests.h"
#include "pool/state/slo_history.h"

namespace fedpool::traffic {
namespace {

constexpr Duration kReportInterval = 1s;
constexpr Duration kMinReportInterval = 100ms;
constexpr Duration kMinStall = 200ms;
constexpr Duration kFlushTimeout = 2s;

bool has_miss(const proto::ReportTrafficRequest& report) { return report.late_count() + report.error_count() > 0; }

// Adds the fields from which a manager derives the SLO history, except for the interval.
void add_report_counts(proto::ReportTrafficRequest& report, const proto::ReportTrafficRequest& added) {
  report.set_read_count(report.read_count() + added.read_count());
  report.set_write_count(report.write_count() + added.write_count());
  report.set_within_budget_count(report.within_budget_count() + added.within_budget_count());
  report.set_late_count(report.late_count() + added.late_count());
  report.set_error_count(report.error_count() + added.error_count());
  report.set_latency_sum_us(report.latency_sum_us() + added.latency_sum_us());
  report.set_has_stalled(report.has_stalled() || added.has_stalled());
  pool::add_counts(*report.mutable_latency_counts(), added.latency_counts(), pool::kLatencyBucketCount);
  if (added.has_late_requests())
    pool::add_late_requests(*report.mutable_late_requests(), added.late_requests(), pool::kMaxReportedSourceCount);
}

}  // namespace

TrafficReporter::TrafficReporter(Runtime& runtime, const rpc::RoundTripEstimator& round_trip, Sender send_report,
                                 PendingSampler sample_pending)
    : runtime_(runtime),
      round_trip_(round_trip),
      send_report_(std::move(send_report)),
      sample_pending_(std::move(sample_pending)),
      session_id_(runtime.get_random()()),
      changed_(runtime) {
  tasks_.spawn(run_reports());
}

void TrafficReporter::record_request(const RequestSample& sample) {
  if (meter_.is_empty()) changed_.notify_all();
  meter_.record_request(sample, target_p99_);
  if (sample.transferred_bytes > 0)
    usage_.record_request(sample.volume_id, sample.is_write, sample.transferred_bytes, sample.latency);
}

void TrafficReporter::record_overdue_request() {
  if (meter_.is_empty()) changed_.notify_all();
  meter_.record_overdue_request();
}

void TrafficReporter::resume_reports() {
  if (!std::exchange(has_traffic_, true)) changed_.notify_all();
}

void TrafficReporter::record_blocking_member(GrantId grant_id) {
  if (blocking_grant_ids_.insert(grant_id).second) changed_.notify_all();
}

void TrafficReporter::add_connection(VolumeId volume_id) {
  if (++connection_counts_[volume_id] > 1) return;
  attachment_sequence_ = sequence_ + 1;
  request_prompt_report();
}

Task<> TrafficReporter::wait_for_attachment_report() {
  const uint64_t sequence = attachment_sequence_;
  while (finished_sequence_ < sequence) co_await report_finished_.wait();
}

void TrafficReporter::remove_connection(VolumeId volume_id) {
  if (--connection_counts_.at(volume_id) > 0) return;
  connection_counts_.erase(volume_id);
  detachment_sequence_ = sequence_ + 1;
  flush_usage();
  request_prompt_report();
}

void TrafficReporter::flush_usage() {
  flush_end_time_ = runtime_.get_time() + kFlushTimeout;
  usage_.start_flush();
  if (!usage_.is_flushed()) request_prompt_report();
}

Task<> TrafficReporter::wait_for_usage() {
  while (is_flushing_usage()) co_await report_finished_.wait_until(flush_end_time_);
}

void TrafficReporter::request_prompt_report() {
  is_report_urgent_ = true;
  changed_.notify_all();
}

Task<> TrafficReporter::run_reports() {
  // An empty report follows the last one with requests, so that the manager can tell idleness from a stall.
  while (true) {
    const TimePoint idle_end_time =
        connection_counts_.empty() && undelivered_.empty() && unrecorded_.empty() && usage_.is_recorded()
            ? TimePoint::max()
            : runtime_.get_time() + pool::kAttachmentReportInterval - kReportInterval;
    while (!has_traffic_ && !is_report_urgent_ && usage_.is_flushed() && meter_.is_empty() &&
           blocking_grant_ids_.empty() &&
           (was_delivered_ || (connection_counts_.empty() && delivered_sequence_ >= detachment_sequence_))) {
      if (!co_await changed_.wait_until(idle_end_time)) break;
    }
    const TimePoint start_time = runtime_.get_time();
    const TimePoint deadline = co_await wait_for_interval_end();
    const bool has_pending_request = sample_pending_(meter_);
    proto::ReportTrafficRequest report = take_report(runtime_.get_time() - start_time, runtime_.get_time() - deadline);
    has_traffic_ = has_pending_request || pool::has_requests(report);
    tasks_.spawn(deliver_report(std::move(report)));
  }
}

Task<TimePoint> TrafficReporter::wait_for_interval_end() {
  const TimePoint blocking_deadline =
      runtime_.get_time() + round_trip_.extend_delay(kMinReportInterval, rpc::kTimeoutRoundTripCount);
  const TimePoint deadline = std::max(blocking_deadline, runtime_.get_time() + kReportInterval);
  while (!is_report_urgent_) {
    if (!co_await changed_.wait_until(blocking_grant_ids_.empty() && !is_flushing_usage() ? deadline
                                                                                          : blocking_deadline))
      break;
  }
  // Each report lists every attached volume, so a burst of attachments must share reports.
  if (is_report_urgent_) co_await sleep_for(runtime_, connection_counts_.size() * 20us);
  is_report_urgent_ = false;
  co_return deadline;
}

proto::ReportTrafficRequest TrafficReporter::take_report(Duration interval, Duration stall) {
  // Requests wait in the clients and the sockets during a stall, where no latency is measured.
  if (stall > std::max(kMinStall, target_p99_))
    meter_.record_delayed_requests(std::llround(request_rate_ * to_seconds(stall - target_p99_)));
  proto::ReportTrafficRequest report = meter_.take_report();
  report.set_session_id(session_id_);
  report.set_sequence(++sequence_);
  report.set_interval_us(interval / 1us);
  for (const GrantId grant_id : std::exchange(blocking_grant_ids_, {}))
    report.add_blocking_grant_ids(to_number(grant_id));
  for (const auto& [volume_id, count] : connection_counts_)
    (*report.mutable_connection_counts())[to_number(volume_id)] = count;
  std::erase_if(client_events_, [&](const auto& entry) {
    return !connection_counts_.contains(entry.first) && delivered_sequence_ >= entry.second.sequence;
  });
  for (const auto& [volume_id, event] : client_events_) {
    (event.is_interruption ? report.mutable_interrupted_volume_ids() : report.mutable_written_volume_ids())
        ->Add(to_number(volume_id));
  }
  if (!report.has_stalled()) {
    request_rate_ =
        static_cast<double>(report.within_budget_count()) / to_seconds(std::max(interval, kMinReportInterval));
  }
  return report;
}

Task<> TrafficReporter::deliver_report(proto::ReportTrafficRequest report) {
  const TimePoint now = runtime_.get_time();
  std::deque<UndeliveredReport> included;
  if (was_delivered_) included.swap(undelivered_);
  proto::ReportTrafficRequest request = report;
  for (const UndeliveredReport& earlier : included)
    (*request.add_undelivered_reports() = earlier.report).set_age_us((now - earlier.end_time) / 1us);
  if (const proto::UsageBatch* batch = was_delivered_ ? usage_.get_batch(now) : nullptr)
    *request.mutable_usage() = *batch;
  const Receipt receipt = co_await send_report_(std::move(request));
  if (receipt && usage_.confirm_batch(receipt->usage_sequence()) && is_flushing_usage())
    flush_end_time_ = runtime_.get_time() + kFlushTimeout;
  was_delivered_ = receipt.has_value();
  finished_sequence_ = std::max(finished_sequence_, report.sequence());
  report_finished_.notify_all();
  report.clear_shard_units();
  report.clear_connection_counts();
  report.clear_interrupted_volume_ids();
  report.clear_written_volume_ids();
  if (pool::has_requests(report)) included.push_back({report, now});
  if (!receipt) {
    add_undelivered_reports(std::move(included));
    co_return changed_.notify_all();
  }
  delivered_sequence_ = std::max(delivered_sequence_, report.sequence());
  if (std::exchange(term_, receipt->term()) < receipt->term()) add_undelivered_reports(std::exchange(unrecorded_, {}));
  for (UndeliveredReport& received : included)
    unrecorded_.emplace_back(std::move(received)).report.set_was_received(true);
  const TimePoint recorded_time = now - std::chrono::microseconds(receipt->unrecorded_us());
  std::erase_if(unrecorded_, [&](const UndeliveredReport& received) { return received.end_time <= recorded_time; });
  // A manager without metadata space records nothing.
  while (unrecorded_.size() > pool::kMaxUndeliveredReportCount) unrecorded_.pop_front();
  if (!undelivered_.empty()) request_prompt_report();
}

void TrafficReporter::add_undelivered_reports(std::deque<UndeliveredReport> reports) {
  for (UndeliveredReport& added : reports) {
    const auto position = std::ranges::upper_bound(undelivered_, added.end_time, {}, &UndeliveredReport::end_time);
    undelivered_.insert(position, std::move(added));
  }
  while (undelivered_.size() > pool::kMaxUndeliveredReportCount) {
    // The counts of a merged report spread over its whole interval.
    const auto get_merge_cost = [&](ptrdiff_t index) {
      const UndeliveredReport& earlier = undelivered_[index - 1];
      const UndeliveredReport& later = undelivered_[index];
      return (later.end_time - earlier.get_start_time()) *
             (has_miss(earlier.report) == has_miss(later.report) ? 1 : 16);
    };
    const auto later = undelivered_.begin() +
                       std::ranges::min(std::views::iota(ptrdiff_t{1}, std::ssize(undelivered_)), {}, get_merge_cost);
    const auto earlier = std::prev(later);
    add_report_counts(later->report, earlier->report);
    later->report.set_interval_us((later->end_time - earlier->get_start_time()) / 1us);
    undelivered_.erase(earlier);
  }
}

}  // namespace fedpool::traffic

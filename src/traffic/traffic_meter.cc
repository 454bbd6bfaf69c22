#include "traffic/traffic_meter.h"

#include <bit>
#include <utility>

#include "pool/state/late_requests.h"
#include "pool/state/slo_history.h"

namespace fedpool::traffic {

void TrafficMeter::record_request(const RequestSample& sample, Duration target_p99) {
  if (sample.is_write) {
    counts_.set_write_count(counts_.write_count() + 1);
    counts_.set_write_units(counts_.write_units() + sample.io_units);
  } else {
    counts_.set_read_count(counts_.read_count() + 1);
    counts_.set_read_units(counts_.read_units() + sample.io_units);
  }
  counts_.set_error_count(counts_.error_count() + sample.is_error);
  counts_.set_latency_sum_us(counts_.latency_sum_us() + sample.latency / 1us);
  if (sample.is_within_budget) {
    counts_.set_max_latency_us(std::max<uint64_t>(counts_.max_latency_us(), sample.latency / 1us));
    counts_.set_within_budget_count(counts_.within_budget_count() + 1);
    // The target is the latency of one I/O unit.
    const bool is_late = sample.latency > target_p99 * sample.io_units;
    counts_.set_late_count(counts_.late_count() + is_late);
    if (is_late && sample.path != nullptr) record_late_request(*sample.path, sample.volume_id);
  }
  const auto exponent = static_cast<int>(std::bit_width<uint64_t>(sample.latency / 1us));
  const int count_index = std::clamp(exponent - pool::kFirstLatencyExponent, 0, pool::kLatencyBucketCount - 1);
  if (count_index >= counts_.latency_counts_size()) counts_.mutable_latency_counts()->Resize(count_index + 1, 0);
  ++(*counts_.mutable_latency_counts())[count_index];
  add_to_histogram(sample.io_units, sample.latency);
}

void TrafficMeter::add_to_histogram(double io_units, Duration latency) {
  unit_latencies_.add_sample(to_seconds(latency) * 1e6 / std::max(1.0, io_units));
}

void TrafficMeter::record_late_request(const RequestPath& path, VolumeId volume_id) {
  const proto::LateCause cause = path.find_late_cause();
  add_late_count(cause, 1);
  ++late_source_counts_[{cause, proto::LateSource::VOLUME, to_number(volume_id)}];
  if (const ServerId server_id = path.get_server(cause); server_id != ServerId{})
    ++late_source_counts_[{cause, proto::LateSource::SERVER, to_number(server_id)}];
}

void TrafficMeter::add_late_count(proto::LateCause cause, uint64_t count) {
  auto& late_counts = *counts_.mutable_late_requests()->mutable_counts();
  late_counts.Resize(std::max(late_counts.size(), cause + 1), 0);
  late_counts[cause] += count;
}

void TrafficMeter::record_delayed_requests(uint64_t count) {
  counts_.set_has_stalled(true);
  counts_.set_within_budget_count(counts_.within_budget_count() + count);
  counts_.set_late_count(counts_.late_count() + count);
  add_late_count(proto::LATE_CAUSE_GATEWAY, count);
}

void TrafficMeter::record_overdue_request() {
  counts_.set_within_budget_count(counts_.within_budget_count() + 1);
  counts_.set_late_count(counts_.late_count() + 1);
}

void TrafficMeter::record_shard_units(uint32_t shard_index, double io_units) {
  if (shard_index >= units_by_shard_.size()) units_by_shard_.resize(shard_index + 1);
  units_by_shard_[shard_index] += io_units;
}

proto::ReportTrafficRequest TrafficMeter::take_report() {
  counts_.set_p99_us(std::exchange(unit_latencies_, {}).get_p99_us());
  proto::LateRequests late;
  for (const auto& [key, count] : std::exchange(late_source_counts_, {})) {
    proto::LateSource& source = *late.add_sources();
    source.set_cause(std::get<proto::LateCause>(key));
    source.set_kind(std::get<proto::LateSource::Kind>(key));
    source.set_id(std::get<uint64_t>(key));
    source.set_count(count);
  }
  if (!late.sources().empty())
    pool::add_late_requests(*counts_.mutable_late_requests(), late, pool::kMaxReportedSourceCount);
  for (uint32_t index = 0; index < units_by_shard_.size(); ++index) {
    if (units_by_shard_[index] > 0) (*counts_.mutable_shard_units())[index] = units_by_shard_[index];
  }
  units_by_shard_.clear();
  return std::exchange(counts_, {});
}

}  // namespace fedpool::traffic

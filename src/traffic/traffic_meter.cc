#include "traffic/traffic_meter.h"

#include <bit>
#include <cmath>
#include <numeric>
#include <utility>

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
    counts_.set_late_count(counts_.late_count() + (sample.latency > target_p99 * sample.io_units));
  }
  const auto exponent = static_cast<int>(std::bit_width<uint64_t>(sample.latency / 1us));
  const int count_index = std::clamp(exponent - pool::kFirstLatencyExponent, 0, pool::kLatencyBucketCount - 1);
  if (count_index >= counts_.latency_counts_size()) counts_.mutable_latency_counts()->Resize(count_index + 1, 0);
  ++(*counts_.mutable_latency_counts())[count_index];
  add_to_histogram(sample.io_units, sample.latency);
}

void TrafficMeter::add_to_histogram(double io_units, Duration latency) {
  const double unit_latency_us = to_seconds(latency) * 1e6 / std::max(1.0, io_units);
  const auto bucket = static_cast<size_t>(std::log2(std::max(1.0, unit_latency_us)) * kBucketsPerOctave);
  ++latency_histogram_[std::min(bucket, latency_histogram_.size() - 1)];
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
  const uint64_t request_count = std::reduce(latency_histogram_.begin(), latency_histogram_.end(), uint64_t{0});
  size_t bucket_count = 0;
  for (uint64_t included_count = 0; included_count * 100 < request_count * 99;) {
    included_count += latency_histogram_[bucket_count++];
  }
  if (request_count > 0) counts_.set_p99_us(std::exp2(static_cast<double>(bucket_count) / kBucketsPerOctave));
  latency_histogram_ = {};
  for (uint32_t index = 0; index < units_by_shard_.size(); ++index) {
    if (units_by_shard_[index] > 0) (*counts_.mutable_shard_units())[index] = units_by_shard_[index];
  }
  units_by_shard_.clear();
  return std::exchange(counts_, {});
}

}  // namespace fedpool::traffic

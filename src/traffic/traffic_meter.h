#pragma once

#include <map>
#include <tuple>
#include <vector>

#include "base/units.h"
#include "pool/pool.pb.h"
#include "traffic/latency_histogram.h"
#include "traffic/request_trace.h"

namespace fedpool::traffic {

struct RequestSample {
  bool is_write = false;
  double io_units = 0;
  Duration latency{};
  bool is_within_budget = false;
  bool is_error = false;
  VolumeId volume_id{};
  uint64_t transferred_bytes = 0;  // 0 for a failed request, and one without data.
  const RequestPath* path = nullptr;
};

// Accumulates a pool's tenant requests for the reports to its manager.
class TrafficMeter {
 public:
  void record_request(const RequestSample& sample, Duration target_p99);
  // For a request within the budget that has exceeded the target and has no result.
  void record_overdue_request();
  // For requests that have waited outside a gateway that did not run.
  void record_delayed_requests(uint64_t count);
  // Counts a request without a result in the next p99, with its latency so far.
  void record_pending_request(double io_units, Duration latency) { add_to_histogram(io_units, latency); }
  void record_shard_units(uint32_t shard_index, double io_units);
  [[nodiscard]] bool is_empty() const {
    return counts_.read_count() + counts_.write_count() + counts_.late_count() == 0;
  }
  // Returns the counts and the p99 of the latency per I/O unit since the previous call.
  proto::ReportTrafficRequest take_report();

 private:
  void record_late_request(const RequestPath& path, VolumeId volume_id);
  void add_late_count(proto::LateCause cause, uint64_t count);
  void add_to_histogram(double io_units, Duration latency);

  proto::ReportTrafficRequest counts_;
  std::vector<float> units_by_shard_;
  std::map<std::tuple<proto::LateCause, proto::LateSource::Kind, uint64_t>, uint64_t> late_source_counts_;
  LatencyHistogram unit_latencies_;
};

}  // namespace fedpool::traffic

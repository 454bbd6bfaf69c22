#pragma once

#include "base/units.h"
#include "pool/slo.pb.h"

namespace fedpool::pool {

inline constexpr Duration kSloWindow = 10s;
inline constexpr int kMaxSloPeriodCount = 96;

// Bucket i holds the latencies below 2^(kFirstLatencyExponent + i) us. The last one has no upper bound.
inline constexpr int kFirstLatencyExponent = 8;
inline constexpr int kLatencyBucketCount = 17;

// Returns the time since the Unix epoch at which the last period ends, or 0.
inline Duration get_end_time(const proto::SloHistory& history) {
  return std::chrono::seconds(history.periods().empty() ? 0 : history.periods().rbegin()->end_s());
}

void add_slo_totals(proto::SloTotals& totals, const proto::SloTotals& added);

// Beyond kMaxSloPeriodCount, merges the adjacent periods that are shortest for their age. No window is dropped.
void append_slo_history(proto::SloHistory& history, const proto::SloHistory& added);

// Keeps the names of servers, gateways and volumes only in the latest periods that fit in `max_bytes`.
void trim_late_sources(proto::SloHistory& history, size_t max_bytes);

// Extends `period` by the later `added`.
void merge_slo_period(proto::SloPeriod& period, const proto::SloPeriod& added);

}  // namespace fedpool::pool

#pragma once

#include <array>
#include <string>
#include <vector>

#include "pool/slo.pb.h"

namespace fedpool::pool {

inline constexpr auto kLateCauseNames =
    std::to_array<const char*>({"device_queue", "store", "link", "gateway", "failover"});
inline constexpr auto kSourceKindNames = std::to_array<const char*>({"server", "gateway", "volume"});
static_assert(kLateCauseNames.size() == proto::LateCause_ARRAYSIZE &&
              kSourceKindNames.size() == proto::LateSource::Kind_ARRAYSIZE);

// Per cause and kind: in a report, and in what the operator sees.
inline constexpr int kMaxReportedSourceCount = 8;
inline constexpr int kMaxShownSourceCount = 3;

inline uint64_t get_late_count(const google::protobuf::RepeatedField<uint64_t>& counts, int cause) {
  return cause < counts.size() ? counts[cause] : 0;
}

// Adds the first `max_count` elements of `added`, and extends `counts` if necessary.
void add_counts(google::protobuf::RepeatedField<uint64_t>& counts,
                const google::protobuf::RepeatedField<uint64_t>& added, int max_count);

// Keeps the `max_source_count` most frequent sources of each cause and kind, most frequent first. Ignores unknown
// causes and kinds.
void add_late_requests(proto::LateRequests& total, const proto::LateRequests& added, int max_source_count);

// Returns the causes that have late requests, most frequent first.
std::vector<proto::LateCause> list_late_causes(const proto::LateRequests& late);

// Returns, for example, "120 by link (server a: 60, b: 40; gateway c; volume d)". A source without a count has them
// all.
std::string describe_late_cause(const proto::LateRequests& late, proto::LateCause cause);

}  // namespace fedpool::pool

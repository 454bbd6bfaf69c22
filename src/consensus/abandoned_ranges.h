#pragma once

// A rebuild continues a group from the log of a minority, and abandons every later entry. Servers that no survivor
// knows may still hold those entries, and may even be a majority of a later config. So each replica stores and sends
// the log positions that rebuilds have skipped. A log that ends at such a position must not influence the group.

#include <algorithm>

#include "consensus/raft_log.h"

namespace fedpool::consensus {

using AbandonedRanges = google::protobuf::RepeatedPtrField<proto::AbandonedRange>;

inline bool is_abandoned(const AbandonedRanges& ranges, LogPosition position) {
  return std::ranges::any_of(ranges, [&](const proto::AbandonedRange& range) {
    return to_position(range.last_retained()) < position && position.term < range.rebuild_term();
  });
}

// Returns whether `ranges` has changed.
inline bool add_abandoned_range(AbandonedRanges& ranges, LogPosition last_retained, uint64_t rebuild_term) {
  const auto known = std::ranges::find(
      ranges, last_retained, [](const proto::AbandonedRange& range) { return to_position(range.last_retained()); });
  if (known != ranges.end() && known->rebuild_term() >= rebuild_term) return false;
  proto::AbandonedRange& range = known != ranges.end() ? *known : *ranges.Add();
  *range.mutable_last_retained() = to_message(last_retained);
  range.set_rebuild_term(rebuild_term);
  return true;
}

}  // namespace fedpool::consensus

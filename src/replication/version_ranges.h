#pragma once

#include <algorithm>
#include <utility>
#include <vector>

#include "store/extent.h"

namespace fedpool::replication {

// Makes `ranges` sorted, disjoint and nonempty.
inline void merge_ranges(std::vector<VersionRange>& ranges) {
  std::ranges::sort(ranges);
  for (const VersionRange range : std::exchange(ranges, {})) {
    if (range.through <= range.after) continue;
    if (!ranges.empty() && range.after <= ranges.back().through) {
      ranges.back().through = std::max(ranges.back().through, range.through);
    } else {
      ranges.push_back(range);
    }
  }
}

// Returns nullptr if none of the merged `ranges` contains `version`.
inline const VersionRange* find_range(const std::vector<VersionRange>& ranges, Version version) {
  const auto range = std::ranges::lower_bound(ranges, version, {}, &VersionRange::through);
  return range != ranges.end() && range->contains(version) ? &*range : nullptr;
}

}  // namespace fedpool::replication

#pragma once

#include <cstdint>

namespace fedpool::consensus {

// Lifts a rebuilt group above the terms that its lost majority may have reached. No replica of the abandoned history
// adopts such a term, so whatever is ordered by term prefers the rebuilt group. See abandoned_ranges.h.
inline constexpr uint64_t kRebuildTermIncrement = uint64_t{1} << 20;

// Whether the group was rebuilt between its terms `term` and `later_term`.
constexpr bool precedes_rebuild(uint64_t term, uint64_t later_term) {
  return later_term >= term + kRebuildTermIncrement / 2;
}

}  // namespace fedpool::consensus

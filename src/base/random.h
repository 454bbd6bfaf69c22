#pragma once

#include <cstdint>
#include <random>

#include "base/units.h"

namespace fedpool {

// A seeded generator, usable with <random> and <algorithm>. Not for secrets.
class Random : public std::mt19937_64 {
 public:
  explicit Random(uint64_t seed) : std::mt19937_64(seed) {}

  // Returns a value in [0, limit). `limit` must be positive.
  uint64_t draw_below(uint64_t limit) { return std::uniform_int_distribution<uint64_t>(0, limit - 1)(*this); }
  // Returns a value in [0, 1).
  double draw_fraction() { return static_cast<double>((*this)() >> 11) * 0x1p-53; }
  bool draw_bool(double probability) { return draw_fraction() < probability; }
  // Returns a duration in [0.5, 1.5) x mean.
  Duration add_jitter(Duration mean) { return from_seconds(to_seconds(mean) * (0.5 + draw_fraction())); }

  // Returns a nonzero identifier.
  template <typename Id>
  Id draw_id() {
    return Id{1 + draw_below(UINT64_MAX)};
  }
};

}  // namespace fedpool

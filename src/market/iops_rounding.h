#pragma once

// Grants state IOPS in multiples of a power of two, which add up without rounding errors.

#include <cmath>

namespace fedpool::market {

inline constexpr double kIopsResolution = 1.0 / 1024;
// Absorbs the rounding errors of sums of other values.
inline constexpr double kIopsTolerance = 1e-6;

inline double round_iops_up(double iops) { return std::ceil(iops / kIopsResolution) * kIopsResolution; }
inline double round_iops_down(double iops) { return std::floor(iops / kIopsResolution) * kIopsResolution; }

}  // namespace fedpool::market

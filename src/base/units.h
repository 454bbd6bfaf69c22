#pragma once

#include <algorithm>
#include <chrono>
#include <cstdint>

namespace fedpool {

using namespace std::chrono_literals;

using Duration = std::chrono::nanoseconds;
// Monotonic, and comparable only within one process.
using TimePoint = std::chrono::time_point<std::chrono::steady_clock, Duration>;
using WallTime = std::chrono::time_point<std::chrono::system_clock, Duration>;

inline constexpr uint64_t kKiB = 1024;
inline constexpr uint64_t kMiB = 1024 * kKiB;
inline constexpr uint64_t kGiB = 1024 * kMiB;
inline constexpr uint64_t kTiB = 1024 * kGiB;

// Granularity of versions, checksums and device alignment.
inline constexpr uint64_t kBlockBytes = 4 * kKiB;
inline constexpr uint64_t kIoUnitBytes = 16 * kKiB;

// Returns the cost of one request in the unit of targets, grants and devices.
constexpr double count_io_units(uint64_t byte_count) {
  return std::max(1.0, static_cast<double>(byte_count) / kIoUnitBytes);
}

constexpr uint64_t divide_rounding_up(uint64_t value, uint64_t divisor) { return (value + divisor - 1) / divisor; }
constexpr uint64_t round_up(uint64_t value, uint64_t multiple) {
  return divide_rounding_up(value, multiple) * multiple;
}

constexpr double to_seconds(Duration duration) { return std::chrono::duration<double>(duration).count(); }
constexpr Duration from_seconds(double seconds) {
  return std::chrono::duration_cast<Duration>(std::chrono::duration<double>(seconds));
}

}  // namespace fedpool

#pragma once

#include "base/units.h"

namespace fedpool {

// Returns `first_delay` doubled once per failure, at most 16 times, and limited to `max_delay`.
constexpr Duration compute_backoff(Duration first_delay, Duration max_delay, uint32_t failure_count) {
  return std::min(first_delay * (1 << std::min(failure_count, 16U)), max_delay);
}

}  // namespace fedpool

#pragma once

#include "base/status.h"
#include "base/types.pb.h"
#include "base/units.h"

namespace fedpool::pool {

inline constexpr uint64_t kMaxCapacityBytes = 1024 * kTiB;

// A failure is kInvalidArgument, and its message names the flag, the value and the limits.
Status validate_target(const proto::PoolTarget& target);

}  // namespace fedpool::pool

#pragma once

#include "base/status.h"
#include "base/types.pb.h"
#include "base/units.h"

namespace fedpool::pool {

inline constexpr uint64_t kMaxCapacityBytes = 1024 * kTiB;

// A failure is kInvalidArgument, and its message names the flag, the value and the limits.
// 0 is no limit.
Status validate_limits(uint64_t max_iops, uint64_t max_bandwidth);
Status validate_target(const proto::PoolTarget& target);

}  // namespace fedpool::pool

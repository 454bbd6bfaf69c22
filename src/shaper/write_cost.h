#pragma once

// The one cost model of grants, budgets and permits. See journal/sold-write-cost.md.
//
// A server's write surcharge is what it charges for a write of kIoUnitBytes beyond its one unit: --write-cost less 1.

#include <algorithm>

#include "base/types.pb.h"
#include "base/units.h"
#include "store/io_cost.h"

namespace fedpool::shaper {

// The surcharge that covers the store at any fill and age.
inline constexpr double kStoreWriteSurcharge = store::bound_write_units(kIoUnitBytes) - 1;
inline constexpr double kLogDeviceWriteSurcharge = store::kLogDeviceWriteCost - 1;
inline constexpr double kMaxWriteCost = 16;

constexpr bool is_valid_surcharge(double write_surcharge) {
  return write_surcharge >= 0 && write_surcharge < kMaxWriteCost;
}

// A server without a surcharge sells more than its store can always deliver.
constexpr bool is_overselling(double write_surcharge) { return write_surcharge == 0; }

// Returns the size that the field request_bytes of a target or a grant stands for.
constexpr uint64_t get_request_bytes(uint64_t request_bytes) {
  return request_bytes == 0 ? kIoUnitBytes : request_bytes;
}
// Returns that field for a size. The default is absent, as in the pools of releases that had no such field.
constexpr uint64_t encode_request_bytes(uint64_t byte_count) { return byte_count == kIoUnitBytes ? 0 : byte_count; }

// Returns the device units per unit written, for writes of at most `request_bytes`. One whole unit costs the most.
constexpr double get_write_cost(double write_surcharge, uint64_t request_bytes) {
  const double units = store::bound_write_units(std::min(get_request_bytes(request_bytes), kIoUnitBytes));
  return 1 + write_surcharge * ((units - 1) / kStoreWriteSurcharge);
}

// Returns the device units per second that `target` costs, on all its copies together.
inline double compute_target_iops(const proto::PoolTarget& target, double write_surcharge) {
  const double write_units = target.copies() * get_write_cost(write_surcharge, target.request_bytes());
  return static_cast<double>(target.iops()) * (100 - target.write_percent() + target.write_percent() * write_units) /
         100;
}

}  // namespace fedpool::shaper

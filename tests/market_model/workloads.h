#pragma once

#include "market_model/fleet.h"

namespace fedpool::market {

proto::PoolTarget make_target(uint64_t capacity_bytes, uint64_t iops, Duration p99, uint32_t copies,
                              uint32_t write_percent);

// Each adds servers in the racks "rack-0", "rack-1", ... and returns the targets to create.

// The fleets and pools of the scenarios of the same names.
std::vector<proto::PoolTarget> build_rack_failure_fleet(Fleet& fleet);
std::vector<proto::PoolTarget> build_busy_repair_fleet(Fleet& fleet);
inline constexpr Generation kRackFailureArrival{1152 * kMiB, 2200, 150us};

// Five generations in 45 racks, and 4,000 heavy-tailed pools that cost `sold_fraction` of the raw capacity and IOPS.
std::vector<proto::PoolTarget> build_large_fleet(Fleet& fleet, size_t server_count, double sold_fraction);
inline constexpr Generation kLargeFleetArrival{900 * kGiB, 15000, 80us};

// Five generations of random shapes, and for each a class of pools that would fill it to `sold_fraction` in both
// dimensions, so the targets are feasible. The classes arrive one after the other, in a random order.
std::vector<proto::PoolTarget> build_mismatched_fleet(Fleet& fleet, size_t server_count, double sold_fraction);

}  // namespace fedpool::market

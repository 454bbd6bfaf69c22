#pragma once

#include <vector>

#include "market/demand.h"
#include "runtime/runtime.h"

namespace fedpool::market {

// Plans moves of other pools' replicas after which `missing_count` more of the new replicas of `request` fit, in a
// fleet whose spare capacity and spare IOPS are on different servers, or on servers that are too slow for the request.
//
// Returns nothing unless it finds enough moves, so a target that cannot fit moves no data. Every move keeps all latency
// targets. Those that need the room that another one frees are blocked, and a later call plans them again.
Task<std::vector<Eviction>> plan_repacking(Runtime& runtime, const PlacementRequest& request, BidList bids,
                                           size_t missing_count);

}  // namespace fedpool::market

#pragma once

#include <vector>

#include "base/random.h"
#include "market/demand.h"

namespace fedpool::market {

struct Plan {
  Placement placement;
  // The highest utilization, with its new grants, of a server that gets a replica.
  double max_utilization = 0;
  size_t missing_count = 0;  // The replicas of the shortfall.
  bool is_standby_missing = false;
};

// Assigns each replica and standby of `request` to the cheapest permitted bidder. Plans evictions for the rest if
// the bids list movable grants. Performs no I/O.
Plan make_plan(const PlacementRequest& request, const BidList& bids, Random& random);

}  // namespace fedpool::market

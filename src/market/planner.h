#pragma once

#include <vector>

#include "base/random.h"
#include "market/demand.h"

namespace fedpool::market {

using BidList = std::vector<proto::BidRequest::Response>;

struct Plan {
  Placement placement;
  // Grants whose departure would let unassigned replicas fit. Empty unless the bids list movable grants.
  std::vector<Assignment> evictions;
  // The highest utilization, with its new grants, of a server that gets a replica.
  double max_utilization = 0;
  bool is_standby_missing = false;
};

// Assigns each replica and standby of `request` to the cheapest permitted bidder. Performs no I/O.
Plan make_plan(const PlacementRequest& request, const BidList& bids, Random& random);

}  // namespace fedpool::market

#pragma once

#include <map>
#include <string>
#include <vector>

#include "market/market.pb.h"

namespace fedpool::admin {

struct RackSample {
  size_t server_count = 0;       // Of those that are up.
  std::vector<proto::Bid> bids;  // Of a random part of them.
};

// Estimates how many pools with `target` fit, as if shards were arbitrarily small.
uint64_t estimate_pool_count(const proto::PoolTarget& target, const std::map<std::string, RackSample>& racks);

}  // namespace fedpool::admin

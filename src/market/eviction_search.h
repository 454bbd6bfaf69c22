#pragma once

#include <vector>

#include "base/random.h"
#include "market/demand.h"

namespace fedpool::market {

struct ListedBid {
  const proto::Bid* bid = nullptr;  // Includes the planned grants.
  const google::protobuf::RepeatedPtrField<proto::MovableGrant>* movable_grants = nullptr;
};

// Chooses grants whose moves make room for one replica of each of `shards`.
//
// In a nearly full fleet some servers have only capacity to spare and the others only IOPS, so a victim may itself need
// room. The search is breadth-first over chains, in which each grant displaces the next and the last fits somewhere.
// Only the last can move now; later auctions find the rest of the chain through PlacementRequest::evictions.
std::vector<Eviction> plan_evictions(const PlacementRequest& request, std::vector<const ShardDemand*> shards,
                                     const std::vector<ListedBid>& bids, Random& random);

}  // namespace fedpool::market

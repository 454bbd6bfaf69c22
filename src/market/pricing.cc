#include "market/pricing.h"

#include <algorithm>
#include <cmath>

namespace fedpool::market {
namespace {

// Surcharges that bound a pool's copysets and the number of pools that a rack failure touches.
constexpr double kNewServerPrice = 0.02;
constexpr double kNewRackPrice = 0.1;
// Reads need one fast replica.
constexpr double kAllReplicasSlowPrice = 50;
// Repairs come in storms, in which many managers see the same bids. So claiming a large part of what a server has
// left costs extra.
constexpr double kContentionPrice = 3;
// A repair ends when the destination with the most data to copy has finished.
constexpr double kCopyTimePrice = 1000;
// An evicted grant must not take the room that another eviction has made.
constexpr double kPendingRepairPrice = 50;
// The rack of a failed server may be failing, and shards with a copy in every rack need what it has left.
constexpr double kSuspectedRackPrice = 1;
// If two servers share most of their shards, one is the only repair source when the other fails. This is the
// price with two copies; more copies have more sources.
constexpr double kSharedPeerPrice = 0.6;
// Per shard that a server of mean speed would have to supply after the failure of one rack.
constexpr double kExposurePrice = 0.05;
// Two slow servers must not be the only sources of a shard.
constexpr double kSlowPairPrice = 0.4;
// A voluntary move must leave the destination this much less utilized than the source, so no move is ever reversed.
constexpr double kRebalanceMargin = 0.25;
constexpr double kMinRebalanceUtilization = 0.6;

}  // namespace

Pricing::Pricing(const PlacementRequest& request, const BidList& bids) : request_(request) {
  const auto bid_count = static_cast<double>(bids.size());
  for (const auto& response : bids) {
    mean_iops_ += response.bid().sellable_iops() / bid_count;
    mean_bytes_ += static_cast<double>(response.bid().sellable_bytes()) / bid_count;
  }
}

double Pricing::compute_server_price(const proto::Bid& bid, const proto::Grant& grant) const {
  return compute_price(bid, grant, mean_iops_ / mean_bytes_);
}

double Pricing::compute_replica_price(const Bidder& bidder, const proto::Grant& grant) const {
  double price = compute_server_price(bidder.bid, grant);
  if (get_priority(request_.purpose) == proto::GRANT_PRIORITY_GROWTH) return price;
  const double claimed = get_utilization(bidder.bid, grant) - bidder.offered_utilization;
  price += kContentionPrice * claimed / std::max(claimed + 1e-9, 1 - bidder.offered_utilization);
  const double copied_bytes = static_cast<double>(bidder.bid.backfill_bytes()) +
                              static_cast<double>(bidder.planned_bytes + get_backfill_bytes(grant));
  price += kCopyTimePrice * bidder.slowness * copied_bytes / mean_bytes_;
  if (request_.purpose == Purpose::kEviction && bidder.bid.is_repair_pending()) price += kPendingRepairPrice;
  if (request_.suspected_racks.contains(bidder.bid.server().rack())) price += kSuspectedRackPrice;
  return price;
}

double Pricing::compute_peer_price(const Bidder& bidder, const ShardDemand& shard, const std::vector<Bidder*>& winners,
                                   bool are_others_slow) const {
  const auto source_count = static_cast<double>(std::max<size_t>(2, shard.replica_count) - 1);
  const double shared_fraction =
      static_cast<double>(bidder.shared_peer_count) / static_cast<double>(bidder.peers.size() + 4);
  // A standby in the winner's rack would have to move to another.
  return compute_source_price(bidder, shard, winners) +
         kSharedPeerPrice * shared_fraction / (source_count * source_count * source_count) +
         (bidder.rack->has_standby ? 2 * kNewRackPrice : 0) +
         (are_others_slow && has_little_slack(bidder.bid, shard.grant) ? kAllReplicasSlowPrice : 0);
}

double Pricing::get_membership_price(const Bidder& bidder, size_t rack_count) const {
  const bool exceeds_rack_limit = !bidder.rack->has_member && rack_count >= request_.rack_limit;
  return (bidder.is_member ? 0 : kNewServerPrice) + (exceeds_rack_limit ? kNewRackPrice : 0);
}

bool Pricing::is_clear_gain(const Bidder& source, const Bidder& destination, const proto::Grant& grant) const {
  const double utilization = get_utilization(source.bid);
  if (utilization < kMinRebalanceUtilization || source.bid.granted_bytes() < grant.capacity_bytes()) return false;
  proto::Bid without_grant = source.bid;
  remove_grant(without_grant, grant);
  // An empty server with another ratio of IOPS to capacity than the grants has a high price, but strands everything.
  const double difference = utilization - get_utilization(destination.bid, grant);
  return difference > kRebalanceMargin * (destination.price < compute_server_price(without_grant, grant) ? 1 : 2);
}

// Returns the price of the time that the bidder and the shard's winners would need as sources of a later repair.
double Pricing::compute_source_price(const Bidder& bidder, const ShardDemand& shard,
                                     const std::vector<Bidder*>& winners) const {
  const auto open_count = static_cast<double>(shard.replica_count - winners.size() - 1);
  double shard_count =
      open_count * static_cast<double>(bidder.peers.size()) / static_cast<double>(request_.rack_limit - 1);
  for (const Bidder* peer : bidder.peers) shard_count += peer->rack->has_replica ? 1 : 0;
  double price = kExposurePrice * (shard_count * bidder.slowness + bidder.rack->exposure);
  for (const Bidder* winner : winners) {
    price += kSlowPairPrice * std::max(0.0, winner->slowness - 1) * std::max(0.0, bidder.slowness - 1);
  }
  return request_.avoided_rack_fraction * request_.avoided_rack_fraction * price;
}

}  // namespace fedpool::market

#pragma once

// What a planner adds to the price of a bid: the costs that follow from the pool and from the rest of the plan.

#include <vector>

#include "market/bid.h"
#include "market/demand.h"

namespace fedpool::market {

// What the pool, and the shard that is being planned, have in one rack.
struct Rack {
  bool has_member = false;
  bool has_replica = false;
  bool has_standby = false;
  double exposure = 0;  // What the winners of the shard would have to supply after a failure of this rack.
};

struct Bidder {
  proto::Bid bid;  // Includes the planned grants.
  Rack* rack = nullptr;
  const proto::BidRequest::Response* response = nullptr;
  bool is_member = false;
  double offered_utilization = 0;
  uint64_t planned_bytes = 0;
  double slowness = 1;  // The time of a copy, relative to that on the mean bidder.
  // Has an entry for each other replica of each shard that is planned here.
  std::vector<Bidder*> peers;
  size_t shared_peer_count = 0;  // The entries that hold a replica of the shard that is being planned.
  // For one more replica of the shard that is being planned.
  Rejection rejection = Rejection::kNone;
  double price = 0;
};

class Pricing {
 public:
  Pricing(const PlacementRequest& request, const BidList& bids);

  [[nodiscard]] double get_slowness(const proto::Bid& bid) const { return mean_iops_ / bid.sellable_iops(); }
  [[nodiscard]] double compute_server_price(const proto::Bid& bid, const proto::Grant& grant) const;
  // Returns Bidder::price, which does not depend on the shard's other replicas.
  [[nodiscard]] double compute_replica_price(const Bidder& bidder, const proto::Grant& grant) const;
  // Returns the surcharges that do. `winners` are the replicas that the plan has assigned.
  [[nodiscard]] double compute_peer_price(const Bidder& bidder, const ShardDemand& shard,
                                          const std::vector<Bidder*>& winners, bool are_others_slow) const;
  // Returns the surcharge for a further server or rack of a pool that is in `rack_count` racks.
  [[nodiscard]] double get_membership_price(const Bidder& bidder, size_t rack_count) const;
  // Whether moving the replica from `source` lowers both the utilization and the price clearly.
  [[nodiscard]] bool is_clear_gain(const Bidder& source, const Bidder& destination, const proto::Grant& grant) const;

 private:
  [[nodiscard]] double compute_source_price(const Bidder& bidder, const ShardDemand& shard,
                                            const std::vector<Bidder*>& winners) const;

  const PlacementRequest& request_;
  // Sellable, per bidder.
  double mean_iops_ = 0;
  double mean_bytes_ = 0;
};

}  // namespace fedpool::market

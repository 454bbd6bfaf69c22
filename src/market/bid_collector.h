#pragma once

#include <set>
#include <vector>

#include "base/task_scope.h"
#include "market/demand.h"
#include "membership/membership.h"
#include "rpc/endpoint.h"
#include "runtime/condition.h"

namespace fedpool::market {

inline constexpr Duration kBidTimeout = 400ms;

// Accumulates the bids of one auction. Asks each server once.
class BidCollector {
 public:
  BidCollector(Scheduler& scheduler, rpc::Endpoint& endpoint, const membership::Membership& membership,
               const PlacementRequest& request);

  void add_candidate(const proto::ServerRef& server);

  void add_sample(membership::Membership& membership, membership::CandidateQuery query,
                  const proto::Grant* required_grant = nullptr);

  [[nodiscard]] bool has_candidates() const { return !candidates_.empty(); }
  [[nodiscard]] bool are_most_bids_missing() const { return 2 * bids_.size() < call_count_; }
  [[nodiscard]] const BidList& get_bids() const { return bids_; }

  // Asks the new candidates, and returns shortly after half of them have answered. Later bids are still added.
  Task<> collect_bids();

  Task<> wait_for_bids(TimePoint deadline);
  [[nodiscard]] bool has_bid_in_maintenance() const { return has_bid_in_maintenance_; }

 private:
  Task<> request_bid(proto::ServerRef server, bool is_expected);

  Scheduler& scheduler_;
  rpc::Endpoint& endpoint_;
  const membership::Membership& membership_;
  bool is_repair_;
  bool has_bid_in_maintenance_ = false;
  proto::BidRequest request_;
  std::set<ServerId> known_servers_;
  std::set<std::string> suspected_racks_;
  std::vector<proto::ServerRef> candidates_;
  BidList bids_;
  size_t call_count_ = 0;
  size_t pending_count_ = 0;
  size_t expected_count_ = 0;  // The pending calls outside the suspected racks.
  Condition call_finished_{scheduler_};
  TaskScope calls_;
};

}  // namespace fedpool::market

#include "market/planner.h"

#include <algorithm>
#include <cmath>
#include <deque>
#include <map>

#include "base/test_hooks.h"
#include "market/bid.h"
#include "market/eviction_search.h"
#include "market/link_share.h"
#include "market/overhead_meter.h"
#include "market/pricing.h"
#include "market/reclaim_plan.h"
#include "market/shortfall.h"

namespace fedpool::market {
namespace {

// Bounds the time of a plan with hundreds of bidders.
constexpr size_t kMaxStandbyBidderCount = 128;
constexpr size_t kRankedBidCount = 3;
// Pools that are created together see the same bids, and would all buy the same cheap resource of a small server.
constexpr double kStaleBidTolerance = 0.03;

bool has_equal_amounts(const proto::Grant& left, const proto::Grant& right) {
  return left.capacity_bytes() == right.capacity_bytes() && left.iops() == right.iops() &&
         left.write_iops() == right.write_iops() && left.p99_us() == right.p99_us() &&
         left.request_bytes() == right.request_bytes();
}

class Planner {
 public:
  Planner(const PlacementRequest& request, const BidList& bids, Random& random, bool waits_for_evictions)
      : request_(request), random_(random), waits_for_evictions_(waits_for_evictions), pricing_(request, bids) {
    std::set<uint64_t> member_ids;
    for (const proto::ServerRef& member : request.members) {
      member_ids.insert(member.server_id());
      racks_[member.rack()].has_member = true;
    }
    for (const auto& response : bids) {
      const proto::Bid& bid = response.bid();
      bidders_.push_back({.bid = bid,
                          .rack = &racks_[bid.server().rack()],
                          .response = &response,
                          .is_member = member_ids.contains(bid.server().server_id()),
                          .offered_utilization = get_utilization(bid),
                          .slowness = pricing_.get_slowness(bid)});
      // A move between slow servers would be repeated forever.
      if (bid.is_slow() && request.purpose != Purpose::kRepair) bidders_.back().bid.set_is_closed(true);
      reclaims_.add_bidder(bid);
    }
    std::shuffle(bidders_.begin(), bidders_.end(), random);
  }

  Plan plan_shards() && {
    std::deque<ShardPlan> shards;
    for (const ShardDemand& shard : request_.shards) shards.push_back({&shard});
    // The cheapest servers fill up first. With one replica per pass they serve all shards, and no shard has only the
    // slow ones.
    for (; !shards.empty(); shards.pop_front()) {
      if (!continue_shard(shards.front())) shards.push_back(std::move(shards.front()));
    }
    std::ranges::sort(plan_.placement.assignments, {}, [](const Assignment& entry) {
      return std::pair(entry.grant.shard_index(), entry.grant.is_standby());
    });
    plan_.placement.shortfall = shortfall_.format_message(count_replicas(request_));
    plan_.missing_count = shortfall_.get_replica_count();
    plan_.placement.reclaims = reclaims_.list_reclaims();
    add_evictions();
    if (request_.purpose == Purpose::kGrowth && request_.escalation < Escalation::kEvict) limit_utilization();
    return std::move(plan_);
  }

 private:
  struct ShardPlan {
    const ShardDemand* demand = nullptr;
    std::vector<Bidder*> winners;
  };

  // Returns whether the shard needs no further pass.
  bool continue_shard(ShardPlan& shard) {
    begin_shard(*shard.demand);
    for (Bidder* winner : shard.winners) add_winner(*winner);
    if (shard_->undersized_replica && resize_replica(*shard_->undersized_replica)) return true;
    while (winners_.size() < shard_->replica_count) {
      if (winners_.size() > shard.winners.size()) {
        shard.winners = winners_;
        return false;
      }
      if (!place_replica() && !handle_shortage(shard_->replica_count - winners_.size())) return true;
    }
    place_standbys();
    return true;
  }

  void begin_shard(const ShardDemand& shard) {
    const bool are_prices_current = shard_ != nullptr && shard_->replica_count > 0 &&
                                    has_equal_amounts(shard_->grant, shard.grant) &&
                                    shard_->avoids_overload == shard.avoids_overload;
    shard_ = &shard;
    for (Bidder& bidder : bidders_) {
      if (shard.replica_count > 0 &&
          (!are_prices_current || bidder.rejection == Rejection::kMetadata || is_metadata_short(bidder)))
        update_price(bidder);
    }
    for (auto& [name, rack] : racks_) rack = {.has_member = rack.has_member};
    for (const proto::ServerRef& server : shard.replicas) racks_[server.rack()].has_replica = true;
    for (const proto::ServerRef& server : shard.standbys) racks_[server.rack()].has_standby = true;
    replicas_ = shard.replicas;
    winners_.clear();
    for (Bidder& bidder : bidders_) bidder.shared_peer_count = 0;
  }

  [[nodiscard]] HeldMetadata find_held_metadata(const Bidder& bidder, const proto::Grant& grant) const {
    const bool is_repair = get_priority(request_.purpose) == proto::GRANT_PRIORITY_REPAIR && !grant.is_standby();
    if (is_repair &&
        std::ranges::count(shard_->standbys, bidder.bid.server().server_id(), &proto::ServerRef::server_id) > 0)
      return HeldMetadata::kAll;
    return bidder.is_member ? HeldMetadata::kCatalog : HeldMetadata::kNothing;
  }

  // The metadata space depends on the shard, also where the amounts are equal.
  [[nodiscard]] bool is_metadata_short(const Bidder& bidder) const {
    return !has_metadata_space(bidder.bid, compute_metadata_bytes(shard_->grant), get_priority(request_.purpose));
  }

  void update_price(Bidder& bidder) const {
    bidder.rejection = check_admission(bidder.bid, shard_->grant, get_priority(request_.purpose),
                                       find_held_metadata(bidder, shard_->grant));
    if (bidder.rejection == Rejection::kNone && shard_->avoids_overload &&
        is_near_overload(bidder.bid, shard_->grant.iops()))
      bidder.rejection = Rejection::kIops;
    if (bidder.rejection == Rejection::kNone) bidder.price = pricing_.compute_replica_price(bidder, shard_->grant);
  }

  [[nodiscard]] bool is_leaving(const Bidder& bidder) const {
    return shard_->leaving_server && shard_->leaving_server->server_id() == bidder.bid.server().server_id();
  }

  [[nodiscard]] bool may_hold_replica(const Bidder& bidder) const {
    return !bidder.rack->has_replica && !is_leaving(bidder);
  }

  // `get_price` returns infinity for a bidder that is not permitted. Returns nullptr if none is.
  template <typename PriceFunction>
  Bidder* find_cheapest(PriceFunction get_price) {
    const size_t rack_count = std::ranges::count_if(racks_, [](const auto& entry) { return entry.second.has_member; });
    ranking_.clear();
    for (Bidder& bidder : bidders_) {
      const double price = get_price(bidder) + pricing_.get_membership_price(bidder, rack_count);
      if (std::isfinite(price)) ranking_.emplace_back(price, &bidder);
    }
    const size_t ranked_count = std::min(ranking_.size(), kRankedBidCount);
    std::ranges::partial_sort(ranking_, ranking_.begin() + ranked_count, {},
                              [](const auto& entry) { return entry.first; });
    ranking_.resize(ranked_count);
    return ranking_.empty() ? nullptr : ranking_.front().second;
  }

  void add_winner(Bidder& bidder) {
    bidder.rack->has_replica = true;
    replicas_.push_back(bidder.bid.server());
    winners_.push_back(&bidder);
    for (Bidder* peer : bidder.peers) {
      ++peer->shared_peer_count;
      peer->rack->exposure += bidder.slowness;
    }
  }

  void record_peers(Bidder& bidder) {
    for (Bidder* winner : winners_) {
      if (winner == &bidder) continue;
      winner->peers.push_back(&bidder);
      bidder.peers.push_back(winner);
    }
  }

  void assign_grant(Bidder& bidder, proto::Grant grant) {
    grant.set_grant_id(to_number(random_.draw_id<GrantId>()));
    if (!grant.is_standby()) bidder.planned_bytes += get_backfill_bytes(grant);
    if (!grant.is_standby() && request_.purpose == Purpose::kGrowth) {
      plan_.placement.late_replica_count += !meets_window_tail(bidder.bid, grant);
      plan_.placement.link_excess_count += !fits_link(bidder.bid, grant);
    }
    add_grant(bidder.bid, grant);
    take_metadata_space(bidder.bid, compute_metadata_bytes(grant, find_held_metadata(bidder, grant)));
    bidder.is_member = bidder.rack->has_member = true;
    update_price(bidder);
    if (grant.is_standby()) {
      bidder.rack->has_standby = true;
    } else {
      add_winner(bidder);
      record_peers(bidder);
      plan_.max_utilization = std::max(plan_.max_utilization, get_utilization(bidder.bid));
    }
    Assignment& assignment = plan_.placement.assignments.emplace_back(bidder.bid.server(), std::move(grant));
    for (const auto& [price, ranked] : ranking_) assignment.bids.push_back({ranked->bid.server().name(), price});
  }

  [[nodiscard]] bool are_other_replicas_slow() const {
    const size_t slow_count = std::ranges::count_if(bidders_, [&](const Bidder& bidder) {
      return bidder.rack->has_replica && has_little_slack(bidder.bid, shard_->grant) &&
             std::ranges::count(replicas_, bidder.bid.server().server_id(), &proto::ServerRef::server_id) > 0;
    });
    return slow_count + 1 == shard_->replicas.size() + shard_->replica_count;
  }

  Bidder* find_bidder(const proto::ServerRef& server) {
    const auto bidder = std::ranges::find(bidders_, server.server_id(),
                                          [](const Bidder& other) { return other.bid.server().server_id(); });
    return bidder == bidders_.end() ? nullptr : &*bidder;
  }

  bool resize_replica(const Assignment& replica) {
    Bidder* holder = find_bidder(replica.server);
    if (holder == nullptr || holder->bid.granted_bytes() < replica.grant.capacity_bytes()) return false;
    remove_grant(holder->bid, replica.grant);
    const bool is_admissible = check_admission(holder->bid, shard_->grant, get_priority(request_.purpose),
                                               HeldMetadata::kAll) == Rejection::kNone;
    add_grant(holder->bid, is_admissible ? shard_->grant : replica.grant);
    update_price(*holder);
    if (is_admissible) plan_.placement.resizable_replicas.push_back(replica);
    return is_admissible;
  }

  bool place_replica() {
    const bool is_voluntary = request_.purpose == Purpose::kRebalance;
    const auto source = std::ranges::find_if(bidders_, [&](const Bidder& bidder) { return is_leaving(bidder); });
    if (is_voluntary && source == bidders_.end()) return false;
    const bool are_others_slow = are_other_replicas_slow();

    Bidder* winner = find_cheapest([&](const Bidder& bidder) -> double {
      if (bidder.rejection != Rejection::kNone || !may_hold_replica(bidder)) return INFINITY;
      if (is_voluntary && !pricing_.is_clear_gain(*source, bidder, shard_->grant)) return INFINITY;
      return bidder.price + pricing_.compute_peer_price(bidder, *shard_, winners_, are_others_slow);
    });
    if (winner == nullptr) return false;
    assign_grant(*winner, shard_->grant);
    if (is_voluntary) remove_grant(source->bid, shard_->grant);
    return true;
  }

  // Records that `missing_count` replicas of the shard do not fit. Returns whether one was assigned with fewer IOPS.
  bool handle_shortage(size_t missing_count) {
    if (request_.purpose == Purpose::kRebalance) return false;
    if (!shortfall_.has_cause()) record_shortage_cause(missing_count);
    Bidder* reclaimer = plan_reclaim();
    const bool expects_reclaim = reclaimer != nullptr && request_.escalation < Escalation::kEvict;
    bool is_assigned = false;
    if (request_.purpose == Purpose::kRepair && reclaimer != nullptr && reclaimer->rejection == Rejection::kIops) {
      reclaims_.subtract_assigned(reclaimer->bid, assign_reduced_replica(*reclaimer));
      is_assigned = true;
    } else if (request_.purpose == Purpose::kRepair && should_reduce_iops()) {
      is_assigned = place_reduced_replica();
    }
    if (!is_assigned && !expects_reclaim) short_shards_.push_back(shard_);
    shortfall_.add_replicas(shard_->grant, is_assigned ? 1 : missing_count);
    return is_assigned;
  }

  // Returns the bidder that will free the resources for one replica without moving data, or nullptr.
  Bidder* plan_reclaim() {
    if (request_.purpose != Purpose::kRepair && request_.purpose != Purpose::kDrain) return nullptr;
    proto::Grant required = shard_->grant;
    Bidder* reclaimer = shard_->undersized_replica ? find_bidder(shard_->undersized_replica->server) : nullptr;
    if (reclaimer != nullptr) {
      const proto::Grant& held = shard_->undersized_replica->grant;
      required.set_capacity_bytes(required.capacity_bytes() -
                                  std::min(required.capacity_bytes(), held.capacity_bytes()));
      required.set_iops(required.iops() - held.iops());
      required.set_write_iops(required.write_iops() - held.write_iops());
    }
    const auto can_reclaim = [&](const Bidder& bidder) {
      return (bidder.rejection == Rejection::kIops || bidder.rejection == Rejection::kCapacity) &&
             may_hold_replica(bidder) && reclaims_.can_reclaim(bidder.bid, required);
    };
    if (reclaimer == nullptr || !can_reclaim(*reclaimer)) {
      required = shard_->grant;
      reclaimer = find_cheapest([&](const Bidder& bidder) -> double {
        return can_reclaim(bidder) ? pricing_.compute_replica_price(bidder, required) : INFINITY;
      });
    }
    if (reclaimer != nullptr) reclaims_.add_reclaim(reclaimer->bid, required);
    return reclaimer;
  }

  [[nodiscard]] bool should_reduce_iops() const {
    double spare_iops = 0;
    double required_iops = shard_->grant.iops();
    for (const Bidder& bidder : bidders_) {
      spare_iops += bidder.bid.is_closed() ? 0 : get_repair_iops(bidder.bid);
      required_iops = std::max(required_iops, get_charged_iops(bidder.bid, shard_->grant));
    }
    // A shard that is down to one copy does not wait for evictions.
    if (spare_iops < required_iops || shard_->replicas.size() == 1) return request_.escalation >= Escalation::kReclaim;
    return !waits_for_evictions_;
  }

  bool place_reduced_replica() {
    Bidder* winner = find_cheapest([&](const Bidder& bidder) -> double {
      return bidder.rejection == Rejection::kIops && may_hold_replica(bidder) ? -get_repair_iops(bidder.bid) : INFINITY;
    });
    if (winner != nullptr) assign_reduced_replica(*winner);
    return winner != nullptr;
  }

  proto::Grant assign_reduced_replica(Bidder& bidder) {
    FEDPOOL_COVER("market.reduced_iops");
    const proto::Grant grant = reduce_charged_iops(bidder.bid, shard_->grant, get_repair_iops(bidder.bid));
    assign_grant(bidder, grant);
    return grant;
  }

  void limit_utilization() {
    std::map<uint64_t, double> planned_utilizations;
    for (const Bidder& bidder : bidders_)
      planned_utilizations[bidder.bid.server().server_id()] = get_utilization(bidder.bid);
    for (Assignment& assignment : plan_.placement.assignments) {
      if (assignment.grant.is_standby()) continue;
      assignment.grant.set_max_utilization(
          static_cast<float>(planned_utilizations.at(assignment.server.server_id()) + kStaleBidTolerance));
    }
  }

  void add_evictions() {
    const auto lists_grants = [](const Bidder& bidder) { return !bidder.response->movable_grants().empty(); };
    if (short_shards_.empty() || request_.purpose == Purpose::kGrowth || std::ranges::none_of(bidders_, lists_grants))
      return;
    std::vector<ListedBid> bids;
    bids.reserve(bidders_.size());
    for (const Bidder& bidder : bidders_) bids.push_back({&bidder.bid, &bidder.response->movable_grants()});
    plan_.placement.evictions = plan_evictions(request_, std::move(short_shards_), bids, random_);
  }

  // Whether a new replica shares the rack of the only standby, which then covers no other replica.
  [[nodiscard]] bool is_standby_displaced() const {
    return replicas_.size() >= 2 && shard_->replica_count > 0 && shard_->standbys.size() == 1 &&
           racks_.at(shard_->standbys.front().rack()).has_replica;
  }

  void place_standbys() {
    if (is_standby_displaced()) place_standby(nullptr);
    size_t placed_count = 0;
    while (placed_count < shard_->standby_count && place_standby(nullptr)) ++placed_count;
    if (placed_count == shard_->standby_count) return;
    plan_.is_standby_missing = true;
    if (placed_count > 0 || !shard_->allows_standby_per_rack) return;
    for (const proto::ServerRef& replica : replicas_) place_standby(&replica);
  }

  // Places a standby in the rack of `covered_replica`, or in a further rack if that is nullptr.
  bool place_standby(const proto::ServerRef* covered_replica) {
    proto::Grant grant = shard_->grant;
    grant.set_is_standby(true);
    for (const proto::ServerRef& replica : replicas_) {
      if (covered_replica == nullptr || covered_replica == &replica) grant.add_covered_racks(replica.rack());
    }
    Bidder* winner = find_cheapest([&](const Bidder& bidder) -> double {
      const proto::ServerRef& server = bidder.bid.server();
      const bool is_rack_permitted =
          covered_replica == nullptr
              ? !bidder.rack->has_replica
              : server.rack() == covered_replica->rack() && server.server_id() != covered_replica->server_id();
      if (!is_rack_permitted || bidder.rack->has_standby || is_leaving(bidder)) return INFINITY;
      if (random_.draw_below(bidders_.size()) >= kMaxStandbyBidderCount) return INFINITY;
      if (check_admission(bidder.bid, grant, get_priority(request_.purpose), find_held_metadata(bidder, grant)) !=
          Rejection::kNone)
        return INFINITY;
      return pricing_.compute_server_price(bidder.bid, grant);
    });
    if (winner != nullptr) assign_grant(*winner, std::move(grant));
    return winner != nullptr;
  }

  void record_shortage_cause(size_t missing_count) {
    std::map<Rejection, size_t> server_counts;
    bool needs_faster_servers = true;
    Duration admissible_p99 = Duration::max();
    for (const Bidder& bidder : bidders_) {
      if (!may_hold_replica(bidder)) continue;
      ++server_counts[bidder.rejection];
      needs_faster_servers &= get_charged_iops(bidder.bid, shard_->grant) > get_iops_limit(bidder.bid);
      if (bidder.rejection == Rejection::kLatency)
        admissible_p99 = std::min(admissible_p99, find_admissible_p99(bidder.bid, shard_->grant));
    }
    if (server_counts.empty()) return shortfall_.set_rack_shortage(replicas_.size() + missing_count, replicas_.size());
    shortfall_.set_rejections(server_counts, needs_faster_servers, admissible_p99);
  }

  const PlacementRequest& request_;
  Random& random_;
  bool waits_for_evictions_;  // Otherwise a repair accepts fewer IOPS.
  Pricing pricing_;
  std::map<std::string, Rack> racks_;
  std::vector<Bidder> bidders_;
  Plan plan_;
  std::vector<std::pair<double, Bidder*>> ranking_;  // The best prices of the last find_cheapest().

  const ShardDemand* shard_ = nullptr;
  std::vector<proto::ServerRef> replicas_;  // Of shard_: retained and assigned.
  std::vector<Bidder*> winners_;            // The assigned ones.

  std::vector<const ShardDemand*> short_shards_;
  Shortfall shortfall_;
  ReclaimPlan reclaims_{request_.escalation >= Escalation::kReclaim};
};

}  // namespace

Plan make_plan(const PlacementRequest& request, const BidList& bids, Random& random) {
  Plan plan = Planner(request, bids, random, request.escalation < Escalation::kReduce).plan_shards();
  const bool is_stuck = !plan.placement.shortfall.empty() && plan.placement.evictions.empty();
  if (!is_stuck || request.purpose != Purpose::kRepair || request.escalation != Escalation::kEvict) return plan;
  return Planner(request, bids, random, /*waits_for_evictions=*/false).plan_shards();
}

}  // namespace fedpool::market

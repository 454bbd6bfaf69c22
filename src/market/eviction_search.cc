#include "market/eviction_search.h"

#include <algorithm>
#include <deque>
#include <map>
#include <random>
#include <span>

#include "base/test_hooks.h"
#include "market/bid.h"
#include "market/resources.h"

namespace fedpool::market {
namespace {

constexpr size_t kMaxSearchCount = 8;
constexpr size_t kMaxChainLength = 6;
// The part of a server's shiftable IOPS that a repair can count on, in addition to those of its victims.
constexpr double kShiftedIopsFraction = 0.25;
constexpr size_t kMaxVictimsPerServer = 4;
// Spare resources are usable if they suit a grant with this fraction of the mean IOPS per byte.
constexpr double kLowDensityFraction = 0.5;
// In fractions of the size of a victim.
constexpr double kMoveCost = 0.25;
// Comparisons of two grants in one plan. They take a few milliseconds, during which the server does no I/O.
constexpr size_t kMaxComparisonCount = 2'000'000;

struct Server;

struct Victim {
  Resources resources;
  const proto::MovableGrant* listing = nullptr;
  Server* server = nullptr;
  bool is_earlier = false;  // The previous attempt planned its eviction.
};

struct Server {
  const proto::Bid* bid = nullptr;
  Resources spare;  // What a repair can get, both now and after the planned evictions.
  std::vector<Victim> victims;
  std::vector<Victim> unvisited_victims;

  [[nodiscard]] bool may_receive(const Victim& victim) const {
    return std::ranges::count(victim.listing->peer_racks(), bid->server().rack()) == 0;
  }
  void take_resources(const Resources& taken) {
    spare = spare - Resources{std::max(0.0, taken.bytes), std::max(0.0, taken.iops)};
  }
};

// A server on which the replica would fit if `required` were spare there.
struct Target {
  Server* server = nullptr;
  Resources required;
  const proto::Grant* held_grant = nullptr;
};

struct ChainLink {
  Victim victim;
  Resources arriving;                   // What replaces the victim on its server.
  const ChainLink* previous = nullptr;  // nullptr if that is the replica.
  double gain = 0;  // By how much the chain up to here raises the spare resources that are not stranded, in bytes.

  [[nodiscard]] bool has_server(const Server& server) const {
    return victim.server == &server || (previous != nullptr && previous->has_server(server));
  }
  [[nodiscard]] bool is_earlier() const { return victim.is_earlier && (previous == nullptr || previous->is_earlier()); }
};

struct ChainEnd {
  const ChainLink* link = nullptr;
  Server* destination = nullptr;  // nullptr if the victim is already leaving.
  std::pair<bool, double> rank;   // Whether the chain continues an earlier one, and its gain.
};

class EvictionSearch {
 public:
  EvictionSearch(const PlacementRequest& request, const std::vector<ListedBid>& bids, Random& random)
      : request_(request), priority_(get_priority(request.purpose)), random_(random) {
    for (const Eviction& eviction : request.evictions) earlier_states_[to_number(eviction.grant_id)] = eviction.state;
    for (const ListedBid& listed_bid : bids) {
      const proto::Bid& bid = *listed_bid.bid;
      total_ = total_ + Resources{static_cast<double>(bid.sellable_bytes()), bid.sellable_iops()};
      if (bid.is_closed() || bid.is_slow() || bid.free_grant_count() <= 0 ||
          !has_metadata_space(bid, kMetadataBytesPerGrant, proto::GRANT_PRIORITY_REPAIR))
        continue;
      const uint64_t limit_bytes = get_capacity_limit(bid, request.may_borrow_capacity);
      const double spare_bytes = static_cast<double>(limit_bytes) - static_cast<double>(bid.granted_bytes());
      Server& server = servers_.emplace_back(&bid, Resources{spare_bytes, get_repair_iops(bid)});
      for (const proto::MovableGrant& listing : *listed_bid.movable_grants) {
        if (!is_evictable(listing)) continue;
        server.victims.push_back({get_resources(bid, listing.grant()), &listing, &server,
                                  earlier_states_.contains(listing.grant().grant_id())});
      }
    }
  }

  void plan_for_shard(const ShardDemand& shard) {
    if (comparison_count_ >= kMaxComparisonCount) return;
    const std::vector<Target> targets = list_targets(shard);
    if (search_chain(shard, targets)) return;
    for (size_t victim_limit = 2; victim_limit <= kMaxVictimsPerServer; victim_limit *= 2) {
      for (const Target& target : targets) {
        if (evict_several(shard, target, victim_limit)) return;
      }
    }
  }

  std::vector<Eviction> take_evictions() && { return std::move(evictions_); }

 private:
  [[nodiscard]] bool is_evictable(const proto::MovableGrant& listing) const {
    if (!validate_grant(listing.grant()).ok()) return false;
    // A growing pool that displaced its own replicas would only exchange them, and forever.
    if (request_.purpose == Purpose::kResize && listing.grant().pool_id() == request_.shards.front().grant.pool_id())
      return false;
    const auto earlier = earlier_states_.find(listing.grant().grant_id());
    // Another manager may be waiting for the resources of a leaving grant.
    if (earlier == earlier_states_.end()) return !listing.is_leaving();
    // A grant that was asked to leave, and has not started to, probably cannot.
    return listing.is_leaving() || earlier->second == Eviction::State::kBlocked;
  }

  std::vector<Target> list_targets(const ShardDemand& shard) {
    std::vector<Target> targets;
    for (Server& server : servers_) {
      const proto::ServerRef& ref = server.bid->server();
      if (std::ranges::count(shard.replicas, ref.rack(), &proto::ServerRef::rack) > 0) continue;
      if (shard.leaving_server && shard.leaving_server->server_id() == ref.server_id()) continue;
      if (request_.destination && request_.destination->server_id() != ref.server_id()) continue;
      Target& target = targets.emplace_back(&server, get_resources(*server.bid, shard.grant));
      if (priority_ == proto::GRANT_PRIORITY_REPAIR)
        target.required.iops -= std::min(target.required.iops, kShiftedIopsFraction * server.bid->shiftable_iops());
      if (shard.undersized_replica && shard.undersized_replica->server.server_id() == ref.server_id()) {
        target.held_grant = &shard.undersized_replica->grant;
        target.required = target.required - get_resources(*server.bid, *target.held_grant);
        erase_victim(server, target.held_grant->grant_id());
      }
    }
    return targets;
  }

  // Spare resources suffice for a repair, but growth has a lower IOPS limit and must keep the latency targets.
  [[nodiscard]] bool would_admit(const ShardDemand& shard, const Target& target,
                                 std::span<const Victim> victims) const {
    Resources spare = target.server->spare;
    for (const Victim& victim : victims) spare = spare + victim.resources;
    if (!target.required.is_within(spare)) return false;
    if (priority_ == proto::GRANT_PRIORITY_REPAIR) return true;
    proto::Bid bid = *target.server->bid;
    if (target.held_grant != nullptr) remove_grant(bid, *target.held_grant);
    for (const Victim& victim : victims) remove_grant(bid, victim.listing->grant());
    return check_admission(bid, shard.grant, priority_) == Rejection::kNone;
  }

  // The victim's manager runs an auction of its own, and may choose another server.
  Server* find_destination(const ChainLink& link) {
    const Victim& victim = link.victim;
    if (comparison_count_ >= 2 * kMaxComparisonCount) return nullptr;
    const auto server = std::ranges::find_if(servers_, [&](const Server& other) {
      return victim.resources.is_within(other.spare) && other.may_receive(victim) && !link.has_server(other);
    });
    comparison_count_ += server - servers_.begin();
    return server == servers_.end() ? nullptr : &*server;
  }

  // A server's spare capacity is stranded without spare IOPS, and the reverse.
  [[nodiscard]] double get_usable_bytes(const Resources& spare) const {
    return std::min(spare.bytes, spare.iops * total_.bytes / (kLowDensityFraction * total_.iops));
  }

  ChainLink make_link(const Victim& victim, const Resources& arriving, const ChainLink* previous) {
    const Resources& spare = victim.server->spare;
    const double gain = get_usable_bytes(spare + victim.resources - arriving) - get_usable_bytes(spare);
    // Concurrent managers see the same bids, and should choose different victims.
    const double cost = kMoveCost * victim.resources.bytes * std::uniform_real_distribution(0.7, 1.0)(random_);
    return {victim, arriving, previous, (previous == nullptr ? 0 : previous->gain) + gain - cost};
  }

  // Of the shortest chains, plans one that continues an earlier chain, or else strands the fewest resources.
  bool search_chain(const ShardDemand& shard, const std::vector<Target>& targets) {
    for (Server& server : servers_) server.unvisited_victims = server.victims;
    std::deque<std::vector<ChainLink>> levels(1);
    for (const Target& target : targets) {
      std::erase_if(target.server->unvisited_victims, [&](const Victim& victim) {
        if (!would_admit(shard, target, {&victim, 1})) return false;
        levels.back().push_back(make_link(victim, target.required, nullptr));
        return true;
      });
    }
    ChainEnd best;
    while (!levels.back().empty()) {
      std::vector<ChainLink>& links = levels.back();
      std::ranges::sort(links, std::greater(),
                        [&](const ChainLink& link) { return std::pair(link.victim.is_earlier, link.gain); });
      for (const ChainLink& link : links) update_best_end(link, best);
      if (best.link != nullptr || levels.size() >= kMaxChainLength) break;
      std::vector<ChainLink>& next_links = levels.emplace_back();
      // Each level gets a share of the comparisons.
      const size_t comparison_limit = comparison_count_ + kMaxComparisonCount / kMaxChainLength;
      for (const ChainLink& link : links) {
        if (comparison_count_ < comparison_limit) extend_chain(link, next_links);
      }
    }
    if (best.link != nullptr) add_chain(best);
    return best.link != nullptr;
  }

  void extend_chain(const ChainLink& link, std::vector<ChainLink>& next_links) {
    for (Server& server : servers_) {
      comparison_count_ += server.unvisited_victims.size() + 1;
      if (server.unvisited_victims.empty() || !server.may_receive(link.victim) || link.has_server(server)) continue;
      const Resources missing = link.victim.resources - server.spare;
      std::erase_if(server.unvisited_victims, [&](const Victim& victim) {
        if (!missing.is_within(victim.resources)) return false;
        next_links.push_back(make_link(victim, link.victim.resources, &link));
        return true;
      });
    }
  }

  void update_best_end(const ChainLink& link, ChainEnd& best) {
    ChainEnd end{.link = &link, .rank = {link.is_earlier(), link.gain}};
    if (!link.victim.listing->is_leaving()) {
      end.destination = find_destination(link);
      if (end.destination == nullptr) return;
      const Resources& spare = end.destination->spare;
      end.rank.second += get_usable_bytes(spare - link.victim.resources) - get_usable_bytes(spare);
    }
    if (best.link == nullptr || end.rank > best.rank) best = end;
  }

  void add_chain(const ChainEnd& end) {
    if (end.destination != nullptr) end.destination->take_resources(end.link->victim.resources);
    if (end.link->previous != nullptr) FEDPOOL_COVER("market.eviction_chain");
    for (const ChainLink* link = end.link; link != nullptr; link = link->previous) {
      link->victim.server->take_resources(link->arriving - link->victim.resources);
      add_eviction(link->victim, link == end.link);
    }
  }

  // For a replica that is larger than any one victim.
  bool evict_several(const ShardDemand& shard, const Target& target, size_t victim_limit) {
    std::vector<Victim> victims;
    std::vector<std::pair<Server*, Resources>> reservations;
    Resources missing = target.required - target.server->spare;
    std::ranges::partition(target.server->victims, &Victim::is_earlier);
    for (const Victim& victim : target.server->victims) {
      if (victims.size() == victim_limit || would_admit(shard, target, victims)) break;
      // Each victim must free its part of what is still missing.
      if (!missing.is_within(victim.resources * static_cast<double>(victim_limit - victims.size()))) continue;
      if (!victim.listing->is_leaving()) {
        Server* destination = find_destination({victim});
        if (destination == nullptr) continue;
        destination->take_resources(victim.resources);
        reservations.emplace_back(destination, victim.resources);
      }
      missing = missing - victim.resources;
      victims.push_back(victim);
    }
    if (!would_admit(shard, target, victims)) {
      for (const auto& [destination, resources] : reservations) destination->spare = destination->spare + resources;
      return false;
    }
    target.server->take_resources(missing + target.server->spare);
    for (const Victim& victim : victims) add_eviction(victim, true);
    return true;
  }

  void add_eviction(const Victim& victim, bool has_destination) {
    const uint64_t grant_id = victim.listing->grant().grant_id();
    const Eviction::State state = victim.listing->is_leaving() ? Eviction::State::kMoving
                                  : has_destination            ? Eviction::State::kReady
                                                               : Eviction::State::kBlocked;
    evictions_.push_back({victim.server->bid->server(), GrantId{grant_id}, state});
    erase_victim(*victim.server, grant_id);
  }

  static void erase_victim(Server& server, uint64_t grant_id) {
    std::erase_if(server.victims, [&](const Victim& other) { return other.listing->grant().grant_id() == grant_id; });
  }

  const PlacementRequest& request_;
  proto::GrantPriority priority_;
  Random& random_;
  std::map<uint64_t, Eviction::State> earlier_states_;
  std::deque<Server> servers_;
  Resources total_;
  size_t comparison_count_ = 0;
  std::vector<Eviction> evictions_;
};

}  // namespace

std::vector<Eviction> plan_evictions(const PlacementRequest& request, std::vector<const ShardDemand*> shards,
                                     const std::vector<ListedBid>& bids, Random& random) {
  EvictionSearch search(request, bids, random);
  // Shards for which there is no room must not block the others.
  if (request.evictions.empty()) std::ranges::shuffle(shards, random);
  shards.resize(std::min(shards.size(), kMaxSearchCount));
  for (const ShardDemand* shard : shards) {
    search.plan_for_shard(*shard);
  }
  return std::move(search).take_evictions();
}

}  // namespace fedpool::market

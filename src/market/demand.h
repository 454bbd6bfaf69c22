#pragma once

#include <optional>
#include <set>
#include <string>
#include <vector>

#include "base/ids.h"
#include "market/escalation.h"
#include "market/market.pb.h"

namespace fedpool::market {

inline constexpr size_t kMinRackLimit = 6;  // One per voter.

enum class Purpose {
  kGrowth,     // A new pool or a higher target. New shards make room by repacking.
  kResize,     // Replaces a replica whose grant cannot grow where it is. Like kGrowth, but makes room.
  kRepair,     // Restores redundancy. If nothing fits, it risks latency, makes room, and at last accepts fewer IOPS.
  kDrain,      // Empties a draining or slow server. Like kRepair, but never accepts fewer IOPS.
  kEviction,   // Moves out for another pool's repair. May risk latency; makes no room itself.
  kRebalance,  // Assigns a server only if the move from ShardDemand::leaving_server is a clear gain.
};

using BidList = std::vector<proto::BidRequest::Response>;

struct RankedBid {
  std::string server_name;
  double price = 0;
};

struct Assignment {
  proto::ServerRef server;
  proto::Grant grant;
  std::vector<RankedBid> bids;  // For display: the winner, then the next best.
};

// A grant that should leave its server, to make room for another.
struct Eviction {
  enum class State { kBlocked, kReady, kMoving };  // A blocked grant fits nowhere until another eviction is complete.

  proto::ServerRef server;
  GrantId grant_id{};
  State state = State::kReady;
  std::optional<proto::ServerRef> destination;  // Otherwise the grant's manager chooses one.
};

struct Reclaim {
  proto::ServerRef server;
  proto::ReclaimRequest request;
};

// The new members that one shard needs.
struct ShardDemand {
  // Template for the new grants, from make_replica_grant().
  proto::Grant grant;
  size_t replica_count = 0;
  // Standbys in racks that hold no replica. Best effort: a missing standby is no shortfall.
  size_t standby_count = 0;
  // If no further rack has a bidder: place one standby beside each replica that has none in its rack.
  bool allows_standby_per_rack = false;
  // The members that stay. New replicas avoid the racks of `replicas`, and if possible those of `standbys`.
  std::vector<proto::ServerRef> replicas;
  std::vector<proto::ServerRef> standbys;
  // The server of the replica that is being replaced. It gets no new grant of this shard.
  std::optional<proto::ServerRef> leaving_server;
  // The replica that is being replaced only because its server has refused to raise its grant.
  std::optional<Assignment> undersized_replica;
  // The move is for latency alone, so no server qualifies that the replica would bring near an overload.
  bool avoids_overload = false;
};

struct PlacementRequest {
  Purpose purpose = Purpose::kGrowth;
  std::vector<ShardDemand> shards;
  // The pool's responsive servers. They and their racks are preferred.
  std::vector<proto::ServerRef> members;
  // Servers that the manager knows to be silent or removed.
  std::set<ServerId> excluded_servers;
  // The racks of its silent servers. Gossip may still list a whole rack that is silent, so their bids are not awaited.
  std::set<std::string> suspected_racks;
  Escalation escalation = Escalation::kNone;
  // Plans the evictions and reclaims, but does not request them.
  bool is_dry_run = false;
  // If set, the only candidate.
  std::optional<proto::ServerRef> destination;
  // Sets Grant::may_borrow_capacity of the new replicas, and of the replacements of evicted grants. The auction also
  // sets it by `escalation`.
  bool may_borrow_capacity = false;
  // Placement::evictions of the previous attempt.
  std::vector<Eviction> evictions;

  // The auction sets the remaining fields. Racks beyond rack_limit cost extra, so a rack failure touches few pools.
  size_t rack_limit = kMinRackLimit;
  // The fraction of the fleet's racks that a small pool avoids. The higher it is, the more a repair concentrates on few
  // servers.
  double avoided_rack_fraction = 0;
};

struct Placement {
  // Each grant has a new grant_id, and the shard_index of its demand, by which they are sorted. Partial if there is a
  // shortfall.
  std::vector<Assignment> assignments;
  // Empty if every replica is assigned in full. Otherwise names what is short and what would cure it.
  std::string shortfall;
  // The new replicas that only a server that oversells admits: for their tail latency, and for their link.
  size_t late_replica_count = 0;
  size_t link_excess_count = 0;
  // The undersized replicas whose servers have room now. They get no assignment.
  std::vector<Assignment> resizable_replicas;
  // Under way, to end the shortfall.
  std::vector<Reclaim> reclaims;
  std::vector<Eviction> evictions;
};

// Returns the grant, without an identifier, for one replica of a shard that stores `capacity_bytes` and gets
// `traffic_fraction` of the pool's requests.
proto::Grant make_replica_grant(PoolId pool_id, uint32_t shard_index, const proto::PoolTarget& target,
                                uint64_t capacity_bytes, double traffic_fraction);

// Returns the size of the data that a new replica has to copy, or its capacity if the manager gave none.
uint64_t get_backfill_bytes(const proto::Grant& grant);

size_t count_replicas(const PlacementRequest& request);
// Whether the request may move other replicas at its level of escalation.
bool may_move_others(const PlacementRequest& request);

proto::GrantPriority get_priority(Purpose purpose);

}  // namespace fedpool::market

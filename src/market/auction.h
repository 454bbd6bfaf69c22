#pragma once

#include <vector>

#include "market/demand.h"
#include "membership/membership.h"
#include "rpc/endpoint.h"
#include "runtime/runtime.h"

namespace fedpool::market {

// The manager's side of the market. Keeps no state between calls, so the pools of one server may share it.
// Sequence: plan_placement(), commit the assignments as intents, award_grants(), plan again for those rejected.
class Auction {
 public:
  Auction(Runtime& runtime, rpc::Endpoint& endpoint, membership::Membership& membership);

  // Returns into how many equal shards to cut `target`, so that the fleet packs well.
  [[nodiscard]] uint32_t choose_shard_count(const proto::PoolTarget& target) const;

  // Collects bids and chooses servers. Reserves nothing. A shortfall
  // is reported only after the sample was widened. Repeat a short kRepair or kDrain about once a second.
  Task<Placement> plan_placement(PlacementRequest request);

  // Repeats plan_placement() for as long as moves of other replicas can end the shortfall. After `timeout`, and in a
  // dry run, it returns that shortfall with the outstanding evictions.
  Task<Placement> plan_new_pool(PlacementRequest request, Duration timeout);

  // Requests evictions that return the capacity that `server` has lent. Repeat it with the result until they have.
  Task<std::vector<Eviction>> reclaim_capacity(proto::ServerRef server, std::vector<Eviction> evictions);

  // Adds or resizes grants of one pool, with one request per server. Returns for each assignment the incarnation that
  // holds it, or: kResourceExhausted (rejected; a resized grant keeps its old amounts), kNotFound (another identity has
  // the address), kAborted (stale stamp; retry if still the manager), or another code (outcome unknown).
  Task<std::vector<Result<Incarnation>>> award_grants(proto::ManagerStamp stamp, Purpose purpose,
                                                      std::vector<Assignment> assignments);
  // Reads only grant_id and pool_id of each grant. `stamp` must be at or after the log entry that dropped the grants.
  Task<std::vector<Status>> release_grants(proto::ManagerStamp stamp, std::vector<Assignment> assignments);

 private:
  Runtime& runtime_;
  rpc::Endpoint& endpoint_;
  membership::Membership& membership_;
};

}  // namespace fedpool::market

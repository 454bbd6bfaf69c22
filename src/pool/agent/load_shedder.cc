#include "pool/agent/load_shedder.h"

#include <algorithm>

#include "base/backoff.h"
#include "base/log.h"
#include "market/bid_collector.h"
#include "runtime/parallel.h"
#include "shaper/write_cost.h"

namespace fedpool::pool {
namespace {

// Of the device's IOPS. Concurrent moves share the fleet's idle time, and none relieves the device before it ends.
constexpr double kMaxLeavingFraction = 0.07;
// The interval grows while no replica is leaving.
constexpr Duration kFirstRetryInterval = 1s;
constexpr Duration kMaxRetryInterval = 5s;
constexpr size_t kMaxPeerCount = 64;

}  // namespace

void LoadShedder::check_device(double used_fraction) {
  // The grants of any other server include the overhead.
  if (!shaper::is_overselling(context_.ledger.get_totals().write_surcharge())) return;
  overhead_.add_sample({context_.server.runtime.get_time(), context_.shaper.get_device_counters().io_units,
                        context_.shaper.get_delivered_units()},
                       used_fraction);
  if (task_.is_empty() && overhead_.get_excess_iops(context_.ledger.get_totals()) > 0) task_.spawn(shed_load());
}

Task<> LoadShedder::shed_load() {
  Runtime& runtime = context_.server.runtime;
  requested_ids_.clear();
  for (uint32_t failure_count = 0;; ++failure_count) {
    const proto::Bid& totals = context_.ledger.get_totals();
    const double excess_iops = overhead_.get_excess_iops(totals);
    if (excess_iops <= 0) co_return;
    if (warning_throttle_.try_acquire(runtime.get_time())) {
      log_warning("writes overload the nearly full disk; asking managers to move {:.0f} of the granted IOPS",
                  excess_iops);
    }
    Replicas replicas = list_replicas();
    if (replicas.leaving_iops > 0) failure_count = 0;
    const double iops = std::min(excess_iops, kMaxLeavingFraction * totals.device_iops()) - replicas.leaving_iops;
    if (iops > 0) co_await request_moves(std::move(replicas.candidates), iops);
    co_await sleep_for(runtime, compute_backoff(kFirstRetryInterval, kMaxRetryInterval, failure_count));
  }
}

LoadShedder::Replicas LoadShedder::list_replicas() const {
  Replicas replicas;
  for (const proto::Grant& grant : context_.ledger.list_movable_grants()) {
    const std::optional<proto::MovableGrant> listing = context_.ledger.describe_grant(grant);
    if (!listing) continue;
    if (listing->is_leaving()) {
      replicas.leaving_iops += grant.iops();
      continue;
    }
    Candidate& candidate = replicas.candidates.emplace_back(grant);
    const proto::ShardConfig config = context_.layout_store.load_config(PoolId{grant.pool_id()}, grant.shard_index());
    for (const proto::ShardMember& replica : config.replicas()) {
      if (replica.grant_id() != grant.grant_id()) candidate.peer_addresses.push_back(replica.server().address());
    }
  }
  return replicas;
}

Task<> LoadShedder::request_moves(std::vector<Candidate> candidates, double iops) {
  // Only a replica's manager finds out whether it fits elsewhere, so each candidate gets a turn before any gets two.
  const auto is_requested = [&](const Candidate& entry) { return requested_ids_.contains(entry.get_grant_id()); };
  if (std::ranges::all_of(candidates, is_requested)) requested_ids_.clear();
  std::erase_if(candidates, is_requested);
  std::ranges::shuffle(candidates, context_.server.runtime.get_random());
  // This device has no time for the reads of a move, so a move lasts until the overload ends unless a peer has some.
  const std::set<Address> sources = co_await find_idle_peers(candidates);
  std::ranges::sort(candidates, std::greater(), [&](const Candidate& candidate) {
    return std::ranges::count_if(candidate.peer_addresses, [&](const Address& peer) { return sources.contains(peer); });
  });
  proto::MoveGrantRequest request;
  request.set_is_overloaded(true);
  for (const Candidate& candidate : candidates) {
    if (iops <= 0) break;
    // The grant may have been released during find_idle_peers().
    if (!context_.ledger.get_grants().contains(candidate.get_grant_id())) continue;
    iops -= candidate.grant.iops();
    requested_ids_.insert(candidate.get_grant_id());
    request_move_(candidate.grant, request);
  }
}

Task<std::set<Address>> LoadShedder::find_idle_peers(const std::vector<Candidate>& candidates) const {
  std::set<Address> peers;
  for (const Candidate& candidate : candidates) {
    if (peers.size() >= kMaxPeerCount) break;
    peers.insert(candidate.peer_addresses.begin(), candidate.peer_addresses.end());
  }
  std::set<Address> idle_peers;
  auto next_peer = peers.begin();
  co_await run_in_parallel(context_.server.runtime, peers.size(), peers.size(), [&](size_t /*index*/) -> Task<> {
    const Address& peer = *next_peer++;
    const auto response = co_await context_.server.endpoint.call(peer, proto::BidRequest(), market::kBidTimeout);
    if (response.ok() && !response->bid().is_slow() && !market::is_near_overload(response->bid()))
      idle_peers.insert(peer);
  });
  co_return idle_peers;
}

}  // namespace fedpool::pool

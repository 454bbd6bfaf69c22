#include "pool/agent/rebalancer.h"

#include <algorithm>

#include "base/backoff.h"
#include "market/bid.h"
#include "membership/fleet_client.h"

namespace fedpool::pool {
namespace {

constexpr Duration kFirstJoinPollInterval = 1ms;
constexpr Duration kMaxJoinPollInterval = 100ms;
constexpr Duration kArrivalDelay = 10s;
// While servers are down, their repairs get this server's capacity and the fleet's device time first.
// The delay starts when the last repair to this server ends.
constexpr Duration kRepairDelay = 1min;
constexpr Duration kFirstProbationTime = 5min;
constexpr uint32_t kMaxProbationDoublingCount = 8;
// The managers of all pools report one outage within this time.
constexpr Duration kOutageReportTime = 1min;

// The other repairs of the same failure get the remaining room first.
constexpr Duration kReclaimDelay = 30s;
constexpr Duration kMaxReclaimInterval = 1min;

constexpr Duration kRoundInterval = 1s;
constexpr Duration kOfferTimeout = 500ms;
constexpr int kMaxIdleRoundCount = 10;
constexpr size_t kSampleSize = 32;
constexpr size_t kMaxConcurrentMoveCount = 4;
// Only a filter for the offers: the auction decides whether a move is a clear gain.
constexpr double kMinUtilizationDifference = 0.25;

double get_utilization(const proto::ServerRecord& record) {
  const proto::ServerOffer& offer = record.offer();
  const auto divide = [](uint64_t part, uint64_t whole) {
    return static_cast<double>(part) / static_cast<double>(std::max<uint64_t>(whole, 1));
  };
  return std::max(divide(offer.granted_capacity_bytes(), offer.advertised_capacity_bytes()),
                  divide(offer.granted_iops(), offer.advertised_iops()));
}

template <typename Field>
uint64_t sum_over_racks(const membership::Membership& membership, Field field) {
  uint64_t sum = 0;
  for (const proto::RackSummary& rack : membership.get_rack_summaries()) sum += std::invoke(field, rack);
  return sum;
}

}  // namespace

void Rebalancer::handle_arrival() {
  task_.cancel_all();
  task_.spawn(run_arrival());
}

Task<> Rebalancer::run_arrival() {
  const membership::Membership& membership = context_.server.membership;
  for (Duration delay = kFirstJoinPollInterval;; delay = std::min(2 * delay, kMaxJoinPollInterval)) {
    if (sum_over_racks(membership, &proto::RackSummary::granted_capacity_bytes) > 0) break;
    if (sum_over_racks(membership, &proto::RackSummary::up_count) > 1) {
      if (!co_await are_grants_known_to_peers()) co_return;
      break;
    }
    co_await sleep_for(context_.server.runtime, delay);
  }
  co_await sleep_for(context_.server.runtime, kArrivalDelay);
  if (sum_over_racks(membership, &proto::RackSummary::down_count) > 0) {
    for (Duration idle_time{}; idle_time < kRepairDelay;) {
      co_await sleep_for(context_.server.runtime, kRoundInterval);
      idle_time = count_incomplete_replicas() > 0 ? Duration() : idle_time + kRoundInterval;
    }
  }
  co_await offer_capacity(0s);
}

// The first gossip reply shows only a part of the fleet.
Task<bool> Rebalancer::are_grants_known_to_peers() const {
  const ServerContext& server = context_.server;
  std::vector<Address> addresses;
  for (const proto::ServerRecord& record : server.membership.list_known_servers()) {
    if (record.server().server_id() != server.get_local_server().server_id())
      addresses.push_back(record.server().address());
  }
  const auto racks = co_await membership::FleetClient(server.runtime, server.endpoint, addresses).list_gossiped_racks();
  co_return !racks.ok() || std::ranges::any_of(*racks, &proto::RackSummary::granted_capacity_bytes);
}

void Rebalancer::handle_abandonment() {
  const TimePoint now = context_.server.runtime.get_time();
  if (now < abandonment_time_ + kOutageReportTime) return;
  abandonment_time_ = now;
  task_.cancel_all();
  task_.spawn(offer_capacity(kFirstProbationTime * (1 << std::min(outage_count_++, kMaxProbationDoublingCount))));
}

void Rebalancer::check_reserve() {
  if (reclaim_task_.is_empty() && get_lent_bytes() > 0) reclaim_task_.spawn(reclaim_reserve());
}

uint64_t Rebalancer::get_lent_bytes() const {
  const proto::Bid bid = context_.ledger.get_bid();
  return bid.granted_bytes() - std::min(bid.granted_bytes(), bid.sellable_bytes());
}

Task<> Rebalancer::reclaim_reserve() {
  const ServerContext& server = context_.server;
  Random& random = server.runtime.get_random();
  co_await sleep_for(server.runtime, random.add_jitter(kReclaimDelay));
  std::vector<market::Eviction> evictions;
  for (uint32_t attempt_count = 0; get_lent_bytes() > 0; ++attempt_count) {
    evictions = co_await server.auction.reclaim_capacity(server.get_local_server(), std::move(evictions));
    co_await sleep_for(server.runtime,
                       random.add_jitter(compute_backoff(kRoundInterval, kMaxReclaimInterval, attempt_count)));
  }
}

Task<> Rebalancer::offer_capacity(Duration delay) {
  const ServerContext& server = context_.server;
  co_await sleep_for(server.runtime, delay);
  proto::OfferCapacityRequest offer;
  *offer.mutable_destination() = server.get_local_server();
  for (int idle_round_count = 0; idle_round_count < kMaxIdleRoundCount;) {
    const std::vector<proto::ServerRecord> sources = find_loaded_servers();
    if (sources.empty() || context_.ledger.is_draining()) co_return;
    const uint64_t granted_bytes = context_.ledger.get_bid().granted_bytes();
    const size_t move_count = count_incomplete_replicas();
    for (size_t index = 0; index + move_count < kMaxConcurrentMoveCount; ++index) {
      // After a round without a move, the next servers get their turn.
      const size_t source_index = (idle_round_count * kMaxConcurrentMoveCount + index) % sources.size();
      (co_await server.endpoint.call(sources[source_index].server().address(), offer, kOfferTimeout)).IgnoreError();
    }
    co_await sleep_for(server.runtime, server.runtime.get_random().add_jitter(kRoundInterval));
    if (context_.ledger.get_bid().granted_bytes() > granted_bytes) {
      idle_round_count = 0;
    } else if (move_count < kMaxConcurrentMoveCount) {
      ++idle_round_count;
    }
  }
}

std::vector<proto::ServerRecord> Rebalancer::find_loaded_servers() const {
  const double min_utilization = market::get_utilization(context_.ledger.get_bid()) + kMinUtilizationDifference;
  std::vector<proto::ServerRecord> servers = context_.server.membership.sample_candidates(
      {.count = kSampleSize,
       .is_server_permitted = [&](const auto& record) { return get_utilization(record) > min_utilization; }});
  std::ranges::sort(servers, std::greater(), get_utilization);
  return servers;
}

size_t Rebalancer::count_incomplete_replicas() const {
  return std::ranges::count_if(context_.ledger.get_grants(), [&](const auto& entry) {
    const auto status = context_.replica_host.get_status(entry.first);
    return !entry.second.is_standby() && status && !status->is_current;
  });
}

}  // namespace fedpool::pool

#include "market/auction.h"

#include <fmt/core.h>

#include <algorithm>
#include <cmath>
#include <map>

#include "market/bid.h"
#include "market/bid_collector.h"
#include "market/eviction_search.h"
#include "market/planner.h"
#include "market/repacking.h"
#include "membership/rack_sampling.h"
#include "runtime/parallel.h"

namespace fedpool::market {
namespace {

using membership::CandidateQuery;

constexpr Duration kAwardTimeout = 3s;
constexpr Duration kReleaseTimeout = 10s;
constexpr Duration kMinRepackingDelay = 100ms;
constexpr size_t kMaxConcurrentCalls = 256;

constexpr size_t kCandidatesPerGrant = 8;
constexpr size_t kEscalatedSampleFactor = 4;
constexpr size_t kMaxFirstSampleSize = 128;
constexpr size_t kMaxSampleSize = 4096;
constexpr uint32_t kMaxRoundCount = 4;
// A first plan that fills a server beyond this is compared with bids from all racks.
constexpr double kAcceptableUtilization = 0.95;
// A pool gets more racks than its limit if it would take more than this fraction of each.
constexpr double kMaxRackFraction = 0.05;
// When a rack fails, each server of a pool is a source for 2 x replicas / (servers x racks) of its shards. Heartbeats
// follow the servers and touched pools follow the racks, so both grow with the square root of the replica count.
constexpr double kRacksPerReplicaRoot = 0.4;
constexpr double kCandidatesPerReplicaRoot = 12;

// The fraction of a mean server, in either dimension, that one replica may take.
constexpr double kReplicaFraction = 0.02;
constexpr uint64_t kMinShardBytes = kMiB;
constexpr uint32_t kMaxShardCount = 4096;

// Returns the larger of the fractions of the two resources of `rack`.
double get_fraction(const proto::RackSummary& rack, double capacity_bytes, double iops) {
  return std::max(capacity_bytes / static_cast<double>(rack.advertised_capacity_bytes() + 1),
                  iops / static_cast<double>(rack.advertised_iops() + 1));
}

double get_fraction(const proto::RackSummary& rack, const proto::Grant& grant) {
  return get_fraction(rack, static_cast<double>(grant.capacity_bytes()),
                      get_charged_iops(rack.write_surcharge(), grant));
}

double get_granted_fraction(const proto::RackSummary& rack) {
  return get_fraction(rack, static_cast<double>(rack.granted_capacity_bytes()),
                      static_cast<double>(rack.granted_iops()));
}

size_t choose_rack_limit(const PlacementRequest& request) {
  if (request.shards.empty()) return kMinRackLimit;
  // The replicas, the standby, and a replacement for either.
  const ShardDemand& shard = request.shards.front();
  const size_t shard_rack_count = shard.replicas.size() + shard.replica_count + 2;
  return std::max({kMinRackLimit, shard_rack_count,
                   static_cast<size_t>(1.5 + kRacksPerReplicaRoot * std::sqrt(count_replicas(request)))});
}

size_t get_max_first_sample_size(const PlacementRequest& request) {
  const double size = kCandidatesPerReplicaRoot * std::sqrt(count_replicas(request));
  return std::max(kMaxFirstSampleSize, static_cast<size_t>(size));
}

// Returns the pool's present racks, and the least utilized of a random sample of the others.
std::set<std::string> choose_preferred_racks(const PlacementRequest& request, std::vector<proto::RackSummary> racks,
                                             Random& random) {
  std::set<std::string> preferred_racks;
  for (const proto::ServerRef& member : request.members) preferred_racks.insert(member.rack());
  std::erase_if(racks, [&](const auto& rack) { return rack.up_count() == 0 || preferred_racks.contains(rack.rack()); });
  if (racks.empty()) return preferred_racks;
  std::shuffle(racks.begin(), racks.end(), random);

  double rack_fraction = 0;
  for (const ShardDemand& shard : request.shards) {
    rack_fraction += static_cast<double>(shard.replica_count) * get_fraction(racks.front(), shard.grant);
  }
  const size_t rack_count = std::max(
      request.rack_limit, static_cast<size_t>(std::min<double>(kMaxSampleSize, rack_fraction / kMaxRackFraction)));
  racks.resize(std::min(racks.size(), 2 * rack_count));
  std::ranges::sort(racks, {}, get_granted_fraction);
  for (const proto::RackSummary& rack : racks) {
    if (preferred_racks.size() < rack_count) preferred_racks.insert(rack.rack());
  }
  return preferred_racks;
}

// Whether this is the first attempt to replace lost replicas. Hundreds of managers may be making theirs, so it asks few
// servers.
bool is_first_repair(const PlacementRequest& request) {
  return request.purpose == Purpose::kRepair && request.escalation == Escalation::kNone && !request.shards.empty() &&
         request.shards.front().replica_count > 0;
}

bool has_escalated_to_borrowing(const PlacementRequest& request) {
  const auto has_one_copy = [](const ShardDemand& shard) { return shard.replicas.size() == 1; };
  if (request.purpose == Purpose::kRepair && std::ranges::any_of(request.shards, has_one_copy))
    return request.escalation >= Escalation::kReclaim;
  return (request.purpose == Purpose::kRepair || request.purpose == Purpose::kDrain) &&
         request.escalation >= Escalation::kEvict;
}

bool may_improve_with_more_bids(const PlacementRequest& request, const Plan& plan) {
  const double acceptable_utilization = is_first_repair(request) ? 1 : kAcceptableUtilization;
  return plan.max_utilization > acceptable_utilization || plan.is_standby_missing;
}

// Awaits `function(server, indices)` once per server, with the indices of its assignments.
template <typename Entry, typename Function>
Task<> run_per_server(Scheduler& scheduler, const std::vector<Entry>& assignments, Function function) {
  std::map<uint64_t, std::vector<size_t>> indices_by_server;
  for (size_t index = 0; index < assignments.size(); ++index)
    indices_by_server[assignments[index].server.server_id()].push_back(index);
  auto next_entry = indices_by_server.begin();
  co_await run_in_parallel(scheduler, indices_by_server.size(), kMaxConcurrentCalls, [&](size_t /*index*/) {
    const std::vector<size_t>& indices = (next_entry++)->second;
    return function(assignments[indices.front()].server, indices);
  });
}

template <typename Request>
Request make_request(const proto::ManagerStamp& stamp, const Assignment& assignment) {
  Request request;
  request.set_server_id(assignment.server.server_id());
  request.set_pool_id(assignment.grant.pool_id());
  *request.mutable_stamp() = stamp;
  return request;
}

Task<> add_first_candidates(Runtime& runtime, rpc::Endpoint& endpoint, membership::Membership& membership,
                            BidCollector& collector, PlacementRequest& request, size_t sample_size) {
  Random& random = runtime.get_random();
  const std::set<std::string> preferred_racks =
      choose_preferred_racks(request, membership.get_rack_summaries(), random);
  if (request.destination) {
    collector.add_candidate(*request.destination);
  } else if (request.purpose == Purpose::kRebalance) {
    collector.add_sample(membership, {.count = sample_size, .weighting = CandidateQuery::Weighting::kSpareResources});
  } else {
    if (request.purpose == Purpose::kGrowth) {
      // The few servers that gossip knows of each rack would get many replicas each, and be slow sources of a repair.
      for (const auto& record :
           co_await membership::fetch_candidates(runtime, endpoint, membership, preferred_racks, sample_size))
        collector.add_candidate(record.server());
    } else {
      collector.add_sample(
          membership,
          {.count = sample_size,
           .is_rack_permitted = [&](const std::string& rack) { return preferred_racks.contains(rack); }},
          is_first_repair(request) ? &request.shards.front().grant : nullptr);
    }
    std::shuffle(request.members.begin(), request.members.end(), random);
    for (size_t index = 0; index < std::min(request.members.size(), sample_size / 2); ++index)
      collector.add_candidate(request.members[index]);
  }
}

// Ignores failures: the next auction repeats the requests.
Task<> request_evictions(Scheduler& scheduler, rpc::Endpoint& endpoint, std::vector<Eviction> evictions,
                         const PlacementRequest& request) {
  std::erase_if(evictions, [](const Eviction& eviction) { return eviction.state == Eviction::State::kBlocked; });
  co_await run_per_server(scheduler, evictions,
                          [&](const proto::ServerRef& server, const std::vector<size_t>& indices) -> Task<> {
                            proto::EvictionRequest eviction;
                            eviction.set_priority(get_priority(request.purpose));
                            eviction.set_may_borrow_capacity(request.may_borrow_capacity);
                            for (const size_t index : indices) {
                              const uint64_t grant_id = to_number(evictions[index].grant_id);
                              if (const auto& destination = evictions[index].destination) {
                                proto::EvictionRequest::Move& move = *eviction.add_moves();
                                move.set_grant_id(grant_id);
                                *move.mutable_destination() = *destination;
                              } else if (request.purpose != Purpose::kGrowth) {
                                eviction.add_grant_ids(grant_id);
                              }
                            }
                            (co_await endpoint.call(server.address(), eviction, kBidTimeout)).IgnoreError();
                          });
}

Task<> request_reclaims(Scheduler& scheduler, rpc::Endpoint& endpoint, const std::vector<Reclaim>& reclaims) {
  co_await run_in_parallel(scheduler, reclaims.size(), kMaxConcurrentCalls, [&](size_t index) -> Task<> {
    (co_await endpoint.call(reclaims[index].server.address(), reclaims[index].request, kBidTimeout)).IgnoreError();
  });
}

}  // namespace

Auction::Auction(Runtime& runtime, rpc::Endpoint& endpoint, membership::Membership& membership)
    : runtime_(runtime), endpoint_(endpoint), membership_(membership) {}

uint32_t Auction::choose_shard_count(const proto::PoolTarget& target) const {
  proto::RackSummary fleet;
  double server_count = 0;
  for (const proto::RackSummary& rack : membership_.get_rack_summaries()) {
    fleet.set_write_surcharge(std::max(fleet.write_surcharge(), rack.write_surcharge()));
    server_count += rack.up_count() + rack.draining_count() + rack.drained_count();
    fleet.set_advertised_capacity_bytes(fleet.advertised_capacity_bytes() + rack.advertised_capacity_bytes());
    fleet.set_advertised_iops(fleet.advertised_iops() + rack.advertised_iops());
  }
  const proto::Grant copy = make_replica_grant({}, 0, target, target.capacity_bytes(), 1);
  const double server_fraction = server_count * get_fraction(fleet, copy);
  const uint64_t max_count = std::clamp<uint64_t>(target.capacity_bytes() / kMinShardBytes, 1, kMaxShardCount);
  return static_cast<uint32_t>(
      std::clamp(std::ceil(server_fraction / kReplicaFraction), 1.0, static_cast<double>(max_count)));
}

Task<Placement> Auction::plan_placement(PlacementRequest request) {
  Random& random = runtime_.get_random();
  request.may_borrow_capacity |= has_escalated_to_borrowing(request);
  request.rack_limit = choose_rack_limit(request);
  const size_t rack_count = std::max(kMinRackLimit, membership_.get_rack_summaries().size());
  request.avoided_rack_fraction = 1 - static_cast<double>(kMinRackLimit) / static_cast<double>(rack_count);
  BidCollector collector(runtime_, endpoint_, membership_, request);
  size_t grant_count = 0;
  for (ShardDemand& shard : request.shards) {
    shard.grant.set_may_borrow_capacity(request.may_borrow_capacity);
    grant_count += shard.replica_count + shard.standby_count;
    if (request.purpose == Purpose::kRebalance && shard.leaving_server) collector.add_candidate(*shard.leaving_server);
  }

  size_t sample_size = std::min(
      get_max_first_sample_size(request),
      kCandidatesPerGrant * grant_count * (request.escalation == Escalation::kNone ? 1 : kEscalatedSampleFactor));
  co_await add_first_candidates(runtime_, endpoint_, membership_, collector, request, sample_size);

  Plan plan;
  for (uint32_t round = 0; round == 0 || collector.has_candidates(); ++round) {
    co_await collector.collect_bids();
    plan = make_plan(request, collector.get_bids(), random);
    const bool may_improve = round == 0 && may_improve_with_more_bids(request, plan);
    const bool may_widen = round + 1 < kMaxRoundCount || sample_size < std::min(grant_count, kMaxSampleSize);
    if ((plan.placement.shortfall.empty() && !may_improve) || !may_widen || request.destination) break;
    if (round > 0 && collector.are_most_bids_missing()) break;  // Probably an overload.
    sample_size *= 2;
    // Weighting finds the last free servers, but sends every manager to the same ones.
    const auto weighting =
        round == 0 ? CandidateQuery::Weighting::kUniform : CandidateQuery::Weighting::kSpareResources;
    collector.add_sample(membership_, {.count = sample_size, .weighting = weighting});
  }

  if (!plan.placement.shortfall.empty() || plan.is_standby_missing) {
    const size_t bid_count = collector.get_bids().size();
    co_await collector.wait_for_bids(TimePoint::max());
    if (collector.get_bids().size() > bid_count) plan = make_plan(request, collector.get_bids(), random);
  }

  if (!plan.placement.shortfall.empty() && collector.has_bid_in_maintenance())
    plan.placement.shortfall += "; servers in maintenance accept only repairs";

  if (plan.missing_count > 0 && request.purpose == Purpose::kGrowth && may_move_others(request)) {
    plan.placement.evictions = co_await plan_repacking(runtime_, request, collector.get_bids(), plan.missing_count);
  }
  if (request.is_dry_run) co_return std::move(plan.placement);
  co_await request_reclaims(runtime_, endpoint_, plan.placement.reclaims);
  co_await request_evictions(runtime_, endpoint_, plan.placement.evictions, request);
  co_return std::move(plan.placement);
}

Task<Placement> Auction::plan_new_pool(PlacementRequest request, Duration timeout) {
  Placement placement = co_await plan_placement(request);
  request.escalation = Escalation::kReclaim;
  const TimePoint start_time = runtime_.get_time();
  while (!placement.shortfall.empty()) {
    placement = co_await plan_placement(request);
    if (placement.evictions.empty() || request.is_dry_run || runtime_.get_time() >= start_time + timeout) break;
    request.evictions = placement.evictions;
    // Empty replicas move within milliseconds, and full ones within minutes.
    co_await sleep_for(runtime_, kMinRepackingDelay + (runtime_.get_time() - start_time) / 8);
  }
  co_return placement;
}

Task<std::vector<Eviction>> Auction::reclaim_capacity(proto::ServerRef server, std::vector<Eviction> evictions) {
  const PlacementRequest request{.purpose = Purpose::kDrain,
                                 .shards = {{}},
                                 .escalation = Escalation::kReclaim,
                                 .destination = server,
                                 .evictions = std::move(evictions)};
  BidCollector collector(runtime_, endpoint_, membership_, request);
  collector.add_candidate(server);
  collector.add_sample(membership_,
                       {.count = kMaxFirstSampleSize, .weighting = CandidateQuery::Weighting::kSpareResources});
  co_await collector.collect_bids();
  std::vector<ListedBid> bids;
  for (const auto& response : collector.get_bids()) bids.push_back({&response.bid(), &response.movable_grants()});
  evictions = plan_evictions(request, {request.shards.data()}, bids, runtime_.get_random());
  co_await request_evictions(runtime_, endpoint_, evictions, request);
  co_return evictions;
}

Task<std::vector<Result<Incarnation>>> Auction::award_grants(proto::ManagerStamp stamp, Purpose purpose,
                                                             std::vector<Assignment> assignments) {
  std::vector<Result<Incarnation>> results(assignments.size());
  co_await run_per_server(
      runtime_, assignments, [&](const proto::ServerRef& server, const std::vector<size_t>& indices) -> Task<> {
        auto request = make_request<proto::AwardRequest>(stamp, assignments[indices.front()]);
        request.set_priority(get_priority(purpose));
        for (const size_t index : indices) *request.add_grants() = assignments[index].grant;
        auto response = co_await endpoint_.call(server.address(), request, kAwardTimeout);
        if (response.ok() && response->rejection_reasons_size() != request.grants_size()) {
          response = absl::InternalError(fmt::format("{} answered {} of {} awards", server.name(),
                                                     response->rejection_reasons_size(), request.grants_size()));
        }
        for (int grant_index = 0; grant_index < request.grants_size(); ++grant_index) {
          Result<Incarnation>& result = results[indices[grant_index]];
          if (!response.ok()) {
            result = response.status();
          } else if (const std::string& reason = response->rejection_reasons(grant_index); !reason.empty()) {
            result = absl::ResourceExhaustedError(fmt::format("{} is {}", server.name(), reason));
          } else {
            result = Incarnation{response->incarnation()};
          }
        }
      });
  co_return results;
}

Task<std::vector<Status>> Auction::release_grants(proto::ManagerStamp stamp, std::vector<Assignment> assignments) {
  std::vector<Status> results(assignments.size());
  co_await run_per_server(
      runtime_, assignments, [&](const proto::ServerRef& server, const std::vector<size_t>& indices) -> Task<> {
        auto request = make_request<proto::ReleaseRequest>(stamp, assignments[indices.front()]);
        request.set_rack(server.rack());
        for (const size_t index : indices) request.add_grant_ids(assignments[index].grant.grant_id());
        const Status status = (co_await endpoint_.call(server.address(), request, kReleaseTimeout)).status();
        for (const size_t index : indices) results[index] = status;
      });
  co_return results;
}

}  // namespace fedpool::market

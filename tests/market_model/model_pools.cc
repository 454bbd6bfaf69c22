#include "market_model/model_pools.h"

#include "runtime/parallel.h"

namespace fedpool::market {
namespace {

constexpr Duration kCommitTime = 10ms;
constexpr Duration kMoveTime = 1s;
constexpr Duration kRetryDelay = 1s;
constexpr Duration kGossipInterval = 1s;
constexpr uint32_t kMaxAttemptCount = 40;

}  // namespace

ModelPools::ModelPools(Fleet& fleet) : fleet_(fleet) {
  fleet.on_eviction_request = [this](const proto::Grant& grant) { tasks_.spawn(evict_replica(grant)); };
  fleet.describe_grant = [this](proto::MovableGrant& listing) { return describe_grant(listing); };
  tasks_.spawn([this]() -> Task<> {
    while (true) {
      fleet_.publish_offers();
      co_await sleep_for(fleet_.get_simulation(), kGossipInterval);
    }
  });
}

std::vector<size_t> ModelPools::create_pools(const std::vector<proto::PoolTarget>& targets, size_t concurrency) {
  std::vector<size_t> refused_indices;
  auto& simulation = fleet_.get_simulation();
  simulation.run_task(run_in_parallel(simulation, targets.size(), concurrency, [&](size_t index) -> Task<> {
    const proto::PoolTarget& target = targets[index];
    const auto pool_id = simulation.get_random().draw_id<PoolId>();
    const uint32_t shard_count = fleet_.get_auction().choose_shard_count(target);
    Pool& pool = pools_[pool_id];
    pool.grant = make_replica_grant(pool_id, 0, target, divide_rounding_up(target.capacity_bytes(), shard_count),
                                    1.0 / shard_count);
    pool.copies = target.copies();
    pool.shards.resize(shard_count);
    if (co_await fill_shards(pool, Purpose::kGrowth, false)) co_return;
    refused_indices.push_back(index);
    std::vector<Assignment> held;
    for (const auto& replicas : pool.shards) held.insert(held.end(), replicas.begin(), replicas.end());
    co_await fleet_.get_auction().release_grants({}, std::move(held));
    pools_.erase(pool_id);
  }));
  return refused_indices;
}

RepairReport ModelPools::repair_rack(const std::string& rack, bool are_bids_binding) {
  fleet_.fail_rack(rack);
  fleet_.publish_offers();
  report_ = {};
  std::vector<Pool*> affected_pools;
  for (auto& [pool_id, pool] : pools_) {
    const size_t earlier_count = report_.lost_count;
    for (auto& replicas : pool.shards) {
      report_.lost_count +=
          std::erase_if(replicas, [&](const Assignment& replica) { return replica.server.rack() == rack; });
    }
    if (report_.lost_count > earlier_count) affected_pools.push_back(&pool);
  }
  auto& simulation = fleet_.get_simulation();
  const TimePoint start_time = simulation.get_time();
  const uint64_t start_call_count = fleet_.get_call_count();
  simulation.run_task(
      run_in_parallel(simulation, affected_pools.size(), affected_pools.size(), [&](size_t index) -> Task<> {
        co_await fill_shards(*affected_pools[index], Purpose::kRepair, are_bids_binding);
        for (const ShardDemand& shard : make_request(*affected_pools[index], Purpose::kRepair).shards)
          report_.unplaced_count += shard.replica_count;
      }));
  report_.affected_pool_count = affected_pools.size();
  report_.duration = simulation.get_time() - start_time;
  report_.call_count = fleet_.get_call_count() - start_call_count;
  return report_;
}

PlacementRequest ModelPools::make_request(const Pool& pool, Purpose purpose) {
  PlacementRequest request{.purpose = purpose};
  std::set<uint64_t> member_ids;
  for (size_t shard_index = 0; shard_index < pool.shards.size(); ++shard_index) {
    ShardDemand shard{.grant = pool.grant, .replica_count = pool.copies - pool.shards[shard_index].size()};
    shard.grant.set_shard_index(shard_index);
    for (const Assignment& replica : pool.shards[shard_index]) {
      shard.replicas.push_back(replica.server);
      if (member_ids.insert(replica.server.server_id()).second) request.members.push_back(replica.server);
    }
    if (shard.replica_count > 0) request.shards.push_back(std::move(shard));
  }
  return request;
}

Task<std::vector<Assignment>> ModelPools::award_grants(Purpose purpose, std::vector<Assignment> assignments) {
  co_await sleep_for(fleet_.get_simulation(), kCommitTime);
  const auto results = co_await fleet_.get_auction().award_grants({}, purpose, assignments);
  std::vector<Assignment> admitted;
  for (size_t index = 0; index < results.size(); ++index) {
    if (results[index].ok()) admitted.push_back(std::move(assignments[index]));
  }
  co_return admitted;
}

Task<std::vector<Assignment>> ModelPools::reserve_and_choose(const ShardDemand& shard, uint32_t miss_count) {
  const membership::CandidateQuery query{
      .count = size_t{8} << std::min(miss_count, 3U), .is_rack_permitted = [&](const std::string& rack) {
        return std::ranges::count(shard.replicas, rack, &proto::ServerRef::rack) == 0;
      }};
  std::vector<Assignment> reservations;
  for (const proto::ServerRecord& record : fleet_.get_membership().sample_candidates(query)) {
    reservations.push_back({record.server(), shard.grant});
    reservations.back().grant.set_grant_id(to_number(fleet_.get_simulation().get_random().draw_id<GrantId>()));
  }
  reservations = co_await award_grants(Purpose::kRepair, std::move(reservations));
  if (reservations.empty()) co_return reservations;
  std::ranges::sort(reservations, {},
                    [&](const Assignment& held) { return get_utilization(fleet_.get_ledger(held.server).get_bid()); });
  report_.released_unused_count += reservations.size() - 1;
  co_await fleet_.get_auction().release_grants({}, {reservations.begin() + 1, reservations.end()});
  reservations.resize(1);
  co_return reservations;
}

Task<bool> ModelPools::fill_shards(Pool& pool, Purpose purpose, bool are_bids_binding) {
  auto& simulation = fleet_.get_simulation();
  const auto add_replicas = [&](const std::vector<Assignment>& replicas) {
    for (const Assignment& replica : replicas) {
      pool.shards[replica.grant.shard_index()].push_back(replica);
      if (replica.grant.iops() < pool.grant.iops()) ++report_.reduced_count;
    }
    return replicas.size();
  };
  std::vector<Eviction> evictions;
  for (uint32_t miss_count = 0; miss_count < kMaxAttemptCount; ++miss_count) {
    PlacementRequest request = make_request(pool, purpose);
    if (request.shards.empty()) co_return true;
    if (are_bids_binding) {
      co_await run_in_parallel(simulation, request.shards.size(), request.shards.size(), [&](size_t index) -> Task<> {
        add_replicas(co_await reserve_and_choose(request.shards[index], miss_count));
      });
      continue;
    }
    request.miss_count = miss_count;
    request.evictions = evictions;
    const Placement placement = co_await fleet_.get_auction().plan_placement(std::move(request));
    evictions = placement.evictions;
    if (!placement.shortfall.empty() && purpose == Purpose::kGrowth) break;
    const size_t admitted_count = add_replicas(co_await award_grants(purpose, placement.assignments));
    report_.rejected_count += placement.assignments.size() - admitted_count;
    if (!placement.shortfall.empty()) co_await sleep_for(simulation, simulation.get_random().add_jitter(kRetryDelay));
  }
  co_return false;
}

bool ModelPools::describe_grant(proto::MovableGrant& listing) const {
  const Pool& pool = pools_.at(PoolId{listing.grant().pool_id()});
  const std::vector<Assignment>& replicas = pool.shards[listing.grant().shard_index()];
  for (const Assignment& replica : replicas) {
    if (replica.grant.grant_id() != listing.grant().grant_id()) listing.add_peer_racks(replica.server.rack());
  }
  listing.set_is_leaving(listing.peer_racks_size() == std::ssize(replicas));
  return replicas.size() == pool.copies;
}

Task<> ModelPools::evict_replica(proto::Grant grant) {
  Pool& pool = pools_.at(PoolId{grant.pool_id()});
  std::vector<Assignment>& replicas = pool.shards[grant.shard_index()];
  const auto victim =
      std::ranges::find(replicas, grant.grant_id(), [](const Assignment& replica) { return replica.grant.grant_id(); });
  if (pool.is_evicting || replicas.size() < pool.copies || victim == replicas.end()) co_return;
  PlacementRequest request = make_request(pool, Purpose::kEviction);
  request.shards = {{.grant = grant, .replica_count = 1, .leaving_server = victim->server}};
  for (const Assignment& replica : replicas) {
    if (&replica != &*victim) request.shards[0].replicas.push_back(replica.server);
  }
  pool.is_evicting = true;
  const Placement placement = co_await fleet_.get_auction().plan_placement(std::move(request));
  std::vector<Assignment> moved = co_await award_grants(Purpose::kEviction, placement.assignments);
  pool.is_evicting = false;
  if (moved.empty()) co_return;
  ++report_.evicted_count;
  std::swap(*victim, moved[0]);
  co_await sleep_for(fleet_.get_simulation(), kMoveTime);
  co_await fleet_.get_auction().release_grants({}, std::move(moved));
}

}  // namespace fedpool::market

#include "market_model/model_pools.h"

#include <unordered_map>

#include "runtime/parallel.h"

namespace fedpool::market {
namespace {

constexpr Duration kCommitTime = 10ms;
constexpr Duration kMoveTime = 1s;
constexpr Duration kRepackingMoveTime = 50ms;
constexpr Duration kCreationTimeout = 30s;
constexpr Duration kRetryDelay = 1s;
constexpr Duration kGossipInterval = 1s;
constexpr uint32_t kMaxAttemptCount = 40;

}  // namespace

ModelPools::ModelPools(Fleet& fleet) : fleet_(fleet) {
  fleet.on_eviction_request = [this](const proto::Grant& grant, std::optional<proto::ServerRef> destination) {
    tasks_.spawn(evict_replica(grant, std::move(destination)));
  };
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
    pool.is_created = co_await fill_shards(pool, Purpose::kGrowth, false);
    if (pool.is_created) co_return;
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
  std::vector<std::pair<const std::vector<Assignment>*, size_t>> source_counts;
  for (auto& [pool_id, pool] : pools_) {
    const size_t earlier_count = report_.lost_count;
    for (auto& replicas : pool.shards) {
      report_.lost_count +=
          std::erase_if(replicas, [&](const Assignment& replica) { return replica.server.rack() == rack; });
      if (replicas.size() < pool.copies) source_counts.emplace_back(&replicas, replicas.size());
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
  std::vector<Copy> copies;
  for (const auto& [replicas, source_count] : source_counts) {
    Copy& copy = copies.emplace_back();
    for (size_t index = 0; index < source_count; ++index) copy.sources.push_back(&(*replicas)[index]);
    if (replicas->size() > source_count) copy.destination = &replicas->back();
  }
  report_.copy_time_over_bound = estimate_copy_time_over_bound(copies);
  return report_;
}

double ModelPools::estimate_source_time_over_bound() {
  std::map<std::string, std::vector<Copy>> copies_by_rack;
  for (const auto& [pool_id, pool] : pools_) {
    for (const auto& replicas : pool.shards) {
      for (const Assignment& lost : replicas) {
        Copy& copy = copies_by_rack[lost.server.rack()].emplace_back();
        for (const Assignment& replica : replicas) copy.sources.push_back(&replica);
        std::erase(copy.sources, &lost);
      }
    }
  }
  double sum = 0;
  for (const auto& [rack, copies] : copies_by_rack) sum += estimate_copy_time_over_bound(copies);
  return sum / static_cast<double>(copies_by_rack.size());
}

// Each slice of a replica comes from the source that has had the least work so far.
double ModelPools::estimate_copy_time_over_bound(const std::vector<Copy>& copies) {
  constexpr int kSliceCount = 16;
  std::unordered_map<uint64_t, double> busy_times;  // In bytes per IOPS.
  const auto get_busy_time = [&](const Assignment* replica) -> double& {
    return busy_times[replica->server.server_id()];
  };
  double total_bytes = 0;
  double max_time = 0;
  for (int slice = 0; slice < kSliceCount; ++slice) {
    for (const Copy& copy : copies) {
      if (copy.sources.empty()) continue;
      const double byte_count = static_cast<double>(copy.sources.front()->grant.capacity_bytes()) / kSliceCount;
      total_bytes += 2 * byte_count;
      for (const Assignment* replica : {std::ranges::min(copy.sources, {}, get_busy_time), copy.destination}) {
        if (replica == nullptr) continue;
        get_busy_time(replica) += byte_count / fleet_.get_ledger(replica->server).get_totals().sellable_iops();
        max_time = std::max(max_time, get_busy_time(replica));
      }
    }
  }
  return max_time * fleet_.get_totals().sellable_iops() / total_bytes;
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
    request.escalation = get_escalation(miss_count);
    request.evictions = evictions;
    Auction& auction = fleet_.get_auction();
    const Placement placement =
        co_await (purpose == Purpose::kGrowth ? auction.plan_new_pool(std::move(request), kCreationTimeout)
                                              : auction.plan_placement(std::move(request)));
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
  return pool.is_created && replicas.size() == pool.copies;
}

Task<> ModelPools::evict_replica(proto::Grant grant, std::optional<proto::ServerRef> destination) {
  Pool& pool = pools_.at(PoolId{grant.pool_id()});
  std::vector<Assignment>& replicas = pool.shards[grant.shard_index()];
  const auto victim =
      std::ranges::find(replicas, grant.grant_id(), [](const Assignment& replica) { return replica.grant.grant_id(); });
  if (!pool.is_created || replicas.size() < pool.copies || victim == replicas.end() ||
      !pool.moving_shard_indices.insert(grant.shard_index()).second)
    co_return;
  const Purpose purpose = destination ? Purpose::kGrowth : Purpose::kEviction;
  PlacementRequest request = make_request(pool, purpose);
  request.destination = destination;
  grant.clear_max_utilization();
  request.shards = {{.grant = grant, .replica_count = 1, .leaving_server = victim->server}};
  for (const Assignment& replica : replicas) {
    if (&replica != &*victim) request.shards[0].replicas.push_back(replica.server);
  }
  const Placement placement = co_await fleet_.get_auction().plan_placement(std::move(request));
  std::vector<Assignment> moved = co_await award_grants(purpose, placement.assignments);
  pool.moving_shard_indices.erase(grant.shard_index());
  if (moved.empty()) co_return;
  ++report_.evicted_count;
  evicted_bytes_ += grant.capacity_bytes();
  std::swap(*victim, moved[0]);
  co_await sleep_for(fleet_.get_simulation(), destination ? kRepackingMoveTime : kMoveTime);
  co_await fleet_.get_auction().release_grants({}, std::move(moved));
}

}  // namespace fedpool::market

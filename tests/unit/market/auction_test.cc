#include "market/bid.h"
#include "market/planner.h"
#include "market_model/model_pools.h"
#include "market_model/workloads.h"
#include "simulation/runtime/status_matchers.h"

namespace fedpool::market {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;
using testing::IsEmpty;
using testing::Pair;
using testing::SizeIs;

constexpr Generation kGeneration{kGiB, 1000, 1ms};

class AuctionTest : public testing::Test {
 protected:
  void add_racks(int rack_count, int servers_per_rack) {
    for (int index = 0; index < rack_count * servers_per_rack; ++index)
      fleet.add_server(kGeneration, fmt::format("rack-{}", index % rack_count));
    fleet.publish_offers();
  }

  static ShardDemand make_demand(uint64_t capacity_bytes, uint64_t iops, uint32_t copies, Duration p99 = 1s) {
    return {.grant = make_replica_grant(PoolId{1}, 0, make_target(capacity_bytes, iops, p99, copies, 100),
                                        capacity_bytes, 1),
            .replica_count = copies};
  }

  Placement plan_placement(const PlacementRequest& request) {
    return fleet.get_simulation().run_task(fleet.get_auction().plan_placement(request));
  }

  Fleet fleet{1};
};

TEST_F(AuctionTest, UsesDistinctRacksSkipsSilentServersAndReservesNothing) {
  add_racks(5, 3);
  fleet.fail_rack("rack-0");
  ShardDemand demand = make_demand(kMiB, 10, 3);
  demand.standby_count = 1;
  std::vector<std::string> racks;
  for (const Assignment& assignment : plan_placement({.shards = {demand}}).assignments)
    racks.push_back(assignment.server.rack());
  EXPECT_THAT(racks, testing::UnorderedElementsAre("rack-1", "rack-2", "rack-3", "rack-4"));
  EXPECT_EQ(fleet.get_totals().granted_bytes(), 0);
}

TEST_F(AuctionTest, PlacesAStandbyBesideEachReplicaIfNoRackIsLeft) {
  add_racks(3, 2);
  ShardDemand demand = make_demand(kMiB, 10, 3);
  demand.standby_count = 1;
  demand.allows_standby_per_rack = true;
  std::set<uint64_t> server_ids;
  for (const Assignment& assignment : plan_placement({.shards = {demand}}).assignments)
    server_ids.insert(assignment.server.server_id());
  EXPECT_THAT(server_ids, SizeIs(6));
}

TEST_F(AuctionTest, NamesTheShortfall) {
  add_racks(3, 2);
  EXPECT_THAT(plan_placement({.shards = {make_demand(kMiB, 1, 4)}}).shortfall,
              HasSubstr("4 copies need 4 racks, but only 3"));
  EXPECT_THAT(plan_placement({.shards = {make_demand(kGiB, 1, 3)}}).shortfall, HasSubstr("6 are short of capacity"));
  EXPECT_THAT(plan_placement({.shards = {make_demand(kMiB, 999, 3)}}).shortfall, HasSubstr("lower --iops"));
  EXPECT_THAT(plan_placement({.shards = {make_demand(kMiB, 1, 3, 1ms)}}).shortfall, HasSubstr("raise --p99"));
}

TEST_F(AuctionTest, ShortfallCountsOnlyTheReplicasThatDoNotFit) {
  add_racks(3, 2);
  EXPECT_THAT(plan_placement({.shards = {make_demand(kMiB, 1, 4)}}).shortfall,
              HasSubstr("1 of 4 replicas do not fit, and these need 1 MiB and 1 IOPS"));
}

TEST_F(AuctionTest, RepairRestoresRedundancyBeforeIops) {
  add_racks(1, 1);
  const Placement placement = plan_placement(
      {.purpose = Purpose::kRepair, .shards = {make_demand(kMiB, 2000, 1)}, .escalation = Escalation::kReclaim});
  ASSERT_THAT(placement.assignments, SizeIs(1));
  EXPECT_EQ(placement.assignments[0].grant.iops(), 980);
  EXPECT_THAT(placement.shortfall, HasSubstr("short of IOPS"));
}

TEST_F(AuctionTest, OnlyARepairUsesASlowServerAndOnlyAsALastResort) {
  BidList bids(2);
  for (auto& response : bids)
    *response.mutable_bid() = fleet.get_ledger(fleet.add_server(kGeneration, "rack-0")).get_bid();
  bids[0].mutable_bid()->set_is_slow(true);
  const auto list_winners = [&](Purpose purpose) {
    const PlacementRequest request{.purpose = purpose, .shards = std::vector(3, make_demand(400 * kMiB, 1, 1))};
    std::vector<std::string> names;
    for (const Assignment& assignment :
         make_plan(request, bids, fleet.get_simulation().get_random()).placement.assignments) {
      names.push_back(assignment.server.name());
    }
    return names;
  };
  EXPECT_THAT(list_winners(Purpose::kDrain), testing::ElementsAre("server-1", "server-1"));
  EXPECT_THAT(list_winners(Purpose::kRepair), testing::ElementsAre("server-1", "server-1", "server-0"));
}

TEST_F(AuctionTest, MoveForLatencyLeavesItsDestinationBelowAnOverload) {
  BidList bids(1);
  proto::Bid& bid = *bids[0].mutable_bid() = fleet.get_ledger(fleet.add_server(kGeneration, "rack-0")).get_bid();
  bid.set_granted_iops(600);
  bid.set_overhead_iops(200);
  const auto count_assignments = [&](bool avoids_overload) {
    ShardDemand demand = make_demand(kMiB, 30, 1);
    demand.avoids_overload = avoids_overload;
    return make_plan({.shards = std::vector(4, demand)}, bids, fleet.get_simulation().get_random())
        .placement.assignments.size();
  };
  EXPECT_EQ(count_assignments(false), 4);
  EXPECT_EQ(count_assignments(true), 1);
  bid.set_granted_iops(800);
  bid.set_overhead_iops(0);
  EXPECT_EQ(count_assignments(true), 4);
}

TEST_F(AuctionTest, RebalancesOnlyWhileTheGainIsClear) {
  add_racks(1, 1);
  PlacementRequest request{.shards = std::vector(9, make_demand(100 * kMiB, 1, 1))};
  const Placement initial = plan_placement(request);
  fleet.get_simulation().run_task(fleet.get_auction().award_grants({}, Purpose::kGrowth, initial.assignments));
  request.purpose = Purpose::kRebalance;
  request.destination = fleet.add_server(kGeneration, "rack-0");
  for (ShardDemand& shard : request.shards) shard.leaving_server = initial.assignments[0].server;
  EXPECT_THAT(plan_placement(request).assignments, SizeIs(3));
}

TEST_F(AuctionTest, RepairMakesRoomWhenOnlyAForbiddenRackHasSpace) {
  add_racks(2, 1);
  ModelPools pools(fleet);
  ASSERT_THAT(pools.create_pools({make_target(40 * kMiB, 10, 1s, 2, 50), make_target(1840 * kMiB, 10, 1s, 1, 50)}, 1),
              IsEmpty());
  fleet.add_server(kGeneration, "rack-2");
  fleet.publish_offers();
  ASSERT_THAT(pools.create_pools({make_target(970 * kMiB, 10, 1s, 1, 50)}, 1), IsEmpty());
  fleet.add_server({2 * kGiB, 1000, 1ms}, "rack-1");
  const RepairReport report = pools.repair_rack("rack-0");
  EXPECT_EQ(report.unplaced_count, 0);
  EXPECT_GT(report.evicted_count, 0);
}

// Each server sells 980 IOPS to repairs.
class EvictionTest : public AuctionTest {
 protected:
  // Adds a server in a rack of its own, with immovable grants.
  void add_server(uint64_t granted_mib, uint64_t granted_iops) {
    const std::string rack = fmt::format("rack-{}", bids.size());
    *bids.emplace_back().mutable_bid() = fleet.get_ledger(fleet.add_server(kGeneration, rack)).get_bid();
    add_grant(*bids.back().mutable_bid(), make_demand(granted_mib * kMiB, granted_iops, 1).grant);
  }

  // Adds a grant to the latest server.
  proto::MovableGrant& add_victim(uint64_t grant_id, uint64_t capacity_mib, uint64_t iops) {
    proto::MovableGrant& victim = *bids.back().add_movable_grants();
    *victim.mutable_grant() = make_demand(capacity_mib * kMiB, iops, 1).grant;
    victim.mutable_grant()->set_grant_id(grant_id);
    add_grant(*bids.back().mutable_bid(), victim.grant());
    return victim;
  }

  Placement plan_repair() { return make_plan(request, bids, fleet.get_simulation().get_random()).placement; }

  std::map<uint64_t, Eviction::State> plan_eviction_states() {
    request.evictions = plan_repair().evictions;
    std::map<uint64_t, Eviction::State> states;
    for (const Eviction& eviction : request.evictions) states[to_number(eviction.grant_id)] = eviction.state;
    return states;
  }

  BidList bids;
  PlacementRequest request{
      .purpose = Purpose::kRepair, .shards = {make_demand(100 * kMiB, 300, 1)}, .escalation = Escalation::kReclaim};
};

TEST_F(EvictionTest, ChainCollectsTheSpareIopsOfSeveralServers) {
  add_server(0, 660);
  add_victim(1, 100, 200);
  add_server(0, 770);
  proto::MovableGrant& last_victim = add_victim(2, 100, 100);
  add_server(0, 860);
  EXPECT_THAT(plan_eviction_states(),
              ElementsAre(Pair(1, Eviction::State::kBlocked), Pair(2, Eviction::State::kReady)));

  last_victim.set_is_leaving(true);
  EXPECT_THAT(plan_eviction_states(),
              ElementsAre(Pair(1, Eviction::State::kBlocked), Pair(2, Eviction::State::kMoving)));
}

TEST_F(EvictionTest, VictimAvoidsTheRacksOfItsOtherReplicas) {
  add_server(0, 660);
  proto::MovableGrant& victim = add_victim(1, 100, 200);
  add_server(0, 760);
  EXPECT_THAT(plan_eviction_states(), SizeIs(1));
  victim.add_peer_racks("rack-1");
  EXPECT_THAT(plan_eviction_states(), IsEmpty());
}

TEST_F(EvictionTest, LargeReplicaDisplacesSeveralGrants) {
  add_server(0, 660);
  add_victim(1, 10, 100);
  add_victim(2, 10, 100);
  add_server(0, 760);
  EXPECT_THAT(plan_eviction_states(), ElementsAre(Pair(1, Eviction::State::kReady), Pair(2, Eviction::State::kReady)));
}

TEST_F(EvictionTest, UndersizedReplicaNeedsOnlyTheDifferenceOnItsServer) {
  add_server(0, 670);
  request.shards[0].undersized_replica = {bids[0].bid().server(), add_victim(1, 100, 270).grant()};
  const proto::MovableGrant& victim = add_victim(2, 10, 40);
  add_server(0, 930);
  request.purpose = Purpose::kDrain;
  EXPECT_THAT(plan_eviction_states(), ElementsAre(Pair(2, Eviction::State::kReady)));

  remove_grant(*bids[0].mutable_bid(), victim.grant());
  EXPECT_THAT(plan_repair().resizable_replicas, SizeIs(1));
  EXPECT_THAT(plan_repair().assignments, IsEmpty());
}

TEST(Packing, MixedFleetsSellTheirTargetsAndAbsorbARackFailure) {
  for (uint64_t seed = 1; seed <= 6; ++seed) {
    Fleet fleet(seed);
    const auto targets = seed % 2 == 0 ? build_busy_repair_fleet(fleet) : build_rack_failure_fleet(fleet);
    ModelPools pools(fleet);
    ASSERT_THAT(pools.create_pools(targets, 8), IsEmpty());
    const RepairReport report = pools.repair_rack("rack-4");
    EXPECT_GT(report.lost_count, 0);
    EXPECT_EQ(report.unplaced_count + report.reduced_count, 0) << "seed=" << seed;
  }
}

}  // namespace
}  // namespace fedpool::market

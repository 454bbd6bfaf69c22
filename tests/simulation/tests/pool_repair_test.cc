#include "market/bid.h"
#include "simulation/tests/pool_test_support.h"

namespace fedpool::simulation {
namespace {

using testing::Contains;
using testing::HasSubstr;
using testing::Not;

class RepairByCopyCount : public testing::TestWithParam<uint32_t> {};
INSTANTIATE_TEST_SUITE_P(Copies, RepairByCopyCount, testing::Values(2, 3, 4, 5));

TEST_P(RepairByCopyCount, SilentRackIsReplacedWithoutAnError) {
  LoadedCluster cluster({.rack_count = GetParam() + 2});
  const PoolId pool_id = cluster.create_loaded_pool({.copy_count = GetParam()});
  for (SimulatedServer* server : cluster.list_rack_servers(cluster.find_manager(pool_id)->get_rack())) server->pause();
  EXPECT_OK(cluster.verify_final_state(15s));
  EXPECT_GT(cluster.get_counters(pool_id).completed_move_count(), 0);
  EXPECT_LT(cluster.get_tenant(pool_id).get_max_write_latency(), 100ms);
}

TEST_P(RepairByCopyCount, PowerLossOfAllServersMovesNothing) {
  LoadedCluster cluster({.rack_count = GetParam() + 1});
  const PoolId pool_id = cluster.create_loaded_pool({.copy_count = GetParam()});
  for (SimulatedServer& server : cluster.get_servers()) server.crash(CrashKind::kPowerLoss);
  for (SimulatedServer& server : cluster.get_servers()) server.start();
  EXPECT_OK(cluster.verify_final_state(15s));
  EXPECT_EQ(cluster.get_counters(pool_id).started_move_count(), 0);
}

TEST(Repair, StatusAndEventLogExplainTheMove) {
  LoadedCluster cluster;
  const PoolId pool_id = cluster.create_loaded_pool();
  SimulatedServer& server = cluster.get_plain_member(pool_id);
  server.crash();
  EXPECT_TRUE(
      wait_for_state(cluster, pool_id, proto::POOL_STATE_DEGRADED,
                     fmt::format("2 of 3 copies: {} in {} is unreachable", server.get_name(), server.get_rack()), 2s));
  ASSERT_OK(cluster.verify_final_state());
  const auto events = cluster.run_task(cluster.get_admin().list_pool_events("db"));
  ASSERT_OK(events);
  const auto event = std::ranges::find(*events, "move_started", &proto::PoolEvent::kind);
  ASSERT_NE(event, events->end());
  EXPECT_THAT(event->message(), AllOf(HasSubstr("from " + server.get_name()), HasSubstr("unreachable")));
  ASSERT_GT(event->bids_size(), 1);
  EXPECT_THAT(event->message(), HasSubstr("to " + event->bids(0).server_name()));
}

TEST(Repair, StandbyPerRackHidesAFailureAmongThreeRacks) {
  LoadedCluster cluster({.rack_count = 3, .servers_per_rack = 3});
  const PoolId pool_id = cluster.create_loaded_pool();
  EXPECT_EQ(cluster.get_pool_layout(pool_id).shards(0).standbys_size(), 3);
  cluster.get_plain_member(pool_id).pause();
  ASSERT_OK(cluster.verify_final_state());
  EXPECT_LT(cluster.get_tenant(pool_id).get_max_write_latency(), 100ms);

  cluster.add_server("rack-3");
  EXPECT_TRUE(cluster.wait_until([&] { return cluster.get_pool_status(pool_id).standbys_size() == 1; }, 30s));
}

TEST(Repair, SecondFailureDuringTheMoveIsRepairedToo) {
  LoadedCluster cluster({.rack_count = 8, .servers_per_rack = 1, .hardware = kSlowHardware});
  PoolOptions options = kLaxPool;
  options.copy_count = 5;
  const PoolId pool_id = cluster.create_loaded_pool(options, 8 * kMiB);
  cluster.get_plain_member(pool_id).crash();
  ASSERT_TRUE(
      cluster.wait_until([&] { return !cluster.get_pool_layout(pool_id).shards(0).next_replicas().empty(); }, 20s));
  cluster.get_server(cluster.get_pool_layout(pool_id).shards(0).next_replicas(0).server().name()).crash();
  EXPECT_OK(cluster.verify_final_state());
}

TEST(Repair, StalledDiskIsReplaced) {
  LoadedCluster cluster;
  const PoolId pool_id = cluster.create_loaded_pool();
  SimulatedServer& server = *cluster.find_manager(pool_id);
  server.get_device().set_stalled(true);
  cluster.advance_time(30s);
  EXPECT_TRUE(cluster.is_pool_converged(pool_id));
  EXPECT_THAT(cluster.get_pool_status(pool_id).members(), Not(Contains(server.get_name())));
  server.get_device().set_stalled(false);
  EXPECT_OK(cluster.verify_final_state());
}

TEST(Return, RollingRestartRejoinsWithinASecondAndMovesNothing) {
  LoadedCluster cluster;
  const PoolId pool_id = cluster.create_loaded_pool();
  for (SimulatedServer& server : cluster.get_servers()) {
    cluster.run_task(server.get_instance()->prepare_shutdown());
    server.crash();
    cluster.advance_time(2s);
    server.start();
    ASSERT_OK(cluster.wait_until_settled(1s)) << server.get_name();
  }
  EXPECT_OK(cluster.verify_final_state());
  EXPECT_EQ(cluster.get_counters(pool_id).started_move_count(), 0);
}

TEST(Return, ServerAtANewAddressTransfersOnlyWhatItMissed) {
  LoadedCluster cluster;
  const PoolId pool_id = cluster.create_loaded_pool({}, 16 * kMiB);
  SimulatedServer& server = cluster.get_plain_member(pool_id);
  server.crash();
  cluster.advance_time(2s);
  server.get_options().listen_address = server.get_name() + ":7001";
  server.start();
  ASSERT_OK(cluster.verify_final_state());
  EXPECT_EQ(cluster.get_counters(pool_id).started_move_count(), 0);
  EXPECT_GT(count_copied_bytes(server), 0);
  EXPECT_LT(count_copied_bytes(server), server.get_instance()->get_store().get_used_bytes() / 10);
}

TEST(Return, MoveIsCancelledIfTheOldReplicaCatchesUpFirst) {
  LoadedCluster cluster(
      {.hardware = {.device_bytes = 4 * kGiB, .profile = kSlowHardware.profile, .emulates_device = true}});
  const PoolId pool_id = cluster.create_loaded_pool({.capacity_bytes = 64 * kMiB, .iops = 20, .p99 = 1s}, 64 * kMiB);
  SimulatedServer& server = cluster.get_plain_member(pool_id);
  server.pause();
  ASSERT_TRUE(cluster.wait_until([&] { return cluster.get_pool_status(pool_id).move_count() > 0; }, 20s));
  server.resume();
  ASSERT_OK(cluster.verify_final_state());
  EXPECT_EQ(cluster.get_counters(pool_id).cancelled_move_count(), 1);
  EXPECT_THAT(cluster.get_pool_status(pool_id).members(), Contains(server.get_name()));
}

TEST(Return, OldDiskCatchesUpEvenIfItsLedgerLacksTheGrants) {
  LoadedCluster cluster({.rack_count = 4, .servers_per_rack = 1});
  SimulatedServer& server = cluster.get_servers().back();
  const HostImage image_without_grants = server.copy_host();
  const PoolId pool_id = cluster.create_loaded_pool();
  for (const HostImage& image : {server.copy_host(), image_without_grants}) {
    cluster.advance_time(3s);
    server.crash();
    server.restore_host(image);
    server.start();
    ASSERT_OK(cluster.wait_until_settled());
    EXPECT_GT(count_copied_bytes(server), 0);
  }
  EXPECT_EQ(cluster.get_counters(pool_id).started_move_count(), 0);
  cluster.get_servers().front().crash();
  EXPECT_OK(cluster.verify_final_state());
}

TEST(Return, OnlyReplicaIsNotRecreatedEmpty) {
  LoadedCluster cluster({.rack_count = 4, .servers_per_rack = 1});
  std::map<std::string, HostImage> images;
  for (SimulatedServer& server : cluster.get_servers()) images[server.get_name()] = server.copy_host();
  const PoolId pool_id = cluster.create_pool({.capacity_bytes = kMiB, .copy_count = 1});
  ASSERT_OK(cluster.write_block(pool_id, 0, make_block(1)));
  SimulatedServer& server = cluster.get_server(cluster.get_pool_status(pool_id).members(0));
  server.crash();
  server.restore_host(images[server.get_name()]);
  server.start();
  EXPECT_TRUE(wait_for_state(cluster, pool_id, proto::POOL_STATE_UNAVAILABLE, "without the data", 10s));
  EXPECT_FALSE(cluster.read_block(pool_id, 0).ok());
}

TEST(Return, EmptyDiskIsRepairedWithoutAGracePeriod) {
  LoadedCluster cluster;
  const PoolId pool_id = cluster.create_loaded_pool();
  SimulatedServer& server = cluster.get_plain_member(pool_id);
  server.crash();
  server.get_device().restore_image({});
  server.start();
  EXPECT_OK(cluster.verify_final_state(4s));
  EXPECT_GT(cluster.get_counters(pool_id).completed_move_count(), 0);
}

TEST(Return, ServerReleasesItsGrantsAfterTheManagerHasRemovedThem) {
  LoadedCluster cluster;
  const PoolId pool_id = cluster.create_loaded_pool();
  SimulatedServer& server = cluster.get_plain_member(pool_id);
  server.pause();
  ASSERT_OK(cluster.verify_final_state());
  cluster.advance_time(11min);
  server.resume();
  EXPECT_OK(cluster.verify_final_state());
}

TEST(Return, CloneThatRunsBesideItsOriginalIsIgnored) {
  LoadedCluster cluster;
  const PoolId pool_id = cluster.create_loaded_pool();
  SimulatedServer& original = cluster.get_plain_member(pool_id);
  server::ServerOptions options = original.get_options();
  options.listen_address = "clone:7000";
  SimulatedServer clone(cluster.get_simulation(), options, {});
  clone.get_device().restore_image(original.get_device().get_image());
  cluster.advance_time(3s);
  const uint64_t revision = cluster.get_pool_layout(pool_id).revision();
  clone.start();
  cluster.advance_time(1min);
  EXPECT_EQ(cluster.get_pool_layout(pool_id).revision(), revision);
  EXPECT_OK(cluster.verify_final_state());
}

TEST(Return, StallOfEveryProcessDoesNotUseUpTheGracePeriod) {
  LoadedCluster cluster;
  const PoolId pool_id = cluster.create_loaded_pool({.p99 = 1min});
  SimulatedServer& member = cluster.get_plain_member(pool_id);
  member.pause();
  cluster.advance_time(3s);
  for (SimulatedServer& server : cluster.get_servers()) {
    if (&server != &member) server.pause();
  }
  cluster.advance_time(4s);
  for (SimulatedServer& server : cluster.get_servers()) {
    if (&server != &member) server.resume();
  }
  cluster.advance_time(500ms);
  member.resume();
  EXPECT_OK(cluster.verify_final_state());
  EXPECT_EQ(cluster.get_counters(pool_id).started_move_count(), 0);
}

TEST(Return, CleanStopExtendsTheGracePeriod) {
  for (const bool is_manager : {false, true}) {
    LoadedCluster cluster;
    const PoolId pool_id = cluster.create_loaded_pool({.p99 = 1min});
    SimulatedServer& server = is_manager ? *cluster.find_manager(pool_id) : cluster.get_plain_member(pool_id);
    cluster.run_task(server.get_instance()->prepare_shutdown());
    server.crash();
    cluster.advance_time(12s);
    server.start();
    EXPECT_OK(cluster.verify_final_state());
    EXPECT_EQ(cluster.get_counters(pool_id).started_move_count(), 0) << "is_manager=" << is_manager;
  }
}

TEST(FullFleet, RepairBorrowsTheCapacityReserveUntilAServerArrives) {
  LoadedCluster cluster({.rack_count = 3, .servers_per_rack = 1});
  const proto::Bid& totals = cluster.get_server("server-0").get_instance()->get_ledger().get_totals();
  const PoolId pool_id =
      cluster.create_loaded_pool({.capacity_bytes = totals.sellable_bytes() + kMiB, .p99 = 1min, .copy_count = 2});
  cluster.get_server("server-2").crash();
  cluster.advance_time(5s);
  ASSERT_TRUE(wait_for_state(cluster, pool_id, proto::POOL_STATE_HEALTHY, "", 20s));
  EXPECT_GT(totals.granted_bytes(), totals.sellable_bytes());
  cluster.add_server("rack-0");
  // Rebalancing would start only after 70 s.
  EXPECT_TRUE(cluster.wait_until([&] { return totals.granted_bytes() <= totals.sellable_bytes(); }, 60s));
  EXPECT_OK(cluster.verify_final_state());
}

TEST(Flapping, ServerCausesAtMostOneMovePerReplica) {
  LoadedCluster cluster({.rack_count = 4, .servers_per_rack = 2});
  const PoolId pool_id = cluster.create_loaded_pool({.capacity_bytes = 440 * kMiB});
  SimulatedServer& server = cluster.get_plain_member(pool_id);
  const size_t replica_count = server.get_instance()->get_ledger().list_movable_grants().size();
  for (int cycle = 0; cycle < 8; ++cycle) {
    server.pause();
    cluster.advance_time(10s);
    server.resume();
    cluster.advance_time(20s);
  }
  EXPECT_OK(cluster.verify_final_state());
  EXPECT_EQ(cluster.get_counters(pool_id).started_move_count(), replica_count);
}

class OneWayPartition : public testing::TestWithParam<Direction> {};
INSTANTIATE_TEST_SUITE_P(Directions, OneWayPartition, testing::Values(Direction::kIncoming, Direction::kOutgoing));

TEST_P(OneWayPartition, CausesNoRepeatedMoves) {
  LoadedCluster cluster;
  const PoolId pool_id = cluster.create_loaded_pool();
  SimulatedServer& server = cluster.get_plain_member(pool_id);
  const size_t replica_count = server.get_instance()->get_ledger().list_movable_grants().size();
  cluster.get_network().isolate({&server.get_process()}, GetParam());
  cluster.advance_time(2min);
  cluster.get_network().heal_all();
  EXPECT_OK(cluster.verify_final_state());
  EXPECT_EQ(cluster.get_counters(pool_id).started_move_count(), replica_count);
}

TEST(Drain, NeverLowersTheCopyCountAndShowsProgress) {
  LoadedCluster cluster(
      {.hardware = {.device_bytes = 4 * kGiB, .profile = kSlowHardware.profile, .emulates_device = true}});
  const PoolId pool_id = cluster.create_loaded_pool({.capacity_bytes = 48 * kMiB, .iops = 20, .p99 = 1s}, 48 * kMiB);
  SimulatedServer& server = cluster.get_plain_member(pool_id);
  ASSERT_OK(set_drain(cluster, server));
  uint32_t min_copy_count = 3;
  std::optional<TimePoint> predicted_end_time;
  ASSERT_TRUE(cluster.wait_until(
      [&] {
        const proto::PoolStatus status = cluster.get_pool_status(pool_id);
        min_copy_count = std::min(min_copy_count, status.min_copy_count());
        if (!predicted_end_time && !status.moves().empty() && status.moves(0).remaining_ms() > 0) {
          predicted_end_time = cluster.get_simulation().get_time() + status.moves(0).remaining_ms() * 1ms;
        }
        return server.get_instance()->get_ledger().get_grants().empty();
      },
      1min));
  EXPECT_EQ(min_copy_count, 3);
  ASSERT_TRUE(predicted_end_time);
  EXPECT_LT(std::chrono::abs(cluster.get_simulation().get_time() - *predicted_end_time), 2s);
  cluster.advance_time(3s);
  EXPECT_TRUE(cluster.run_task(cluster.get_admin().get_drain_status(server.get_name()))->is_drained());
  EXPECT_OK(cluster.verify_final_state());
}

TEST_P(RepairByCopyCount, DrainEmptiesAWholeRackWithTheManager) {
  LoadedCluster cluster({.rack_count = GetParam() + 1, .servers_per_rack = 3});
  const PoolId pool_id = cluster.create_loaded_pool({.copy_count = GetParam()});
  cluster.create_loaded_pool({.name = "single", .copy_count = 1});
  const auto servers = cluster.list_rack_servers(cluster.find_manager(pool_id)->get_rack());
  for (const SimulatedServer* server : servers) ASSERT_OK(set_drain(cluster, *server));
  cluster.advance_time(10s);
  for (const SimulatedServer* server : servers) {
    const auto drain = cluster.run_task(cluster.get_admin().get_drain_status(server->get_name()));
    EXPECT_TRUE(drain->is_drained()) << drain->pools_size() << " pools, " << drain->group_count() << " groups";
  }
  EXPECT_OK(cluster.verify_final_state());
}

TEST(Drain, SaysWhyItCannotFinishAndFinishesWhenAServerArrives) {
  LoadedCluster cluster({.rack_count = 3, .servers_per_rack = 1});
  const PoolId pool_id = cluster.create_loaded_pool();
  SimulatedServer& server = cluster.get_plain_member(pool_id);
  ASSERT_OK(set_drain(cluster, server));
  cluster.advance_time(3s);
  const auto drain = cluster.run_task(cluster.get_admin().get_drain_status(server.get_name()));
  ASSERT_OK(drain);
  EXPECT_THAT(drain->pools(0).blocked_reason(), HasSubstr("add servers"));
  EXPECT_EQ(cluster.get_pool_status(pool_id).state(), proto::POOL_STATE_HEALTHY);
  EXPECT_THAT(cluster.get_pool_status(pool_id).warnings(), Contains(HasSubstr("draining " + server.get_name())));
  cluster.add_server(server.get_rack());
  EXPECT_OK(cluster.verify_final_state());
}

TEST(Rebalancing, UnevenFleetWithoutArrivalsMovesNothing) {
  LoadedCluster cluster({.rack_count = 3});
  SimulatedServer& empty_server = cluster.get_servers().back();
  cluster.advance_time(500ms);
  empty_server.crash();
  const PoolId pool_id = cluster.create_loaded_pool({.capacity_bytes = 220 * kMiB});
  empty_server.start();
  cluster.advance_time(1min);
  EXPECT_EQ(cluster.get_counters(pool_id).started_move_count(), 0);
}

TEST(Rebalancing, NewServerRelievesTheLoadedOnesAndThenNothingMoves) {
  LoadedCluster cluster({.rack_count = 5});
  std::vector<PoolId> pool_ids;
  pool_ids.reserve(5);
  for (int index = 0; index < 5; ++index) {
    pool_ids.push_back(cluster.create_loaded_pool({.name = fmt::format("db-{}", index), .capacity_bytes = 130 * kMiB}));
  }
  const auto count_moves = [&] {
    uint64_t move_count = 0;
    for (const PoolId pool_id : pool_ids) move_count += cluster.get_counters(pool_id).started_move_count();
    return move_count;
  };
  cluster.advance_time(30s);
  EXPECT_EQ(count_moves(), 0);

  const SimulatedServer& added = cluster.add_server("rack-0");
  cluster.advance_time(1min);
  ASSERT_OK(cluster.verify_final_state());
  const market::Ledger& ledger = added.get_instance()->get_ledger();
  EXPECT_GT(market::get_utilization(ledger.get_bid()), 0.4);
  cluster.advance_time(15min);
  EXPECT_EQ(count_moves(), ledger.list_movable_grants().size());
}

}  // namespace
}  // namespace fedpool::simulation

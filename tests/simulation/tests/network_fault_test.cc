#include "simulation/tests/pool_test_support.h"

namespace fedpool::simulation {
namespace {

TEST(MtuBlackHole, ServerPortLeavesThePoolHealthy) {
  LoadedCluster cluster;
  const PoolId pool_id = cluster.create_loaded_pool();
  cluster.get_network().set_mtu(cluster.get_plain_member(pool_id).get_process(), 1500);
  cluster.advance_time(1min);
  EXPECT_FALSE(cluster.wait_until([&] { return !cluster.is_pool_converged(pool_id); }, 20s));
  EXPECT_OK(cluster.verify_final_state());
}

TEST(MtuBlackHole, GatewayPortCausesNoError) {
  LoadedCluster cluster;
  cluster.create_loaded_pool();
  cluster.get_network().set_mtu(cluster.get_gateways().front().get_process(), 1500);
  cluster.advance_time(40s);
  EXPECT_OK(cluster.verify_final_state());
}

// The gateway cannot reach the rack of a replica, so the shards move to the other two racks.
struct LateRack : testing::Test {
  LateRack() {
    cluster.advance_time(5s);
    for (const SimulatedServer* server : cluster.list_rack_servers(cluster.get_plain_member(pool_id).get_rack()))
      late_servers.push_back(&server->get_process());
    cluster.get_network().partition({&cluster.get_gateways().front().get_process()}, late_servers);
    cluster.advance_time(2min);
    EXPECT_GT(cluster.get_counters(pool_id).completed_move_count(), 0);
  }

  LoadedCluster cluster{{.rack_count = 3}};
  PoolId pool_id = cluster.create_loaded_pool({.copy_count = 2});
  ProcessList late_servers;
};

TEST_F(LateRack, RegainsTheVotingStandbysOfTwoCopiesSoonAfterItsRecovery) {
  cluster.get_network().heal_all();
  cluster.advance_time(90s);
  EXPECT_THAT(cluster.get_pool_status(pool_id).warnings(), testing::IsEmpty());
}

TEST_F(LateRack, IsTriedLessOftenWhileItStaysLate) {
  const auto get_config_number = [&] { return cluster.get_pool_layout(pool_id).shards(0).number(); };
  cluster.advance_time(10min);
  const uint64_t config_number = get_config_number();
  cluster.advance_time(5min);
  // A trial of each of the two servers takes six configs.
  EXPECT_LE(get_config_number() - config_number, 12);
}

struct LateServer : testing::Test {
  LateServer() { cluster.advance_time(5s); }

  [[nodiscard]] bool wait_for_evacuation() {
    return cluster.wait_until([&] { return server.get_instance()->get_ledger().get_grants().empty(); }, 3min);
  }

  void expect_no_move() {
    cluster.advance_time(1min);
    EXPECT_EQ(cluster.get_counters(pool_id).started_move_count(), 0);
  }

  void TearDown() override { EXPECT_OK(cluster.verify_final_state()); }

  LoadedCluster cluster{{.rack_count = 5}};
  PoolId pool_id = cluster.create_loaded_pool();
  SimulatedServer& server = cluster.get_plain_member(pool_id);
  SimulatedProcess& gateway = cluster.get_gateways().front().get_process();
};

TEST_F(LateServer, StallingHostIsEvacuated) {
  server.get_process().set_stalls(0.4, 20ms);
  EXPECT_TRUE(wait_for_evacuation());
}

TEST_F(LateServer, ServerThatOnlyTheManagerReachesIsEvacuated) {
  cluster.get_network().partition({&gateway}, {&server.get_process()});
  EXPECT_TRUE(wait_for_evacuation());
}

TEST_F(LateServer, ServerThatReturnsWithinEveryGracePeriodIsEvacuated) {
  TaskScope tasks;
  tasks.spawn([&]() -> Task<> {
    while (true) {
      server.pause();
      co_await sleep_for(cluster.get_simulation(), 3s);
      server.resume();
      co_await sleep_for(cluster.get_simulation(), 1s);
    }
  });
  EXPECT_TRUE(wait_for_evacuation());
  server.resume();
}

TEST_F(LateServer, OnePauseMovesNothing) {
  server.pause();
  cluster.advance_time(4s);
  server.resume();
  expect_no_move();
}

TEST_F(LateServer, SeparatePausesMoveNothing) {
  for (int index = 0; index < 3; ++index) {
    server.pause();
    for (uint64_t block_index = 1024; block_index < 16384; block_index += 8) {
      ASSERT_OK(cluster.write_block(pool_id, block_index, make_block(1)));
    }
    cluster.advance_time(2s);
    server.resume();
    cluster.advance_time(7s);
  }
  expect_no_move();
}

TEST_F(LateServer, StallingGatewayMovesNothing) {
  gateway.set_stalls(0.4, 20ms);
  expect_no_move();
}

}  // namespace
}  // namespace fedpool::simulation

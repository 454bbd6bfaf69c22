#include "pool/member.pb.h"
#include "runtime/parallel.h"
#include "simulation/tests/pool_test_support.h"

namespace fedpool::simulation {
namespace {

TEST(ServerRestart, CrashLoopDegradesThePoolUntilItEnds) {
  LoadedCluster cluster({.rack_count = 3});
  const PoolId pool_id = cluster.create_pool(kLaxPool);
  auto& servers = cluster.get_servers();
  SimulatedServer& server = cluster.find_manager(pool_id) == &servers[0] ? servers[1] : servers[0];
  for (int count = 0; count < 4; ++count) {
    server.crash();
    server.start();
    cluster.advance_time(3s);
  }
  EXPECT_EQ(cluster.get_pool_status(pool_id).state(), proto::POOL_STATE_DEGRADED);
  cluster.advance_time(25s);
  EXPECT_EQ(cluster.get_pool_status(pool_id).state(), proto::POOL_STATE_HEALTHY);
}

TEST(ServerRestart, NewManagerKeepsTheGracePeriodOfACleanStop) {
  LoadedCluster cluster({.rack_count = 4, .servers_per_rack = 3});
  const PoolId pool_id = cluster.create_loaded_pool();
  SimulatedServer* manager = cluster.find_manager(pool_id);
  std::vector<SimulatedServer*> servers = cluster.list_rack_servers(manager->get_rack());
  std::ranges::partition(servers, [&](const SimulatedServer* server) { return server != manager; });
  for (SimulatedServer* server : servers) {
    cluster.run_task(server->get_instance()->prepare_shutdown());
    server->crash();
  }
  cluster.advance_time(7500ms);
  EXPECT_EQ(cluster.get_counters(pool_id).started_move_count(), 0);
}

TEST(ServerRestart, PendingReportDoesNotDelayTheAnnouncement) {
  LoadedCluster cluster({.rack_count = 4, .servers_per_rack = 3});
  const PoolId pool_id = cluster.create_pool();
  cluster.advance_time(5s);
  SimulatedServer& member = cluster.get_plain_member(pool_id);
  cluster.get_network().isolate({&cluster.find_manager(pool_id)->get_process()});
  ASSERT_OK(member.get_instance()->confirm_disk());  // Schedules a report.
  cluster.advance_time(50ms);
  cluster.run_task(member.get_instance()->prepare_shutdown());
  member.crash();
  cluster.advance_time(2s);
  cluster.get_network().heal_all();
  cluster.advance_time(10s);
  const proto::ShardConfig config = cluster.get_pool_layout(pool_id).shards(0);
  EXPECT_TRUE(std::ranges::any_of(config.replicas(), [&](const proto::ShardMember& replica) {
    return replica.server().name() == member.get_name();
  }));
}

// The member's last report may have gone to the previous manager.
TEST(ServerRestart, AnnouncementAfterTheElectionKeepsTheGracePeriod) {
  LoadedCluster cluster({.rack_count = 4, .servers_per_rack = 3});
  const PoolId pool_id = cluster.create_loaded_pool();
  SimulatedServer& member = cluster.get_plain_member(pool_id);
  proto::AnnounceStopRequest request;
  request.set_server_id(member.get_instance()->get_ref().server_id());
  request.set_incarnation(to_number(member.get_instance()->get_incarnation()));
  const Address manager_address = cluster.find_manager(pool_id)->get_instance()->get_ref().address();
  ASSERT_OK(cluster.run_task(cluster.get_admin_endpoint().call(manager_address, request)));
  member.crash();
  cluster.advance_time(12s);
  EXPECT_EQ(cluster.get_counters(pool_id).started_move_count(), 0);
}

// The state after a destination has returned with an old disk, and a change of its move has named its new incarnation.
TEST(ServerRestart, GrantThatIsAwardedAgainGetsItsConfig) {
  LoadedCluster cluster({.rack_count = 3, .servers_per_rack = 1});
  const PoolId pool_id = cluster.create_pool();
  cluster.advance_time(5s);
  server::Server& server = *cluster.get_plain_member(pool_id).get_instance();
  ASSERT_GT(server.get_ledger().get_grants().size(), 1);
  const GrantId grant_id = server.get_ledger().get_grants().begin()->first;
  proto::ReleaseRequest request;
  request.set_server_id(server.get_ref().server_id());
  request.set_pool_id(to_number(pool_id));
  request.add_grant_ids(to_number(grant_id));
  ASSERT_OK(cluster.run_task(cluster.get_admin_endpoint().call(server.get_ref().address(), request)));
  cluster.advance_time(1min);
  EXPECT_GT(server.get_replica_host().get_status(grant_id).value().config_number, 0);
}

}  // namespace
}  // namespace fedpool::simulation

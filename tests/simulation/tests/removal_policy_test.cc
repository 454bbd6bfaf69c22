#include "admin/removal_policy.h"

#include <gmock/gmock.h>

#include "base/server_ref.h"
#include "simulation/tests/pool_test_support.h"

namespace fedpool::simulation {
namespace {

struct RemovalPolicy : testing::Test {
  RemovalPolicy() { tasks.spawn(policy.run_checks()); }

  // Cuts the power of the server. Returns its identity.
  static ServerId stop_server(SimulatedServer& server) {
    const ServerId server_id = get_server_id(server.get_instance()->get_ref());
    server.crash(CrashKind::kPowerLoss);
    return server_id;
  }

  bool is_removed(ServerId server_id) {
    return std::ranges::any_of(cluster.get_servers(), [&](SimulatedServer& server) {
      return server.is_serving() && server.get_instance()->get_membership().is_removed(server_id);
    });
  }

  LoadedCluster cluster{{.rack_count = 6, .servers_per_rack = 3}};
  admin::RemovalPolicy policy{cluster.get_admin_process(), cluster.get_admin(), 2min};
  TaskScope tasks;
};

TEST_F(RemovalPolicy, RemovesAReplacedMemberAfterItsTime) {
  const PoolId pool_id = cluster.create_loaded_pool();
  const ServerId server_id = stop_server(cluster.get_plain_member(pool_id));
  cluster.advance_time(115s);
  EXPECT_FALSE(is_removed(server_id));
  cluster.advance_time(1min);
  EXPECT_TRUE(is_removed(server_id));
  EXPECT_THAT(cluster.run_task(cluster.get_admin().list_servers()).value(), testing::SizeIs(17));
  EXPECT_OK(cluster.verify_final_state());
}

TEST_F(RemovalPolicy, StartsAgainAfterABriefReturn) {
  SimulatedServer& server = cluster.get_servers().back();
  const ServerId server_id = stop_server(server);
  cluster.advance_time(95s);
  server.start();
  cluster.advance_time(3s);
  stop_server(server);
  cluster.advance_time(115s);
  EXPECT_FALSE(is_removed(server_id));
  cluster.advance_time(1min);
  EXPECT_TRUE(is_removed(server_id));
}

TEST_F(RemovalPolicy, KeepsAServerInMaintenance) {
  SimulatedServer& server = cluster.get_servers().back();
  ASSERT_OK(cluster.run_task(cluster.get_admin().set_maintenance({.names = {server.get_name()}}, 1h)));
  const ServerId server_id = stop_server(server);
  cluster.advance_time(5min);
  EXPECT_FALSE(is_removed(server_id));
}

TEST_F(RemovalPolicy, KeepsTheServersOfAShardWithoutAMajority) {
  const proto::ShardConfig config = cluster.get_pool_layout(cluster.create_pool(kLaxPool)).shards(0);
  std::vector<ServerId> server_ids;
  for (const int index : {0, 1})
    server_ids.push_back(stop_server(cluster.get_server(config.replicas(index).server().name())));
  server_ids.push_back(stop_server(cluster.get_server(config.standbys(0).server().name())));
  cluster.advance_time(5min);
  for (const ServerId server_id : server_ids) EXPECT_FALSE(is_removed(server_id));
}

TEST_F(RemovalPolicy, KeepsAReplicaThatNoRackCanReplace) {
  const PoolId pool_id = cluster.create_pool({.capacity_bytes = kMiB, .iops = 100, .copy_count = 5});
  const std::string name = cluster.get_pool_layout(pool_id).shards(0).replicas(0).server().name();
  const std::string standby_name = cluster.get_pool_layout(pool_id).shards(0).standbys(0).server().name();
  const ServerId server_id = get_server_id(cluster.get_server(name).get_instance()->get_ref());
  for (const std::string& member_name : {name, standby_name}) {
    for (SimulatedServer* server : cluster.list_rack_servers(cluster.get_server(member_name).get_rack()))
      stop_server(*server);
  }
  cluster.advance_time(5min);
  EXPECT_FALSE(is_removed(server_id));
  EXPECT_LT(cluster.run_task(cluster.get_admin().list_servers())->size(), 18);
}

}  // namespace
}  // namespace fedpool::simulation

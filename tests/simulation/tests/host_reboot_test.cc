#include "simulation/tests/pool_test_support.h"

namespace fedpool::simulation {
namespace {

// Each rack has two hosts with two disks.
class HostReboot : public testing::Test {
 protected:
  static void configure_server(size_t server_index, server::ServerOptions& options, ServerHardware& /*hardware*/) {
    options.host = fmt::format("host-{}", server_index % 10);
    options.reboot_time = 5min;
  }

  std::vector<SimulatedServer*> cut_power(SimulatedServer& member) {
    std::vector<SimulatedServer*> servers;
    for (SimulatedServer& server : cluster_.get_servers()) {
      if (server.get_options().host == member.get_options().host) servers.push_back(&server);
    }
    for (SimulatedServer* server : servers) server->crash(CrashKind::kPowerLoss);
    return servers;
  }

  uint64_t count_moves() { return cluster_.get_counters(pool_id_).started_move_count(); }

  LoadedCluster cluster_{{.rack_count = 5, .servers_per_rack = 4, .configure_server = configure_server}};
  PoolId pool_id_ = cluster_.create_loaded_pool(kLaxPool);
};

TEST_F(HostReboot, MovesNoData) {
  const std::vector<SimulatedServer*> servers = cut_power(cluster_.get_plain_member(pool_id_));
  cluster_.advance_time(4min);
  for (SimulatedServer* server : servers) server->start();
  EXPECT_OK(cluster_.verify_final_state());
  EXPECT_EQ(count_moves(), 0);
}

TEST_F(HostReboot, MovesNoDataAfterAChangeOfTheManager) {
  cut_power(cluster_.get_plain_member(pool_id_));
  restart_server(*cluster_.find_manager(pool_id_));
  cluster_.advance_time(4min);
  ASSERT_NE(cluster_.find_manager(pool_id_), nullptr);
  EXPECT_EQ(count_moves(), 0);
}

TEST_F(HostReboot, IsRepairedAfterTheRebootTime) {
  cut_power(cluster_.get_plain_member(pool_id_));
  cluster_.advance_time(5min);
  EXPECT_OK(cluster_.verify_final_state(30s));
}

TEST_F(HostReboot, IsRepairedAtOnceAfterARemoval) {
  SimulatedServer& member = cluster_.get_plain_member(pool_id_);
  cut_power(member);
  ASSERT_OK(cluster_.run_task(cluster_.get_admin().remove_selection({.host = member.get_options().host})));
  EXPECT_OK(cluster_.verify_final_state(30s));
}

}  // namespace
}  // namespace fedpool::simulation

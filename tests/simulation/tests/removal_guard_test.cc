// `server remove` and `server drain --rack` refuse to proceed while a server's state is in doubt.

#include <gmock/gmock.h>

#include "simulation/tests/pool_test_support.h"

namespace fedpool::simulation {
namespace {

using testing::HasSubstr;

class RemovalGuard : public testing::TestWithParam<size_t> {
 protected:
  std::string remove_server(const std::string& name) {
    return get_message(cluster.run_task(cluster.get_admin().remove_server(name)));
  }

  LoadedCluster cluster{{.rack_count = 4, .servers_per_rack = GetParam()}};
  PoolId pool_id = cluster.create_pool(kLaxPool);
  SimulatedServer& server = cluster.get_server(cluster.get_pool_layout(pool_id).shards(0).replicas(0).server().name());
};

TEST_P(RemovalGuard, RefusesAServerThatOnlyTheCallerCannotReach) {
  cluster.get_network().partition({&cluster.get_admin_process()}, {&server.get_process()});
  EXPECT_THAT(remove_server(server.get_name()), HasSubstr("other servers report it as running"));
  EXPECT_TRUE(server.is_serving());
}

TEST_P(RemovalGuard, AcceptsAServerThatHasJustCrashed) {
  server.crash();
  EXPECT_EQ(remove_server(server.get_name()), "");
}

TEST_P(RemovalGuard, RefusesTheNameOfAStoppedClone) {
  const DiskImage image = server.get_device().get_image();
  SimulatedServer& clone = cluster.add_server(server.get_rack());
  clone.crash(CrashKind::kPowerLoss);
  clone.get_device().restore_image(image);
  clone.start();
  for (Duration run_time = 6s; run_time < 10s; run_time += 700ms) {
    cluster.advance_time(run_time);
    clone.crash();
    EXPECT_NE(remove_server(clone.get_name()), "");
    clone.start();
  }
  EXPECT_TRUE(server.is_serving());
}

INSTANTIATE_TEST_SUITE_P(ServersPerRack, RemovalGuard, testing::Values(1, 2));

TEST(RackDrain, ChangesNothingWhileAServerOfTheRackIsSilent) {
  LoadedCluster cluster({.rack_count = 4, .servers_per_rack = 2});
  const std::vector<SimulatedServer*> servers = cluster.list_rack_servers("rack-1");
  servers[0]->crash();
  const Status status = cluster.run_task(cluster.get_admin().set_drains({.rack = "rack-1"}, true)).status();
  EXPECT_THAT(get_message(status), HasSubstr(servers[0]->get_name()));
  EXPECT_FALSE(servers[1]->get_instance()->get_ledger().is_draining());
}

}  // namespace
}  // namespace fedpool::simulation

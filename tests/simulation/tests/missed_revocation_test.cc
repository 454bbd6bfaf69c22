#include "simulation/tests/pool_test_support.h"

namespace fedpool::simulation {
namespace {

TEST(MissedRevocation, DoesNotYieldTheRevokedGatewayCredential) {
  SimulatedCluster cluster({.rack_count = 4, .servers_per_rack = 1});
  SimulatedServer& outdated = cluster.get_server("server-3");
  const rpc::ClusterSecret secret = outdated.get_options().secret;
  admin::AdminClient client(cluster.get_admin_process(), cluster.get_admin_endpoint(),
                            {outdated.get_options().listen_address});
  const auto issue_credential = [&] {
    return cluster.run_task(client.issue_gateway_credential("host", secret)).value().text;
  };
  const std::string revoked = issue_credential();
  cluster.get_network().isolate({&outdated.get_process()});
  cluster.advance_time(1min);
  ASSERT_OK(cluster.run_task(cluster.get_admin().revoke_gateway("host")));
  cluster.advance_time(1min);
  cluster.get_network().heal_all();
  for (SimulatedServer& server : cluster.get_servers()) {
    if (&server != &outdated) cluster.get_network().partition({&outdated.get_process()}, {&server.get_process()});
  }
  EXPECT_NE(issue_credential(), revoked);
}

}  // namespace
}  // namespace fedpool::simulation

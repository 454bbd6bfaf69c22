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

}  // namespace
}  // namespace fedpool::simulation

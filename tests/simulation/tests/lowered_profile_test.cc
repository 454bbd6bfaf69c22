// Servers restart with a device profile that no longer covers their grants.

#include "simulation/tests/pool_test_support.h"

namespace fedpool::simulation {
namespace {

class LoweredProfile : public testing::Test {
 protected:
  // Checks the ledger at the first instant at which the server runs.
  void restart_with_profile(SimulatedServer& server, const DeviceProfile& profile) {
    server.get_options().profile = profile;
    restart_server(server);
    ASSERT_TRUE(cluster_.wait_until([&] { return server.is_serving(); }, 10s, 10us));
    const proto::Bid& totals = server.get_instance()->get_ledger().get_totals();
    EXPECT_LE(totals.granted_iops(), totals.device_iops());
  }

  LoadedCluster cluster_{
      {.rack_count = 6,
       .servers_per_rack = 1,
       .hardware = {.profile = {.iops = 5000, .bandwidth_bytes_per_second = kGiB, .latency = 100us}}}};
  PoolId pool_id_ = cluster_.create_loaded_pool({.iops = 7500, .p99 = 1s});
};

TEST_F(LoweredProfile, ReplicasMoveUntilThePoolHasItsIopsAgain) {
  const auto granted_iops = cluster_.get_pool_status(pool_id_).granted_iops();
  restart_with_profile(cluster_.get_plain_member(pool_id_), {5000, 1000 * kIoUnitBytes, 100us});
  cluster_.advance_time(5s);
  ASSERT_OK(cluster_.verify_final_state());
  EXPECT_GT(cluster_.get_counters(pool_id_).started_move_count(), 0);
  EXPECT_EQ(cluster_.get_pool_status(pool_id_).granted_iops(), granted_iops);
}

TEST_F(LoweredProfile, PoolIsDegradedWhileTheFleetLacksTheIops) {
  for (const double iops : {1000, 5000}) {
    for (SimulatedServer& server : cluster_.get_servers()) {
      restart_with_profile(server, {iops, kGiB, 100us});
      cluster_.advance_time(10s);
    }
    if (iops == 1000)
      EXPECT_TRUE(wait_for_state(cluster_, pool_id_, proto::POOL_STATE_DEGRADED, "below the target", 1s));
  }
  EXPECT_OK(cluster_.verify_final_state());
}

}  // namespace
}  // namespace fedpool::simulation

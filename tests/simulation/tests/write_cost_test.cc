// Servers that sell the true cost of their writes.

#include "shaper/write_cost.h"

#include "simulation/tests/pool_test_support.h"

namespace fedpool::simulation {
namespace {

ClusterOptions make_options(std::optional<market::WriteCostSetting> write_cost) {
  return {.rack_count = 6,
          .servers_per_rack = 1,
          .hardware = {.profile = {.iops = 5000, .bandwidth_bytes_per_second = kGiB, .latency = 100us}},
          .write_cost = write_cost};
}

double sum_granted_iops(LoadedCluster& cluster) {
  double sum = 0;
  for (SimulatedServer& server : cluster.get_servers()) {
    const proto::Bid& totals = server.get_instance()->get_ledger().get_totals();
    EXPECT_LE(totals.granted_iops(), totals.device_iops());
    sum += totals.granted_iops();
  }
  return sum;
}

double compute_cost(const PoolOptions& options) {
  return shaper::compute_target_iops(options.to_target(), shaper::kStoreWriteSurcharge);
}

void restart_servers(LoadedCluster& cluster, std::optional<market::WriteCostSetting> write_cost) {
  for (SimulatedServer& server : cluster.get_servers()) {
    server.get_options().write_cost = write_cost;
    restart_server(server);
    ASSERT_TRUE(cluster.wait_until([&] { return server.is_serving(); }, 10s, 10us));
    sum_granted_iops(cluster);
    cluster.advance_time(10s);
  }
}

TEST(WriteCost, GrantsFollowTheRequestSizeInBothDirections) {
  LoadedCluster cluster(make_options(std::nullopt));
  PoolOptions options{.iops = 3000, .p99 = 1s};
  cluster.create_loaded_pool(options);
  for (const uint64_t request_bytes : {kIoUnitBytes, kBlockBytes, 64 * kKiB}) {
    options.request_bytes = request_bytes;
    ASSERT_OK(set_target(cluster, options));
    cluster.advance_time(10s);
    EXPECT_NEAR(sum_granted_iops(cluster), compute_cost(options), 1);
  }
  EXPECT_OK(cluster.verify_final_state());
}

TEST(WriteCost, RaisedCostNeverOvercommitsAndDegradesAPoolThatNoLongerFits) {
  LoadedCluster cluster(make_options(market::WriteCostSetting{1}));
  PoolOptions options{.iops = 10'000, .p99 = 1s};
  const PoolId pool_id = cluster.create_loaded_pool(options);
  restart_servers(cluster, std::nullopt);
  EXPECT_NEAR(sum_granted_iops(cluster), 20'000, 1);
  EXPECT_EQ(cluster.get_counters(pool_id).started_move_count(), 0);

  restart_servers(cluster, market::WriteCostSetting());
  EXPECT_TRUE(wait_for_state(cluster, pool_id, proto::POOL_STATE_DEGRADED, "below the target", 1s));
  options.iops = 5000;
  ASSERT_OK(set_target(cluster, options));
  ASSERT_OK(cluster.verify_final_state());
  EXPECT_NEAR(sum_granted_iops(cluster), compute_cost(options), 1);
}

TEST(WriteCost, FleetThatIsSoldUpToItsReserveRepairsARack) {
  LoadedCluster cluster(make_options(std::nullopt));
  PoolOptions options{.iops = 6100, .p99 = 1s};
  EXPECT_THAT(
      cluster.run_task(cluster.get_admin().create_and_assess_pool("db", options.to_target(), {})).status().ToString(),
      testing::HasSubstr("lower --iops to 5792"));
  options.iops = 5792;
  ASSERT_OK(cluster.run_task(cluster.get_admin().create_and_assess_pool("db", options.to_target(), {})));
  const PoolId pool_id = cluster.create_loaded_pool(options);
  SimulatedServer& server = cluster.get_plain_member(pool_id);
  server.crash();
  EXPECT_TRUE(wait_for_replacement(cluster, pool_id, server, 300s));
}

}  // namespace
}  // namespace fedpool::simulation

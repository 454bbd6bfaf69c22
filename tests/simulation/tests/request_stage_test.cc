// The stages among which a gateway divides the latency of its requests.

#include <gtest/gtest.h>

#include <numeric>

#include "simulation/tests/pool_test_support.h"

namespace fedpool::simulation {
namespace {

using traffic::Stage;

TEST(RequestStages, MatchTheLatenciesOfTheLinksAndDevicesAndAddUpToTheTotal) {
  SimulatedCluster cluster;
  const PoolId pool_id = cluster.create_pool({.p99 = 100ms});
  cluster.get_network().get_conditions() = {.min_latency = 1ms, .max_latency = 1ms};
  for (SimulatedServer& server : cluster.get_servers())
    server.get_device().get_options().min_latency = server.get_device().get_options().max_latency = 3ms;
  constexpr int kRequestCount = 200;
  Duration write_time{};
  for (int index = 0; index < kRequestCount; ++index) {
    const TimePoint start_time = cluster.get_admin_process().get_time();
    ASSERT_OK(cluster.write_block(pool_id, index, make_block(1)));
    if (index > 0) write_time += cluster.get_admin_process().get_time() - start_time;
    cluster.advance_time(500ms);
    ASSERT_OK(cluster.read_block(pool_id, index).status());
  }
  cluster.advance_time(2s);

  const traffic::StageHistogram histogram = cluster.get_gateways().front().get_stages().get_histograms().at("db");
  traffic::StageTotals reads;
  traffic::StageTotals writes;
  for (const traffic::StageTotals& bucket : histogram.reads) reads.add_totals(bucket);
  for (const traffic::StageTotals& bucket : histogram.writes) writes.add_totals(bucket);
  for (const traffic::StageTotals& totals : {reads, writes}) {
    const auto get_mean_ms = [&](Stage stage) {
      return 1e3 * to_seconds(totals.times.get_time(stage)) / kRequestCount;
    };
    EXPECT_EQ(totals.request_count, kRequestCount);
    EXPECT_NEAR(get_mean_ms(Stage::kLink), 2, 0.1);
    EXPECT_NEAR(get_mean_ms(Stage::kDevice), 3, 0.1);
    for (const Stage stage : {Stage::kGateway, Stage::kBudget, Stage::kServerQueue, Stage::kStore})
      EXPECT_LT(get_mean_ms(stage), 0.5) << traffic::kStageNames[static_cast<size_t>(stage)];
  }
  EXPECT_GT(writes.times.get_time(Stage::kFailover), 0s) << "the first write of a shard takes it over";
  EXPECT_NEAR(to_seconds(std::reduce(writes.times.begin(), writes.times.end())), to_seconds(write_time), 0.05);
}

}  // namespace
}  // namespace fedpool::simulation

// The configs that follow the failure or return of a rack must not all be issued at once.

#include "simulation/tests/pool_test_support.h"

namespace fedpool::simulation {
namespace {

constexpr Duration kSampleInterval = 100ms;

class ConfigPacing : public testing::Test {
 protected:
  void SetUp() override {
    cluster.advance_time(10s);
    const proto::PoolLayout layout = cluster.get_pool_layout(pool_id);
    for (const proto::ShardMember& replica : layout.shards(0).replicas()) {
      if (replica.server().rack() != cluster.find_manager(pool_id)->get_rack())
        rack = cluster.list_rack_servers(replica.server().rack());
    }
  }

  // Returns the highest number of shards that got a new config within one kSampleInterval.
  int measure_peak_config_count(Duration duration) {
    int peak_count = 0;
    proto::PoolLayout layout = cluster.get_pool_layout(pool_id);
    for (Duration elapsed_time = 0s; elapsed_time < duration; elapsed_time += kSampleInterval) {
      cluster.advance_time(kSampleInterval);
      const proto::PoolLayout previous = std::exchange(layout, cluster.get_pool_layout(pool_id));
      int count = 0;
      for (int index = 0; index < layout.shards_size(); ++index)
        count += layout.shards(index).number() != previous.shards(index).number() ? 1 : 0;
      peak_count = std::max(peak_count, count);
    }
    return peak_count;
  }

  uint64_t count_started_moves() { return cluster.get_counters(pool_id).started_move_count(); }

  LoadedCluster cluster{{.rack_count = 6, .servers_per_rack = 4}};
  PoolId pool_id = cluster.create_loaded_pool({.capacity_bytes = 256 * kMiB, .p99 = 200ms});
  int shard_count = cluster.get_pool_layout(pool_id).shards_size();
  std::vector<SimulatedServer*> rack;
};

TEST_F(ConfigPacing, RackThatIsPausedRepeatedlyCausesNoBurst) {
  for (int cycle = 0; cycle < 3; ++cycle) {
    for (SimulatedServer* server : rack) server->pause();
    EXPECT_LE(measure_peak_config_count(2500ms), shard_count / 8);
    for (SimulatedServer* server : rack) server->resume();
    EXPECT_LE(measure_peak_config_count(5s), shard_count / 8);
    EXPECT_TRUE(cluster.is_pool_converged(pool_id));
  }
  EXPECT_EQ(count_started_moves(), 0);
  EXPECT_OK(cluster.verify_final_state());
}

TEST_F(ConfigPacing, RackThatIsRestartedRepeatedlyCausesNoBurst) {
  for (int cycle = 0; cycle < 2; ++cycle) {
    for (SimulatedServer* server : rack) server->crash();
    EXPECT_LE(measure_peak_config_count(2500ms), shard_count / 8);
    for (SimulatedServer* server : rack) server->start();
    EXPECT_LE(measure_peak_config_count(5s), shard_count / 8);
    EXPECT_TRUE(cluster.is_pool_converged(pool_id));
  }
  EXPECT_EQ(count_started_moves(), 0);
  EXPECT_OK(cluster.verify_final_state());
}

TEST_F(ConfigPacing, RepairOnIdleHostsIsNotDelayed) {
  for (SimulatedServer* server : rack) server->crash();
  ASSERT_TRUE(cluster.wait_until([&] { return count_started_moves() > 0; }, 8s));
  cluster.advance_time(200ms);
  const uint64_t early_count = count_started_moves();
  EXPECT_OK(cluster.verify_final_state());
  EXPECT_EQ(early_count, count_started_moves());
}

TEST_F(ConfigPacing, RepairOnContendedHostsIsSpreadAndEnds) {
  for (SimulatedServer& server : cluster.get_servers()) server.get_process().set_stalls(0.5, 2ms);
  for (SimulatedServer* server : rack) server->crash();
  EXPECT_LE(measure_peak_config_count(18s), shard_count / 8);
  EXPECT_TRUE(cluster.is_pool_converged(pool_id));
  EXPECT_OK(cluster.verify_final_state());
}

TEST(RackFailureInALargeFleet, FirstSilentMemberRevealsTheOthers) {
  const LargeFleetMode large_fleet_mode;
  LoadedCluster cluster({.rack_count = 5, .servers_per_rack = 12});
  const PoolId pool_id = cluster.create_pool({.capacity_bytes = 1024 * kMiB});
  const bool has_manager = cluster.find_manager(pool_id)->get_rack() == "rack-0";
  const std::vector<SimulatedServer*> rack = cluster.list_rack_servers(has_manager ? "rack-1" : "rack-0");
  // Gives the heartbeats of each member another phase.
  for (SimulatedServer* server : rack) {
    restart_server(*server);
    cluster.advance_time(17s);
  }
  ASSERT_TRUE(cluster.is_pool_converged(pool_id));
  for (SimulatedServer* server : rack) server->pause();
  ASSERT_TRUE(wait_for_state(cluster, pool_id, proto::POOL_STATE_DEGRADED, "have 2 of 3 copies", 10s));
  cluster.advance_time(2s);
  const std::string early_reason = cluster.get_pool_status(pool_id).reasons(0);
  cluster.advance_time(10s);
  EXPECT_EQ(early_reason, cluster.get_pool_status(pool_id).reasons(0));
}

}  // namespace
}  // namespace fedpool::simulation

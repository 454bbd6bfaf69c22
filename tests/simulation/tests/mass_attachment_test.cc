// On servers that lack processor time, attachments and a cold start must slow down, not fail, and must move no data.

#include "simulation/runtime/shared_resources.h"
#include "simulation/tests/pool_test_support.h"

namespace fedpool::simulation {
namespace {

uint64_t get_seed() { return GTEST_FLAG_GET(shuffle) ? testing::UnitTest::GetInstance()->random_seed() : 1; }

// The parameter is the time in milliseconds for which each event loop iteration of a server waits for a core.
class StarvedServers : public testing::TestWithParam<int> {
 protected:
  static constexpr size_t kGatewayCount = 8;
  static constexpr size_t kPoolCount = 3;
  static constexpr uint64_t kWriteCount = 4;

  void SetUp() override {
    for (SimulatedServer& server : cluster.get_servers())
      server.get_process().set_processors(&processors.emplace_back(1));
    for (size_t index = 0; index < kPoolCount; ++index) {
      const std::string name = fmt::format("pool-{}", index);
      pool_ids.push_back(cluster.create_pool({.name = name, .p99 = 100ms, .volume_bytes = 0}));
      for (const SimulatedGateway& gateway : cluster.get_gateways())
        ASSERT_OK(
            cluster.run_task(cluster.get_admin().create_volume(name, gateway.get_process().get_name(), 4 * kMiB)));
    }
    cluster.get_network().get_conditions().is_local = false;
    cluster.advance_time(2min);
  }

  Task<> run_guest(SimulatedGateway& gateway, std::string pool_name) {
    const std::string volume_name = gateway.get_process().get_name();
    for (uint64_t index = 0; index < kWriteCount; ++index) {
      const Buffer data = Buffer::copy_from(make_block(index + 1));
      EXPECT_OK(co_await gateway.write(pool_name, volume_name, index * 64 * kKiB, data));
    }
    --guest_count;
  }

  void start_guests() {
    for (SimulatedGateway& gateway : cluster.get_gateways()) {
      for (size_t index = 0; index < kPoolCount; ++index) {
        ++guest_count;
        gateway.get_tasks().spawn(run_guest(gateway, fmt::format("pool-{}", index)));
      }
    }
  }

  void starve_servers(Duration duration) {
    for (Duration elapsed_time = 0s; elapsed_time < duration; elapsed_time += 10ms) {
      const TimePoint now = cluster.get_simulation().get_time();
      for (SharedProcessors& core : processors) {
        const TimePoint end_time = now + cluster.get_simulation().get_random().add_jitter(GetParam() * 1ms);
        core.reserve_core(std::max<Duration>(0s, end_time - core.reserve_core(0s, now)), now);
      }
      cluster.advance_time(10ms);
    }
  }

  void expect_no_move() {
    EXPECT_TRUE(cluster.wait_until([&] { return guest_count == 0; }, 1min));
    cluster.advance_time(1min);
    for (const PoolId pool_id : pool_ids) EXPECT_EQ(cluster.get_counters(pool_id).started_move_count(), 0);
  }

  std::deque<SharedProcessors> processors;
  LoadedCluster cluster{{.seed = get_seed(), .rack_count = 6, .servers_per_rack = 4, .gateway_count = kGatewayCount}};
  std::vector<PoolId> pool_ids;
  size_t guest_count = 0;
};

TEST_P(StarvedServers, AttachVolumes) {
  start_guests();
  starve_servers(90s);
  expect_no_move();
}

TEST_P(StarvedServers, CompleteAColdStart) {
  start_guests();
  ASSERT_TRUE(cluster.wait_until([&] { return guest_count == 0; }, 10s));
  for (SimulatedServer& server : cluster.get_servers()) server.crash();
  for (SimulatedServer& server : cluster.get_servers()) server.start();
  ASSERT_TRUE(cluster.wait_until(
      [&] { return std::ranges::all_of(cluster.get_servers(), &SimulatedServer::is_serving); }, 10s, 100us));
  start_guests();
  starve_servers(90s);
  expect_no_move();
}

INSTANTIATE_TEST_SUITE_P(QueueDelays, StarvedServers, testing::Values(500, 1000, 2000));

// A busy server, such as the manager of a large pool, gets no more processor time than an idle one on the same cores.
TEST(StarvedServer, KeepsItsReplicasWhileItAnswers) {
  SharedProcessors core{1};
  LoadedCluster cluster({.seed = get_seed(), .rack_count = 6, .servers_per_rack = 2});
  const PoolId pool_id = cluster.create_pool(kLaxPool);
  cluster.advance_time(2min);
  cluster.get_plain_member(pool_id).get_process().set_processors(&core);
  for (Duration elapsed_time = 0s; elapsed_time < 3min; elapsed_time += 10ms) {
    const TimePoint now = cluster.get_simulation().get_time();
    const Duration delay = std::min<Duration>(elapsed_time / 30, 4s);
    core.reserve_core(std::max<Duration>(0s, now + delay - core.reserve_core(0s, now)), now);
    cluster.advance_time(10ms);
  }
  cluster.advance_time(20s);
  EXPECT_EQ(cluster.get_counters(pool_id).started_move_count(), 0);
}

}  // namespace
}  // namespace fedpool::simulation

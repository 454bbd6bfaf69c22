// An overload of the whole fleet must end by itself, and must not be taken for a failure.

#include "simulation/runtime/shared_resources.h"
#include "simulation/tests/pool_test_support.h"

namespace fedpool::simulation {
namespace {

enum class Resource { kProcessors, kLinks };

// A neighbour keeps the queue of each rack's processors or uplink filled to the given delay.
class Overload : public testing::TestWithParam<std::tuple<Resource, int>> {
 protected:
  static constexpr size_t kRackCount = 6;

  struct RackResources {
    SharedProcessors processors{1};
    SharedLink link{125e6};
  };

  void SetUp() override {
    for (size_t index = 0; index < cluster.get_servers().size(); ++index) {
      SimulatedProcess& process = cluster.get_servers()[index].get_process();
      process.set_processors(&racks.at(index % kRackCount).processors);
      process.set_link(&racks.at(index % kRackCount).link);
    }
    for (const uint32_t copy_count : {2, 3, 3, 5}) {
      pool_ids.push_back(cluster.create_loaded_pool(
          {.name = fmt::format("pool-{}", pool_ids.size()), .p99 = 20ms, .copy_count = copy_count}));
    }
  }

  void fill_queues(Resource resource, Duration delay) {
    const TimePoint now = cluster.get_simulation().get_time();
    for (RackResources& rack : racks) {
      const TimePoint end_time = now + cluster.get_simulation().get_random().add_jitter(delay);
      if (resource == Resource::kProcessors) {
        rack.processors.reserve_core(std::max<Duration>(0s, end_time - rack.processors.reserve_core(0s, now)), now);
      } else {
        LinkQueue& queue = rack.link.outgoing;
        const Duration gap = std::max<Duration>(0s, end_time - queue.transmit_bytes(0, now));
        queue.transmit_bytes(static_cast<size_t>(to_seconds(gap) * queue.get_bytes_per_second()), now);
      }
    }
  }

  std::array<RackResources, kRackCount> racks;
  LoadedCluster cluster{{.seed = GTEST_FLAG_GET(shuffle) ? testing::UnitTest::GetInstance()->random_seed() : 1U,
                         .rack_count = kRackCount,
                         .servers_per_rack = 3}};
  std::vector<PoolId> pool_ids;
};

TEST_P(Overload, EndsWithinTenSecondsAndMovesNoData) {
  const auto [resource, delay_ms] = GetParam();
  for (Duration elapsed_time = 0s; elapsed_time < 30s; elapsed_time += 10ms) {
    fill_queues(resource, delay_ms * 1ms);
    cluster.advance_time(10ms);
  }
  cluster.advance_time(delay_ms * 1500us + 10s);
  for (const PoolId pool_id : pool_ids) {
    for (uint64_t block_index = 1000; block_index < 2000; block_index += 16) {
      const TimePoint start_time = cluster.get_simulation().get_time();
      ASSERT_OK(cluster.write_block(pool_id, block_index, make_block(1)));
      ASSERT_LT(to_seconds(cluster.get_simulation().get_time() - start_time), 0.02);
    }
  }
  ASSERT_OK(cluster.wait_until_settled());
  for (const PoolId pool_id : pool_ids) {
    EXPECT_EQ(cluster.get_counters(pool_id).started_move_count(), 0);
    VerifiedTenant& tenant = cluster.get_tenant(pool_id);
    tenant.stop_traffic();
    EXPECT_FALSE(absl::IsDataLoss(tenant.get_traffic_status()));
    EXPECT_OK(cluster.run_task(tenant.verify_all_blocks(cluster.get_gateways().front())));
  }
}

INSTANTIATE_TEST_SUITE_P(QueueDelays, Overload,
                         testing::Combine(testing::Values(Resource::kProcessors, Resource::kLinks),
                                          testing::Values(50, 300, 1000, 3000)));

// From one moment to the next, each event loop iteration in one rack waits for `delay`.
uint64_t count_moves_in_rack_overload(Duration delay) {
  SharedProcessors processors{1};
  LoadedCluster cluster({.rack_count = 6, .servers_per_rack = 2});
  const PoolId pool_id = cluster.create_pool(kLaxPool);
  const std::string rack = cluster.get_server(cluster.get_pool_status(pool_id).members(0)).get_rack();
  for (SimulatedServer& server : cluster.get_servers()) {
    if (server.get_rack() == rack) server.get_process().set_processors(&processors);
  }
  for (Duration elapsed_time = 0s; elapsed_time < 1min; elapsed_time += 10ms) {
    const TimePoint now = cluster.get_simulation().get_time();
    processors.reserve_core(std::max<Duration>(0s, now + delay - processors.reserve_core(0s, now)), now);
    cluster.advance_time(10ms);
  }
  cluster.advance_time(20s);
  return cluster.get_counters(pool_id).started_move_count();
}

TEST(OverloadedRack, KeepsItsReplicas) { EXPECT_EQ(count_moves_in_rack_overload(3s), 0); }

// The links close before the first late answer, so only a datagram shows that the rack is running.
TEST(OverloadedRack, KeepsItsReplicasAlthoughItsLinksClose) { EXPECT_EQ(count_moves_in_rack_overload(4s), 0); }

TEST(OverloadedRack, KeepsItsReplicasInALargeFleet) {
  const LargeFleetMode large_fleet_mode;
  EXPECT_EQ(count_moves_in_rack_overload(12s), 0);
}

// Each rack is one host with eight servers.
struct SlowHost : testing::Test {
  static constexpr size_t kHostCount = 5;

  SlowHost() { cluster.advance_time(15s); }

  void TearDown() override { EXPECT_OK(cluster.verify_final_state()); }

  [[nodiscard]] bool wait_for_move(Duration timeout) {
    return cluster.wait_until([&] { return cluster.get_counters(pool_id).started_move_count() > 0; }, timeout, 100ms);
  }

  // Keeps `delay` in the queue of the server's link, until the first move or `timeout`.
  [[nodiscard]] bool wait_for_move_with_link_delay(Duration delay, Duration timeout) {
    server.get_process().set_link(&link);
    for (Duration elapsed_time = 0s; elapsed_time < timeout; elapsed_time += 100ms) {
      const TimePoint now = cluster.get_simulation().get_time();
      const Duration gap = std::max<Duration>(0s, delay - link.outgoing.get_backlog(now));
      link.outgoing.transmit_bytes(static_cast<size_t>(to_seconds(gap) * link.outgoing.get_bytes_per_second()), now);
      if (wait_for_move(100ms)) return true;
    }
    return false;
  }

  SharedLink link{125e6};
  LoadedCluster cluster{{.rack_count = kHostCount,
                         .servers_per_rack = 8,
                         .configure_server = [](size_t index, server::ServerOptions& options, ServerHardware&) {
                           options.host_id = 1 + index % kHostCount;
                         }}};
  PoolId pool_id = cluster.create_loaded_pool();
  SimulatedServer& server = cluster.get_plain_member(pool_id);
};

TEST_F(SlowHost, IsEvacuatedAfterATimeThatGrowsWithItsServers) {
  server.get_process().set_stalls(0.4, 20ms);
  EXPECT_FALSE(wait_for_move(110s));
  EXPECT_TRUE(wait_for_move(1min));
}

TEST_F(SlowHost, WhoseLinkQueuesLongerThanAConnectionAttemptIsRepairedLater) {
  EXPECT_FALSE(wait_for_move_with_link_delay(3500ms, 1min));
  EXPECT_TRUE(wait_for_move_with_link_delay(3500ms, 2min));
}

TEST(LargeFleet, RepairsAKilledServerSoonerThanASilentOne) {
  const LargeFleetMode large_fleet_mode;
  for (const auto& [crash_kind, timeout] : {std::pair(CrashKind::kKill, 15s), {CrashKind::kPowerLoss, 30s}}) {
    LoadedCluster cluster({.rack_count = 6});
    const PoolId pool_id = cluster.create_pool(kLaxPool);
    cluster.advance_time(2min);
    cluster.get_plain_member(pool_id).crash(crash_kind);
    EXPECT_TRUE(cluster.wait_until([&] { return cluster.get_counters(pool_id).started_move_count() > 0; }, timeout));
  }
}

}  // namespace
}  // namespace fedpool::simulation

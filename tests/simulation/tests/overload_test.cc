// An overload of the whole fleet must end by itself, and must not be taken for a failure.

#include <gtest/gtest-spi.h>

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

// The links close before the first late answer, and the grace period ends before a new link has one.
TEST(KnownIssue, OverloadedRackIsRepairedAsAFailedOne) {
  const uint64_t move_count = count_moves_in_rack_overload(4s);
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(move_count, 0), "move_count");
}

}  // namespace
}  // namespace fedpool::simulation

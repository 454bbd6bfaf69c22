#include "replication/scrub.h"

#include "simulation/tests/pool_test_support.h"

namespace fedpool::simulation {
namespace {

TEST(ScrubPass, ResumesAfterARestart) {
  LoadedCluster cluster({.rack_count = 3, .servers_per_rack = 1, .hardware = kSlowHardware});
  const PoolId pool_id = cluster.create_loaded_pool(kLaxPool, kLaxPool.capacity_bytes);
  cluster.get_tenant(pool_id).stop_traffic();
  SimulatedServer& server = cluster.get_plain_member(pool_id);
  const auto get_progress = [&] { return server.get_instance()->get_replica_host().get_scrub_progress(); };
  ASSERT_TRUE(cluster.wait_until([&] { return get_progress().percent >= 30; }, 20min, 100ms));
  const replication::ScrubProgress progress = get_progress();
  cluster.advance_time(1s);

  restart_server(server);
  ASSERT_TRUE(cluster.wait_until([&] { return server.is_serving(); }, 10s));
  EXPECT_EQ(get_progress().percent, progress.percent);
  cluster.advance_time(65s);
  EXPECT_TRUE(get_progress().percent >= progress.percent + 30 ||
              get_progress().completion_time_s > progress.completion_time_s);
}

TEST(ScrubPass, OfABusyServerIsNotFasterThanOneReadInFiveSeconds) {
  LoadedCluster cluster({.rack_count = 3, .servers_per_rack = 1, .hardware = kSlowHardware});
  const PoolId pool_id = cluster.create_loaded_pool(kLaxPool, kLaxPool.capacity_bytes);
  const shaper::Shaper& shaper = cluster.get_plain_member(pool_id).get_instance()->get_shaper();
  const double& scrub_units = shaper.get_delivered_units()[static_cast<size_t>(shaper::IoClass::kScrub)];
  const double initial_units = scrub_units;
  cluster.advance_time(60s);
  EXPECT_GT(scrub_units, initial_units);
  EXPECT_LE(scrub_units, initial_units + 2 * 13);  // A read has less than two units.
}

TEST(ScrubPass, OfAFullDiskEndsWithinItsPeriod) {
  constexpr uint64_t kUsedBytes = 1'500'000'000'000;
  for (const Duration read_duration : {100us, 2000us, 5000us}) {
    const Duration interval =
        replication::compute_scrub_interval(read_duration, kIoUnitBytes, kUsedBytes, /*is_idle=*/false);
    EXPECT_GT(interval, read_duration);
    EXPECT_LE(interval * (kUsedBytes / kIoUnitBytes), replication::kScrubPeriod);
  }
}

TEST(ScrubPass, EndsWithinItsPeriodAtAHighLatencyAndAfterADowntime) {
  constexpr uint64_t kUsedBytes = 1'500'000'000'000;
  for (const Duration downtime : {0h, 72h}) {
    for (const Duration latency : {1ms, 10ms, 30ms}) {
      replication::ScrubPacer pacer;
      pacer.resume_pass(TimePoint(), 0, kUsedBytes);
      TimePoint time = TimePoint() + downtime;
      for (uint64_t read_bytes = 0; read_bytes < kUsedBytes;) {
        const uint64_t step_bytes = pacer.get_read_count() * kIoUnitBytes;
        time = std::max(time + latency, pacer.record_step(time, latency, step_bytes, kUsedBytes, /*is_idle=*/false));
        read_bytes += step_bytes;
      }
      EXPECT_LE(time - TimePoint(), replication::kScrubPeriod) << latency / 1ms;
    }
  }
}

}  // namespace
}  // namespace fedpool::simulation

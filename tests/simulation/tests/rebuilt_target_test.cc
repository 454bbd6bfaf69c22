// The rebuild of a pool's group while its raised target is unmet.

#include "simulation/tests/pool_test_support.h"

namespace fedpool::simulation {
namespace {

// The parameter is the number of voters that survive.
class RebuildWithUnmetTarget : public testing::TestWithParam<size_t> {};

INSTANTIATE_TEST_SUITE_P(SurvivorCounts, RebuildWithUnmetTarget, testing::Values(0, 1));

TEST_P(RebuildWithUnmetTarget, KeepsThePreviousCapacity) {
  LoadedCluster cluster({.rack_count = 10, .servers_per_rack = 2});
  PoolOptions options{.capacity_bytes = 64 * kMiB, .iops = 100, .p99 = 500ms, .copy_count = 5, .volume_bytes = kMiB};
  const PoolId pool_id = cluster.create_pool(options);
  options.iops = 3'000'000;
  ASSERT_OK(set_target(cluster, options));
  cluster.advance_time(30s);
  const auto lacks_capacity = [&] {
    std::map<uint32_t, uint64_t> bytes_by_shard;
    for (SimulatedServer& server : cluster.get_servers()) {
      if (server.get_instance() == nullptr) continue;
      for (const auto& [grant_id, grant] : server.get_instance()->get_ledger().get_grants()) {
        uint64_t& bytes = bytes_by_shard[grant.shard_index()];
        if (!grant.is_standby()) bytes = std::max(bytes, grant.capacity_bytes());
      }
    }
    uint64_t held_bytes = 0;
    for (const auto& [shard_index, bytes] : bytes_by_shard) held_bytes += bytes;
    return held_bytes < options.capacity_bytes;
  };
  ASSERT_FALSE(lacks_capacity());
  ASSERT_EQ(cluster.get_pool_status(pool_id).state(), proto::POOL_STATE_DEGRADED);
  std::vector<SimulatedServer*> voters = list_voters(cluster, pool_id);
  voters.resize(voters.size() - GetParam());
  for (SimulatedServer* voter : voters) voter->crash();
  for (SimulatedServer* voter : voters) ASSERT_OK(cluster.remove_all_identities(voter->get_name()));
  ASSERT_OK(cluster.recover());
  EXPECT_FALSE(cluster.wait_until(lacks_capacity, 2min, 100ms));
  EXPECT_OK(cluster.run_task(cluster.get_admin().create_volume("db", "large", 60 * kMiB)));
}

}  // namespace
}  // namespace fedpool::simulation

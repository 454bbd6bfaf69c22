// A new pool gets resources that the placement of other pools has stranded.

#include <gtest/gtest-spi.h>

#include "simulation/tests/pool_test_support.h"

namespace fedpool::simulation {
namespace {

void configure_server(size_t index, server::ServerOptions& /*options*/, ServerHardware& hardware) {
  hardware.device_bytes = (index < 3 ? 512 : 128) * kMiB;
  hardware.profile.iops = index < 3 ? 1000 : 2000;
}

// Three large servers have sold their IOPS before three small, fast ones arrive.
class StrandedFleet : public testing::Test {
 protected:
  StrandedFleet() {
    for (const char* rack : {"rack-0", "rack-1", "rack-2"}) cluster_.add_server(rack);
    cluster_.advance_time(2s);  // Less than the delay of rebalancing.
  }

  Status request_pool(const PoolOptions& options, bool is_dry_run = false) {
    return cluster_.run_task(cluster_.get_admin().create_pool(options.name, options.to_target(), is_dry_run)).status();
  }

  uint64_t count_moves() { return cluster_.get_counters(dense_id_).started_move_count(); }

  LoadedCluster cluster_{{.rack_count = 3, .servers_per_rack = 1, .configure_server = configure_server}};
  PoolId dense_id_ = cluster_.create_loaded_pool({.capacity_bytes = 64 * kMiB, .iops = 1350, .p99 = 1s});
  PoolOptions sparse_{.name = "archive", .capacity_bytes = 400 * kMiB, .iops = 600, .p99 = 1s};
};

TEST_F(StrandedFleet, CreationMovesOnlyAsManyReplicasAsItNeeds) {
  cluster_.create_loaded_pool(sparse_);
  EXPECT_GT(count_moves(), 0);
  EXPECT_LT(count_moves(), 2 * cluster_.get_pool_status(dense_id_).shard_count());
  EXPECT_OK(cluster_.verify_final_state());
}

TEST_F(StrandedFleet, DryRunAndTargetThatCannotFitMoveNothing) {
  EXPECT_OK(request_pool(sparse_, /*is_dry_run=*/true));
  sparse_.capacity_bytes = 600 * kMiB;
  EXPECT_THAT(request_pool(sparse_), has_error(absl::StatusCode::kResourceExhausted, "do not fit"));
  cluster_.advance_time(1s);
  EXPECT_EQ(count_moves(), 0);
}

// A single search misses the solution once in about 20 times.
TEST_F(StrandedFleet, EveryDryRunFindsTheMoves) {
  for (int count = 0; count < 100; ++count) ASSERT_OK(request_pool(sparse_, /*is_dry_run=*/true)) << "count=" << count;
}

// Creates the pools in the given order on three large, slow servers and three small, fast ones.
Status create_pools(const std::vector<PoolOptions>& pools) {
  LoadedCluster cluster({.rack_count = 3, .servers_per_rack = 2, .configure_server = configure_server});
  for (const PoolOptions& pool : pools)
    FEDPOOL_RETURN_IF_ERROR(cluster.run_task(cluster.get_admin().create_pool(pool.name, pool.to_target())).status());
  return absl::OkStatus();
}

TEST(KnownIssue, OrderOfCreationDecidesWhetherPoolsFit) {
  const PoolOptions dense{.name = "dense", .capacity_bytes = 60 * kMiB, .iops = 2500, .p99 = 1s};
  const PoolOptions sparse{.name = "sparse", .capacity_bytes = 480 * kMiB, .iops = 1600, .p99 = 1s};
  ASSERT_OK(create_pools({dense, sparse}));
  EXPECT_NONFATAL_FAILURE(EXPECT_OK(create_pools({sparse, dense})), "do not fit");
}

}  // namespace
}  // namespace fedpool::simulation

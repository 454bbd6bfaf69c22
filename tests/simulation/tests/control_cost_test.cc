// No control path may grow with the square of a pool, with the fleet, or with the cluster's age.

#include <malloc.h>

#include "simulation/tests/pool_test_support.h"

namespace fedpool::simulation {
namespace {

// Returns by how much the heap grows per volume that is created, read in `shard_count` shards and deleted. That
// includes the simulated disks.
int64_t measure_bytes_per_deleted_volume(uint64_t shard_count) {
  constexpr int64_t kVolumeCount = 50;
  constexpr uint64_t kStripeBytes = 64 * kKiB;
  LoadedCluster cluster({.rack_count = 4, .servers_per_rack = 1});
  const PoolId pool_id = cluster.create_pool({.capacity_bytes = 128 * kMiB, .volume_bytes = 0});
  EXPECT_GE(cluster.get_pool_status(pool_id).shard_count(), shard_count);
  SimulatedGateway& gateway = cluster.get_gateways().front();
  const auto run_round = [&] {
    for (int64_t count = 0; count < kVolumeCount; ++count) {
      EXPECT_OK(cluster.run_task(cluster.get_admin().create_volume("db", "disk", 128 * kMiB)));
      for (uint64_t index = 0; index < shard_count; ++index)
        EXPECT_OK(cluster.run_task(gateway.read("db", "disk", index * kStripeBytes, kBlockBytes)));
      gateway.crash();
      gateway.start();
      EXPECT_OK(cluster.run_task(cluster.get_admin().delete_volume("db", "disk", /*is_forced=*/true)));
    }
    cluster.advance_time(2min);
    return static_cast<int64_t>(mallinfo2().uordblks);
  };
  const int64_t initial_bytes = run_round();
  return (run_round() - initial_bytes) / kVolumeCount;
}

TEST(DeletedVolumes, LeaveNoStateInTheMembers) {
  const int64_t narrow_bytes = measure_bytes_per_deleted_volume(1);
  // A VolumeState takes about 350 bytes on each of the four members.
  EXPECT_LT((measure_bytes_per_deleted_volume(16) - narrow_bytes) / 15, 350);
}

}  // namespace
}  // namespace fedpool::simulation

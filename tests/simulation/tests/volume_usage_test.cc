// The usage of each volume, compared with what its tenants have done.

#include <gtest/gtest.h>

#include "pool/state/catalog_commands.h"
#include "replication/volume_layout.h"
#include "runtime/parallel.h"
#include "simulation/tests/pool_test_support.h"

namespace fedpool::simulation {
namespace {

admin::VolumeDetails get_details(SimulatedCluster& cluster) {
  return cluster.run_task(cluster.get_admin().get_volume_details("db", kDefaultVolumeName)).value();
}

class UsageUnderFaults : public testing::TestWithParam<uint64_t> {};

TEST_P(UsageUnderFaults, CountsEachSuccessfulRequestOnce) {
  LoadedCluster cluster({.seed = GetParam(), .gateway_count = 2});
  const PoolId pool_id = cluster.create_pool({.capacity_bytes = 16 * kMiB, .p99 = 200ms});
  uint64_t read_count = 0;
  uint64_t write_count = 0;
  bool is_stopping = false;
  TaskScope tenants;
  for (SimulatedGateway& gateway : cluster.get_gateways()) {
    tenants.spawn([&, &gateway = gateway]() -> Task<> {
      uint64_t index = 0;
      while (!is_stopping) {
        const uint64_t offset = index++ % 100 * 2 * kBlockBytes;
        const bool is_written =
            (co_await gateway.write("db", kDefaultVolumeName, offset, Buffer::copy_from(make_block(1)))).ok();
        write_count += is_written;
        const bool is_read = (co_await gateway.read("db", kDefaultVolumeName, offset, 512)).ok();
        read_count += is_read;
        co_await sleep_for(gateway.get_process(), 200ms);
      }
    });
  }
  Random& random = cluster.get_admin_process().get_random();
  uint64_t shown_count = 0;
  for (int round = 0; round < 20; ++round) {
    SimulatedServer* manager = nullptr;
    ASSERT_TRUE(cluster.wait_until([&] { return (manager = cluster.find_manager(pool_id)) != nullptr; }, 1min));
    // The fault hits the commit of a batch, or its confirmation.
    const consensus::Group* group = manager->find_group(consensus::GroupId{to_number(pool_id)});
    const uint64_t applied_index = group->get_applied_index();
    std::ignore = cluster.wait_until(
        [&] {
          const consensus::Group* present = manager->find_group(consensus::GroupId{to_number(pool_id)});
          return present == nullptr || present->get_applied_index() > applied_index;
        },
        15s, 200us);
    cluster.advance_time(random.draw_below(2) * random.draw_below(1500) * 1ms);
    if (round % 2 == 0) {
      manager->crash();
      cluster.advance_time(8s);
      manager->start();
    } else {
      cluster.get_network().isolate({&manager->get_process()},
                                    round % 4 == 1 ? Direction::kOutgoing : Direction::kBoth);
      cluster.advance_time(8s);
      cluster.get_network().heal_all();
    }
    cluster.advance_time(random.draw_below(15'000) * 1ms);
    if (const auto requests = get_details(cluster).requests) {
      EXPECT_GE(requests->write_count(), std::exchange(shown_count, requests->write_count()));
      EXPECT_LE(requests->write_count(), write_count);
    }
  }
  is_stopping = true;
  cluster.advance_time(1min);
  const admin::VolumeDetails details = get_details(cluster);
  ASSERT_TRUE(details.requests);
  EXPECT_GT(write_count, 1000);
  EXPECT_EQ(details.requests->write_count(), write_count);
  EXPECT_EQ(details.requests->written_bytes(), write_count * kBlockBytes);
  EXPECT_EQ(details.requests->read_count(), read_count);
  EXPECT_EQ(details.requests->read_bytes(), read_count * 512);
  EXPECT_EQ(details.used_bytes, 100 * kBlockBytes);
}

INSTANTIATE_TEST_SUITE_P(Seeds, UsageUnderFaults, testing::Range<uint64_t>(1, 5));

TEST(VolumeUsage, UsedBytesComeFromAnotherReplicaOrAreUnknown) {
  for (const uint32_t copy_count : {3, 1}) {
    LoadedCluster cluster;
    const PoolId pool_id = cluster.create_pool({.copy_count = copy_count});
    for (uint64_t index = 0; index < 64; ++index) ASSERT_OK(cluster.write_block(pool_id, 256 * index, make_block(1)));
    cluster.run_task(cluster.get_gateways().front().get_catalog().flush_usage());
    EXPECT_EQ(get_details(cluster).requests->write_count(), 64);
    const proto::PoolLayout layout = cluster.get_pool_layout(pool_id);
    const uint32_t shard_index = replication::list_volume_shards(layout.volumes(0)).front();
    cluster.get_server(layout.shards(static_cast<int>(shard_index)).replicas(0).server().name()).pause();
    EXPECT_EQ(get_details(cluster).used_bytes, copy_count > 1 ? std::optional(64 * kBlockBytes) : std::nullopt);
  }
}

TEST(VolumeUsage, EndsWithItsVolume) {
  LoadedCluster cluster;
  const PoolId pool_id = cluster.create_pool();
  for (int index = 0; index < 2; ++index) {
    ASSERT_OK(cluster.write_block(pool_id, 0, make_block(1)));
    if (index == 0) cluster.run_task(cluster.get_gateways().front().get_catalog().flush_usage());
  }
  ASSERT_OK(cluster.run_task(cluster.get_admin().delete_volume("db", kDefaultVolumeName)));
  ASSERT_OK(cluster.run_task(cluster.get_admin().create_volume("db", kDefaultVolumeName, kMiB)));
  cluster.advance_time(30s);
  EXPECT_EQ(get_details(cluster).requests->write_count(), 0);
  EXPECT_EQ(get_details(cluster).used_bytes, 0);
}

TEST(VolumeUsage, CoversTheMaximumOfActiveVolumesAcrossAChangeOfTheManager) {
  constexpr size_t kVolumeCount = pool::kMaxVolumeCount;
  LoadedCluster cluster({.rack_count = 3, .servers_per_rack = 3, .hardware = {.device_bytes = 2 * kTiB}});
  const PoolId pool_id =
      cluster.create_pool({.capacity_bytes = kVolumeCount * 2 * kMiB, .iops = 10'000, .p99 = 200ms, .volume_bytes = 0});
  const auto get_name = [](size_t index) { return fmt::format("volume-{:05}", index); };
  ASSERT_OK(cluster.run_task(
      run_until_failure(cluster.get_admin_process(), kVolumeCount, 32, [&](size_t index) -> Task<Status> {
        co_return (co_await cluster.get_admin().create_volume("db", get_name(index), kMiB)).status();
      })));
  SimulatedGateway& gateway = cluster.get_gateways().front();
  ASSERT_OK(cluster.run_task(run_until_failure(gateway.get_process(), kVolumeCount, 64, [&](size_t index) {
    return gateway.write("db", get_name(index), 0, Buffer::copy_from(Block(1 + index % kBlockBytes, 1)));
  })));
  cluster.advance_time(12s);
  cluster.find_manager(pool_id)->crash();
  cluster.advance_time(45s);

  const std::vector<admin::VolumeUsage> usages = cluster.run_task(cluster.get_admin().list_volume_usage("db")).value();
  ASSERT_EQ(usages.size(), kVolumeCount);
  for (size_t index = 0; index < kVolumeCount; ++index) {
    ASSERT_TRUE(usages[index].requests);
    ASSERT_EQ(usages[index].requests->written_bytes(), 1 + index % kBlockBytes) << index;
    ASSERT_EQ(usages[index].used_bytes, kBlockBytes) << index;
  }
}

}  // namespace
}  // namespace fedpool::simulation

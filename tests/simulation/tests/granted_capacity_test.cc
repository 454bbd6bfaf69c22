// A pool can use what it was granted, whatever other pools and its own unmet targets do.

#include <gtest/gtest-spi.h>

#include "simulation/tests/pool_test_support.h"

namespace fedpool::simulation {
namespace {

using absl::StatusCode;

Status fill_volume(LoadedCluster& cluster, const std::string& pool_name) {
  client::Volume& volume =
      **cluster.run_task(cluster.get_gateways().front().open_volume(pool_name, kDefaultVolumeName));
  const TenantConnection connection;
  const Buffer data = Buffer::copy_from(Block(kMiB, 7));
  for (uint64_t offset = 0; offset < volume.get_size_bytes(); offset += kMiB) {
    FEDPOOL_RETURN_IF_ERROR(cluster.run_task(volume.write(offset, data, connection)));
  }
  return absl::OkStatus();
}

// The parameter is a capacity and an IOPS count that the fleet cannot grant.
class RaisedTarget : public testing::TestWithParam<std::pair<uint64_t, uint64_t>> {
 protected:
  void SetUp() override {
    options_.capacity_bytes = 280 * kMiB;
    ASSERT_OK(set_target(cluster_, options_));
    cluster_.advance_time(20s);
    ASSERT_TRUE(cluster_.is_pool_converged(pool_id_));
  }

  [[nodiscard]] bool lacks_capacity() { return cluster_.get_pool_status(pool_id_).granted_bytes() < 3 * 280 * kMiB; }

  LoadedCluster cluster_{{.rack_count = 3, .servers_per_rack = 2}};
  PoolOptions options_{.capacity_bytes = 150 * kMiB, .iops = 500, .p99 = 500ms, .volume_bytes = 16 * kMiB};
  PoolId pool_id_ = cluster_.create_pool(options_);
};

INSTANTIATE_TEST_SUITE_P(CapacityOrIops, RaisedTarget,
                         testing::Values(std::pair(600 * kMiB, 500), std::pair(280 * kMiB, 240'000)));

TEST_P(RaisedTarget, KeepsThePreviousCapacity) {
  PoolOptions raised = options_;
  std::tie(raised.capacity_bytes, raised.iops) = GetParam();
  ASSERT_OK(set_target(cluster_, raised));
  EXPECT_FALSE(cluster_.wait_until([&] { return lacks_capacity(); }, 30s, 100ms));
  EXPECT_OK(cluster_.run_task(cluster_.get_admin().create_volume("db", "large", 250 * kMiB)));
  ASSERT_OK(set_target(cluster_, options_));
  cluster_.advance_time(30s);
  EXPECT_TRUE(cluster_.is_pool_converged(pool_id_));
  EXPECT_EQ(cluster_.get_pool_status(pool_id_).granted_bytes(), 3 * 280 * kMiB);
}

TEST_F(RaisedTarget, IsMetWithoutRoomForTheOldAndTheNewShards) {
  const uint32_t shard_count = cluster_.get_pool_status(pool_id_).shard_count();
  cluster_.create_pool({.name = "other", .capacity_bytes = 120 * kMiB, .iops = 500, .p99 = 500ms});
  options_.capacity_bytes = 340 * kMiB;
  ASSERT_OK(set_target(cluster_, options_));
  EXPECT_FALSE(cluster_.wait_until([&] { return lacks_capacity(); }, 2min, 100ms));
  EXPECT_GT(cluster_.get_pool_status(pool_id_).shard_count(), 2 * shard_count);
  EXPECT_TRUE(wait_for_state(cluster_, pool_id_, proto::POOL_STATE_HEALTHY, "", 1s));
}

// The parameters are the servers per rack and the new capacity in MiB.
class FullFleet : public testing::TestWithParam<std::tuple<size_t, uint64_t>> {};

INSTANTIATE_TEST_SUITE_P(Capacities, FullFleet,
                         testing::Combine(testing::Values(1, 2), testing::Values(32, 63, 64, 66)));

void sell_all_capacity(LoadedCluster& cluster) {
  int pool_count = 0;
  for (uint64_t size_mib = 16384; size_mib > 0; size_mib /= 2) {
    const PoolOptions filler{.capacity_bytes = size_mib * kMiB, .iops = 50, .p99 = 500ms};
    while (cluster.run_task(cluster.get_admin().create_pool(fmt::format("f{}", pool_count), filler.to_target())).ok())
      ++pool_count;
  }
}

void sell_all_iops(LoadedCluster& cluster) {
  int pool_count = 0;
  for (uint64_t iops = 65536; iops >= 16; iops /= 2) {
    const PoolOptions filler{.capacity_bytes = 4 * kMiB, .iops = iops, .p99 = 500ms};
    while (cluster.run_task(cluster.get_admin().create_pool(fmt::format("i{}", pool_count), filler.to_target())).ok())
      ++pool_count;
  }
}

// Raises the capacity of a pool once all IOPS are sold, and creates a volume in the added capacity.
Status raise_capacity_without_free_iops(size_t servers_per_rack, uint64_t old_bytes, uint64_t new_bytes,
                                        Duration new_p99 = 500ms) {
  LoadedCluster cluster({.rack_count = 3, .servers_per_rack = servers_per_rack, .hardware = {.device_bytes = kGiB}});
  PoolOptions options{.capacity_bytes = old_bytes, .iops = 500, .p99 = 500ms, .volume_bytes = 4 * kMiB};
  const PoolId pool_id = cluster.create_pool(options);
  sell_all_iops(cluster);
  options.capacity_bytes = new_bytes;
  options.p99 = new_p99;
  FEDPOOL_RETURN_IF_ERROR(set_target(cluster, options));
  cluster.advance_time(1min);
  if (!cluster.is_pool_converged(pool_id)) return absl::ResourceExhaustedError("the pool stays degraded");
  return cluster.run_task(cluster.get_admin().create_volume("db", "large", new_bytes - old_bytes)).status();
}

TEST(RaisedCapacity, IsMetIfAllIopsAreSold) {
  EXPECT_OK(raise_capacity_without_free_iops(1, 128 * kMiB, 500 * kMiB));
  EXPECT_OK(raise_capacity_without_free_iops(1, 128 * kMiB, 500 * kMiB, 400ms));
  EXPECT_OK(raise_capacity_without_free_iops(2, 128 * kMiB, 500 * kMiB));
}

TEST(KnownIssue, CapacityOfOtherServersNeedsFreeIops) {
  const Status status = raise_capacity_without_free_iops(2, 8 * kMiB, 1200 * kMiB);
  EXPECT_NONFATAL_FAILURE(EXPECT_OK(status), "stays degraded");
}

TEST(RaisedIops, StayGrantedIfAHigherCapacityDoesNotFit) {
  LoadedCluster cluster({.rack_count = 3, .servers_per_rack = 1, .hardware = {.device_bytes = kGiB}});
  PoolOptions options{.capacity_bytes = 64 * kMiB, .iops = 100, .p99 = 500ms, .volume_bytes = 4 * kMiB};
  const PoolId pool_id = cluster.create_pool(options);
  sell_all_capacity(cluster);
  options.iops = 10'000;
  ASSERT_OK(set_target(cluster, options));
  cluster.advance_time(30s);
  ASSERT_EQ(cluster.get_pool_status(pool_id).state(), proto::POOL_STATE_HEALTHY);
  const uint64_t granted_iops = cluster.get_pool_status(pool_id).granted_iops();
  options.capacity_bytes = kGiB;
  ASSERT_OK(set_target(cluster, options));
  EXPECT_FALSE(cluster.wait_until(
      [&] { return cluster.get_pool_status(pool_id).granted_iops() < granted_iops * 99 / 100; }, 30s, 100ms));
}

TEST(RaisedIops, AboveThoseOfOneServerAreMetOnceServersArrive) {
  LoadedCluster cluster({.rack_count = 3, .servers_per_rack = 3, .hardware = {.device_bytes = 8 * kGiB}});
  PoolOptions options{.capacity_bytes = 64 * kMiB, .iops = 100, .p99 = 500ms, .volume_bytes = kMiB};
  const PoolId pool_id = cluster.create_pool(options);
  sell_all_capacity(cluster);
  options.iops = 40'000;
  ASSERT_OK(set_target(cluster, options));
  cluster.advance_time(60s);
  ASSERT_EQ(cluster.get_pool_status(pool_id).state(), proto::POOL_STATE_DEGRADED);
  for (int index = 0; index < 9; ++index) cluster.add_server(fmt::format("rack-{}", index % 3));
  EXPECT_TRUE(wait_for_state(cluster, pool_id, proto::POOL_STATE_HEALTHY, "", 120s));
}

TEST_P(FullFleet, MeetsRaisedIopsAndKeepsTheCapacity) {
  const auto [servers_per_rack, capacity_mib] = GetParam();
  LoadedCluster cluster({.rack_count = 3, .servers_per_rack = servers_per_rack, .hardware = {.device_bytes = kGiB}});
  PoolOptions options{.capacity_bytes = 64 * kMiB, .iops = 100, .p99 = 500ms, .volume_bytes = 4 * kMiB};
  const PoolId pool_id = cluster.create_pool(options);
  const uint32_t shard_count = cluster.get_pool_status(pool_id).shard_count();
  cluster.create_pool({.name = "spare", .capacity_bytes = 3 * kMiB, .iops = 50, .p99 = 500ms, .volume_bytes = 0});
  for (uint64_t size_mib = 1024; size_mib > 1; size_mib /= 2) {
    const PoolOptions filler{.capacity_bytes = size_mib * kMiB, .iops = 50, .p99 = 500ms};
    cluster.run_task(cluster.get_admin().create_pool(fmt::format("f{}", size_mib), filler.to_target())).IgnoreError();
  }
  ASSERT_OK(cluster.run_task(cluster.get_admin().delete_pool("spare")));
  options.capacity_bytes = capacity_mib * kMiB;
  const auto lacks_capacity = [&] {
    return cluster.get_pool_status(pool_id).granted_bytes() < 3 * std::min(options.capacity_bytes, 64 * kMiB);
  };
  for (const uint64_t iops : {10'000, 100}) {
    options.iops = iops;
    ASSERT_OK(set_target(cluster, options));
    EXPECT_FALSE(cluster.wait_until(lacks_capacity, 30s, 100ms));
    EXPECT_TRUE(wait_for_state(cluster, pool_id, proto::POOL_STATE_HEALTHY, "", 1s)) << iops;
  }
  EXPECT_GT(cluster.get_pool_status(pool_id).shard_count(), 2 * shard_count);
  EXPECT_OK(cluster.run_task(cluster.get_admin().create_volume("db", "rest", options.capacity_bytes - 4 * kMiB)));
  cluster.advance_time(5s);
  EXPECT_TRUE(wait_for_state(cluster, pool_id, proto::POOL_STATE_HEALTHY, "", 10s));
}

TEST(RaisedCopyCount, KeepsTheIopsUntilTheCopiesExist) {
  LoadedCluster cluster({.rack_count = 3, .servers_per_rack = 1});
  PoolOptions options{.iops = 24'000, .p99 = 500ms, .write_percent = 0};
  const PoolId pool_id = cluster.create_pool(options);
  const uint64_t granted_iops = cluster.get_pool_status(pool_id).granted_iops();
  options.copy_count = 5;
  ASSERT_OK(set_target(cluster, options));
  cluster.advance_time(30s);
  EXPECT_EQ(cluster.get_pool_status(pool_id).granted_iops(), granted_iops);
}

TEST(LeavingReplica, LimitsNewVolumesToItsGrant) {
  LoadedCluster cluster({.rack_count = 3,
                         .servers_per_rack = 1,
                         .configure_server = [](size_t index, server::ServerOptions&, ServerHardware& hardware) {
                           hardware.device_bytes = index == 0 ? 64 * kMiB : 16 * kGiB;
                           hardware.emulates_device = index == 3;
                           if (index == 3) hardware.profile.bandwidth_bytes_per_second = 2 * kMiB;
                         }});
  PoolOptions options{.capacity_bytes = 24 * kMiB, .iops = 50, .p99 = 500ms};
  const PoolId pool_id = cluster.create_pool(options);
  ASSERT_OK(fill_volume(cluster, "db"));
  options.capacity_bytes = 124 * kMiB;
  ASSERT_OK(set_target(cluster, options));
  cluster.add_server("rack-0");
  ASSERT_TRUE(cluster.wait_until([&] { return cluster.get_pool_status(pool_id).move_count() > 0; }, 1min));
  const auto create_volume = [&] {
    return cluster.run_task(cluster.get_admin().create_volume("db", "new", 100 * kMiB));
  };
  EXPECT_THAT(create_volume(), has_error(StatusCode::kResourceExhausted, "holds grants for only"));
  ASSERT_TRUE(cluster.wait_until([&] { return cluster.is_pool_converged(pool_id); }, 5min, 1s));
  EXPECT_OK(create_volume());
}

// One server is stopped for maintenance, so standbys store what it misses of the pool "db".
class StandbyData : public testing::Test {
 protected:
  void SetUp() override {
    SimulatedServer& server = cluster_.get_servers().back();
    ASSERT_OK(cluster_.run_task(cluster_.get_admin().set_maintenance({.rack = server.get_rack()}, 30min)));
    server.crash();
    cluster_.advance_time(5s);
  }

  PoolId create_largest_pool() {
    PoolOptions options{.name = "other", .capacity_bytes = 60 * kMiB, .iops = 5000, .p99 = 500ms};
    while (!cluster_.run_task(cluster_.get_admin().create_pool(options.name, options.to_target())).ok()) {
      options.capacity_bytes -= kMiB;
    }
    EXPECT_OK(
        cluster_.run_task(cluster_.get_admin().create_volume("other", kDefaultVolumeName, options.capacity_bytes)));
    return PoolId{cluster_.run_task(cluster_.get_admin().get_pool("other"))->pool_id()};
  }

  LoadedCluster cluster_{{.rack_count = 4, .servers_per_rack = 1, .hardware = {.device_bytes = 64 * kMiB}}};
  PoolId pool_id_ = cluster_.create_pool({.capacity_bytes = 24 * kMiB, .iops = 5000, .p99 = 500ms});
};

TEST_F(StandbyData, IsNotSoldToANewPool) {
  ASSERT_OK(fill_volume(cluster_, "db"));
  create_largest_pool();
  EXPECT_OK(fill_volume(cluster_, "other"));
}

TEST_F(StandbyData, TakesNoSpaceOfAnotherPool) {
  create_largest_pool();
  EXPECT_FALSE(fill_volume(cluster_, "db").ok());
  EXPECT_TRUE(wait_for_state(cluster_, pool_id_, proto::POOL_STATE_DEGRADED, "", 1s));
  for (int pass = 0; pass < 2; ++pass) EXPECT_OK(fill_volume(cluster_, "other"));
}

// The next owner must store the last write again, on a bare majority.
TEST_F(StandbyData, LeavesRoomToSettleTheLastNewBlockOfAnotherPool) {
  const PoolId other_id = create_largest_pool();
  ASSERT_FALSE(fill_volume(cluster_, "db").ok());
  ASSERT_OK(fill_volume(cluster_, "other"));
  const uint64_t block_count = cluster_.get_pool_status(other_id).target().capacity_bytes() / kBlockBytes;
  SimulatedGateway& gateway = cluster_.get_gateways().front();
  gateway.crash();
  cluster_.get_servers().front().crash();
  gateway.start();
  for (uint64_t block = block_count - kMiB / kBlockBytes; block < block_count; ++block) {
    const Result<Buffer> data = cluster_.run_task(gateway.read("other", kDefaultVolumeName, block * kBlockBytes, 1));
    ASSERT_OK(data);
    EXPECT_EQ(*data->data(), 7);
  }
}

// The rack has no space for the third copies.
TEST(FullStandbys, RefuseWritesUntilAServerArrives) {
  LoadedCluster cluster({.rack_count = 3, .servers_per_rack = 2, .hardware = {.device_bytes = 64 * kMiB}});
  const PoolId pool_id = cluster.create_pool({.capacity_bytes = 80 * kMiB, .iops = 5000, .p99 = 500ms});
  cluster.get_servers().back().crash();
  EXPECT_FALSE(fill_volume(cluster, "db").ok());
  EXPECT_EQ(cluster.get_pool_status(pool_id).state(), proto::POOL_STATE_DEGRADED);
  EXPECT_OK(cluster.read_block(pool_id, 0));
  cluster.add_server(cluster.get_servers().back().get_rack());
  EXPECT_TRUE(wait_for_state(cluster, pool_id, proto::POOL_STATE_HEALTHY, "", 2min));
  EXPECT_OK(fill_volume(cluster, "db"));
}

// Each rack has two servers, so the one that takes a failed server's replicas also has its standbys.
class RepairBesideStandbyData {
 public:
  RepairBesideStandbyData(uint32_t copy_count, uint64_t capacity_mib, uint64_t bandwidth_mib)
      : cluster_({.rack_count = copy_count,
                  .servers_per_rack = 2,
                  .configure_server =
                      [=](size_t, server::ServerOptions&, ServerHardware& hardware) {
                        hardware.device_bytes = 64 * kMiB;
                        hardware.emulates_device = true;
                        hardware.profile.bandwidth_bytes_per_second = static_cast<double>(bandwidth_mib * kMiB);
                      }}),
        pool_id_(cluster_.create_pool(
            {.capacity_bytes = capacity_mib * kMiB, .iops = 500, .p99 = 500ms, .copy_count = copy_count})) {
    EXPECT_OK(write_volume());
    cluster_.advance_time(10s);
    cluster_.get_plain_member(pool_id_).crash();
  }

  Status write_volume() { return fill_volume(cluster_, "db"); }
  bool wait_for_repair() {
    return cluster_.wait_until([&] { return cluster_.is_pool_converged(pool_id_); }, 1min, 1s);
  }

 private:
  LoadedCluster cluster_;
  PoolId pool_id_;
};

TEST(ConcurrentBackfills, EndAlthoughStandbysUseTheirSpace) {
  for (const uint64_t capacity_mib : {44, 50, 54}) {
    RepairBesideStandbyData repair(/*copy_count=*/3, capacity_mib, /*bandwidth_mib=*/20);
    EXPECT_OK(repair.write_volume()) << "capacity_mib=" << capacity_mib;
    EXPECT_TRUE(repair.wait_for_repair()) << "capacity_mib=" << capacity_mib;
  }
}

TEST(ConcurrentBackfills, EndAlthoughWritesOutrunThem) {
  for (const uint64_t bandwidth_mib : {50, 100, 200, 400}) {
    RepairBesideStandbyData repair(/*copy_count=*/2, /*capacity_mib=*/57, bandwidth_mib);
    EXPECT_OK(repair.write_volume()) << "bandwidth_mib=" << bandwidth_mib;
    EXPECT_TRUE(repair.wait_for_repair()) << "bandwidth_mib=" << bandwidth_mib;
  }
}

TEST(RaisedIops, OfAFullShardAreReportedToNeedFasterServers) {
  LoadedCluster cluster({.rack_count = 3,
                         .servers_per_rack = 3,
                         .configure_server = [](size_t, server::ServerOptions&, ServerHardware& hardware) {
                           hardware.device_bytes = kGiB;
                           hardware.profile.iops = 5000;
                         }});
  PoolOptions options{.capacity_bytes = 16 * kMiB, .iops = 100, .p99 = 500ms};
  const PoolId pool_id = cluster.create_pool(options);
  options.iops = 10'000;
  ASSERT_OK(set_target(cluster, options));
  EXPECT_TRUE(wait_for_state(cluster, pool_id, proto::POOL_STATE_DEGRADED, "add faster servers or lower --iops", 30s));
}

}  // namespace
}  // namespace fedpool::simulation

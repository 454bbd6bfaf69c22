// Full volumes on sold-out servers, whose writes depend on the undo allowances.

#include "runtime/parallel.h"
#include "simulation/tests/pool_test_support.h"

namespace fedpool::simulation {
namespace {

constexpr uint64_t kWriteBytes = 64 * kKiB;

// The parameters are the size of the disks and the seed. Two pools are written, and others buy the remaining capacity.
class SoldOutFleet : public testing::TestWithParam<std::tuple<uint64_t, uint64_t>> {
 protected:
  void SetUp() override {
    for (const std::string name : {"db", "other"}) {
      cluster_.create_pool({.name = name, .capacity_bytes = volume_bytes_, .iops = 5000, .p99 = 500ms});
    }
    for (uint64_t index = 0, size_bytes = std::get<0>(GetParam()); size_bytes >= kWriteBytes; ++index) {
      const PoolOptions filler{.capacity_bytes = size_bytes, .iops = 10, .p99 = 1s};
      if (!cluster_.run_task(cluster_.get_admin().create_pool(fmt::format("f{}", index), filler.to_target())).ok())
        size_bytes /= 2;
    }
    for (const std::string name : {"db", "other"}) ASSERT_OK(cluster_.run_task(write_volume(0, name, 1)));
  }

  SimulatedGateway& get_gateway(size_t index) { return cluster_.get_gateways()[index]; }

  // Has up to 256 writes in flight.
  Task<Status> write_volume(size_t gateway_index, std::string pool_name, uint8_t value) {
    SimulatedGateway& gateway = get_gateway(gateway_index);
    const Buffer data = Buffer::copy_from(Block(kWriteBytes, value));
    FEDPOOL_CO_RETURN_IF_ERROR((co_await gateway.get_open_volume(pool_name, kDefaultVolumeName)).status());
    co_return co_await run_until_failure(gateway.get_process(), volume_bytes_ / kWriteBytes, 256, [&](size_t index) {
      return gateway.write(pool_name, kDefaultVolumeName, index * kWriteBytes, data);
    });
  }

  // Leaves the longest tails that the members admit: server 2 is unreachable, so no write is committed.
  void crash_while_writing(size_t gateway_index, uint8_t value) {
    SimulatedGateway& gateway = get_gateway(gateway_index);
    ASSERT_OK(cluster_.run_task(gateway.read("db", kDefaultVolumeName, 0, volume_bytes_)));
    const PartitionId partition =
        cluster_.get_network().partition({&gateway.get_process()}, {&cluster_.get_servers()[2].get_process()});
    gateway.get_tasks().spawn(
        [=, this]() -> Task<> { (co_await write_volume(gateway_index, "db", value)).IgnoreError(); });
    cluster_.advance_time(cluster_.get_simulation().draw_duration(1ms, 400ms));
    gateway.crash();
    cluster_.get_network().heal(partition);
    gateway.start();
  }

  Block read_volume(size_t gateway_index) {
    const Result<Buffer> data =
        cluster_.run_task(get_gateway(gateway_index).read("db", kDefaultVolumeName, 0, volume_bytes_));
    EXPECT_OK(data);
    return data.ok() ? Block(data->begin(), data->end()) : Block();
  }

  uint64_t count_retained_bytes() {
    uint64_t byte_count = 0;
    for (const SimulatedServer& server : cluster_.get_servers()) {
      const store::Store& store = server.get_instance()->get_store();
      for (const GrantId grant_id : store.list_grants()) byte_count += store.get_usage(grant_id).retained_bytes;
    }
    return byte_count;
  }

  // Crashes a gateway after server 0 has stored a rewrite of its settlement, and before the seal.
  void interrupt_settlement(size_t gateway_index) {
    const store::Store& store = cluster_.get_servers()[0].get_instance()->get_store();
    const auto count_reversible_writes = [&] {
      size_t write_count = 0;
      for (const GrantId grant_id : store.list_grants()) {
        for (const VolumeId volume_id : store.list_volumes(grant_id))
          write_count += store.list_reversible_writes({grant_id, volume_id}).size();
      }
      return write_count;
    };
    const size_t write_count = count_reversible_writes();
    SimulatedGateway& gateway = get_gateway(gateway_index);
    gateway.get_tasks().spawn(
        [&]() -> Task<> { (co_await gateway.read("db", kDefaultVolumeName, 0, kBlockBytes)).IgnoreError(); });
    EXPECT_TRUE(cluster_.wait_until([&] { return count_reversible_writes() > write_count; }, 10s, 20us));
    gateway.crash();
    gateway.start();
    cluster_.advance_time(100ms);
  }

  const uint64_t volume_bytes_ = std::min(std::get<0>(GetParam()) * 3 / 8, 12 * kMiB);
  LoadedCluster cluster_{{.seed = std::get<1>(GetParam()),
                          .rack_count = 3,
                          .servers_per_rack = 1,
                          .gateway_count = 3,
                          .hardware = {.device_bytes = std::get<0>(GetParam())}}};
};

INSTANTIATE_TEST_SUITE_P(DiskSizes, SoldOutFleet,
                         testing::Combine(testing::Values(16 * kMiB, 64 * kMiB, 500 * kGiB, 15 * kTiB),
                                          testing::Values(1)));

TEST_P(SoldOutFleet, CompletesDeepQueuesOfOverwritesAndThenRetainsNothing) {
  Status other_status = absl::UnknownError("running");
  get_gateway(1).get_tasks().spawn([&]() -> Task<> { other_status = co_await write_volume(1, "other", 2); });
  EXPECT_OK(cluster_.run_task(write_volume(0, "db", 2)));
  cluster_.advance_time(10s);
  EXPECT_OK(other_status);
  EXPECT_EQ(count_retained_bytes(), 0);
  EXPECT_TRUE(read_volume(2) == Block(volume_bytes_, 2));
}

TEST_P(SoldOutFleet, TailsOfACrashedGatewayDoNotBlockAnotherPool) {
  crash_while_writing(0, 2);
  ASSERT_GT(count_retained_bytes(), 0);
  EXPECT_OK(cluster_.run_task(write_volume(1, "other", 2)));
}

TEST_P(SoldOutFleet, SettlesTheTailsOfCrashedGatewaysOnAnyMajority) {
  for (uint8_t round = 0; round < 3; ++round) {
    crash_while_writing(0, 2 + round);
    SimulatedProcess& absent = cluster_.get_servers()[round].get_process();
    absent.pause();
    const Block contents = read_volume(1);
    EXPECT_EQ(std::ranges::count(contents, 0), 0);
    absent.resume();
    cluster_.advance_time(10s);
    EXPECT_TRUE(read_volume(2) == contents) << "round=" << int{round};
    EXPECT_OK(cluster_.run_task(write_volume(1, "db", 10 + round)));
  }
}

TEST_P(SoldOutFleet, InterruptedSettlementsTakeNoFurtherSpace) {
  crash_while_writing(0, 2);
  SimulatedProcess& absent = cluster_.get_servers()[2].get_process();
  absent.pause();
  for (int round = 0; round < 24 && !HasFailure(); ++round) interrupt_settlement(1);
  const Block contents = read_volume(1);
  EXPECT_OK(cluster_.run_task(get_gateway(2).read("other", kDefaultVolumeName, 0, volume_bytes_)));
  absent.resume();
  cluster_.advance_time(10s);
  EXPECT_TRUE(read_volume(2) == contents);
  EXPECT_OK(cluster_.run_task(write_volume(1, "db", 3)));
}

}  // namespace
}  // namespace fedpool::simulation

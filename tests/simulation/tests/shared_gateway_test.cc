// What one pool's clients may cost the servers and the other clients.

#include "runtime/parallel.h"
#include "simulation/tests/pool_test_support.h"

namespace fedpool::simulation {
namespace {

class ManyVolumes : public testing::Test {
 protected:
  static constexpr size_t kVolumeCount = 200;

  // Returns the bytes that the manager sends during `function()`.
  uint64_t measure_traffic(absl::FunctionRef<void()> function) {
    TrafficCounters& traffic = cluster_.get_network().get_sent_traffic(cluster_.find_manager(pool_id_)->get_process());
    traffic = {};
    function();
    return traffic.byte_count;
  }

  // Takes the minimum of several calls, because some coincide with periodic messages of up to several KB.
  uint64_t measure_min_traffic(absl::FunctionRef<void()> function) {
    uint64_t byte_count = UINT64_MAX;
    for (int index = 0; index < 5; ++index) byte_count = std::min(byte_count, measure_traffic(function));
    return byte_count;
  }

  void create_volumes(size_t total_count) {
    for (; volume_count_ < total_count; ++volume_count_) {
      ASSERT_OK(cluster_.run_task(cluster_.get_admin().create_volume("db", std::to_string(volume_count_), 256 * kKiB)));
    }
  }

  void attach_volumes(SimulatedGateway& gateway, size_t count) {
    cluster_.run_task(run_in_parallel(gateway.get_process(), count, count, [&](size_t index) -> Task<> {
      const auto volume = co_await gateway.open_volume("db", std::to_string(index % volume_count_));
      EXPECT_OK(volume);
    }));
  }

  SimulatedCluster cluster_;
  PoolId pool_id_ = cluster_.create_pool({.volume_bytes = 0});
  size_t volume_count_ = 0;
};

TEST_F(ManyVolumes, LastCreationSendsNoMoreThanAnEarlyOne) {
  create_volumes(70);  // Fills the list of recent requests in the header.
  const auto create_volume = [&] { create_volumes(volume_count_ + 1); };
  const uint64_t early_bytes = measure_min_traffic(create_volume);
  create_volumes(kVolumeCount);
  EXPECT_LT(measure_min_traffic(create_volume), 1.1 * early_bytes);
}

TEST_F(ManyVolumes, AttachmentFetchesOnlyItsVolumeAndConcurrentOnesShareRequests) {
  create_volumes(1);
  const auto attach_volume = [&] { attach_volumes(cluster_.add_gateway(), 1); };
  const uint64_t single_bytes = measure_min_traffic(attach_volume);
  create_volumes(kVolumeCount);
  EXPECT_LT(measure_min_traffic(attach_volume), 1.1 * single_bytes);
  EXPECT_LT(measure_traffic([&] { attach_volumes(cluster_.add_gateway(), 2000); }), single_bytes + 200 * kVolumeCount);
}

TEST_F(ManyVolumes, NegotiatedVolumeIsReopenedWithoutAnElection) {
  create_volumes(1);
  const auto name = ExportName::parse(cluster_.run_task(cluster_.get_admin().get_volume("db", "0"))->export_name);
  cluster_.find_manager(pool_id_)->get_process().pause();
  const TimePoint start_time = cluster_.get_simulation().get_time();
  EXPECT_OK(cluster_.run_task(cluster_.add_gateway().get_catalog().reopen_volume(*name, 256 * kKiB)));
  EXPECT_LT((cluster_.get_simulation().get_time() - start_time) / 1ms, 600);
}

TEST(WidePool, SilentRackWithTheManagerCostsOnlyAHedge) {
  SimulatedCluster cluster({.rack_count = 6, .servers_per_rack = 4});
  const PoolId pool_id = cluster.create_pool({.capacity_bytes = 1 * kGiB, .iops = 40'000});
  ASSERT_GE(cluster.get_pool_layout(pool_id).shards_size(), 100);
  SimulatedGateway& gateway = cluster.get_gateways().front();
  SimulatedProcess& process = gateway.get_process();
  ASSERT_OK(cluster.read_block(pool_id, 0));
  Duration longest_latency{};
  const auto run_request = [&](bool is_write) -> Task<> {
    const TimePoint start_time = process.get_time();
    const uint64_t offset = process.get_random().draw_below(kGiB / kBlockBytes) * kBlockBytes;
    const Status status =
        is_write ? co_await gateway.write("db", kDefaultVolumeName, offset, Buffer::allocate_zeroed(kBlockBytes))
                 : (co_await gateway.read("db", kDefaultVolumeName, offset, kBlockBytes)).status();
    EXPECT_OK(status);
    longest_latency = std::max(longest_latency, process.get_time() - start_time);
  };
  const auto run_load = [&](Duration duration) {
    for (int index = 0; index < duration / 2ms; ++index) {
      gateway.get_tasks().spawn(run_request(index % 2 == 0));
      cluster.advance_time(2ms);
    }
  };
  run_load(500ms);
  const auto servers = cluster.list_rack_servers(cluster.find_manager(pool_id)->get_rack());
  for (SimulatedServer* server : servers) server->get_process().pause();
  run_load(12s);
  for (SimulatedServer* server : servers) server->get_process().resume();
  run_load(3s);
  ASSERT_TRUE(cluster.wait_until([&] { return gateway.get_tasks().is_empty(); }, 1s));
  EXPECT_LT(longest_latency / 1ms, 20);
}

TEST(SharedGateway, HedgedWritesDoNotAccumulateOnASlowLink) {
  SharedLink link(200e3);
  SimulatedCluster cluster({.rack_count = 4, .servers_per_rack = 1});
  cluster.get_network().get_conditions().window_bytes = 16 * kKiB;
  const PoolId pool_id = cluster.create_pool({.capacity_bytes = kMiB});
  const proto::ShardConfig config = cluster.get_pool_layout(pool_id).shards(0);
  ASSERT_OK(cluster.write_block(pool_id, 0, make_block(1)));
  cluster.get_server(config.replicas(0).server().name()).get_process().set_link(&link);
  for (int index = 0; index < 3000; ++index) {
    ASSERT_OK(cluster.write_block(pool_id, 0, make_block(1)));
    cluster.advance_time(2ms);
  }
  cluster.get_server(config.replicas(1).server().name()).crash();
  EXPECT_OK(cluster.write_block(pool_id, 0, make_block(2)));
}

TEST(SharedGateway, LargeRequestsDelayNoOtherPoolOnASaturatedLink) {
  SharedLink link(125e6);
  SimulatedCluster cluster;
  const PoolId bystander_id = cluster.create_pool({.name = "bystander", .capacity_bytes = kMiB});
  cluster.create_pool({.name = "bulk", .capacity_bytes = 32 * kMiB});
  SimulatedGateway& gateway = cluster.get_gateways().front();
  gateway.get_process().set_link(&link);
  ASSERT_OK(cluster.write_block(bystander_id, 0, make_block(1)));
  constexpr uint64_t kRequestBytes = 4 * kMiB;
  ASSERT_OK(cluster.run_task(gateway.write("bulk", kDefaultVolumeName, 0, Buffer::allocate_zeroed(8 * kRequestBytes))));
  uint64_t read_bytes = 0;
  for (uint64_t index = 0; index < 8; ++index) {
    gateway.get_tasks().spawn([&, index]() -> Task<> {
      while ((co_await gateway.read("bulk", kDefaultVolumeName, index * kRequestBytes, kRequestBytes)).ok()) {
        read_bytes += kRequestBytes;
      }
    });
  }
  const TimePoint end_time = cluster.get_simulation().get_time() + 2s;
  for (TimePoint start_time; (start_time = cluster.get_simulation().get_time()) < end_time;) {
    ASSERT_OK(cluster.read_block(bystander_id, 0));
    ASSERT_LT((cluster.get_simulation().get_time() - start_time) / 1us, 10'000);
  }
  EXPECT_GT(read_bytes, 0.8 * 2 * 125e6);
}

}  // namespace
}  // namespace fedpool::simulation

// A pool has one budget and one set of limits, however many gateways and volumes use it.

#include "simulation/cluster/timed_load.h"
#include "simulation/tests/pool_test_support.h"

namespace fedpool::simulation {
namespace {

constexpr uint64_t kVolumeBytes = 2 * kMiB;

class RateSharing : public testing::Test {
 protected:
  void start_cluster(size_t gateway_count, double device_iops, size_t rack_count = 4) {
    cluster.emplace(ClusterOptions{
        .seed = seed,
        .rack_count = rack_count,
        .servers_per_rack = 1,
        .gateway_count = gateway_count,
        .hardware = {.profile = {.iops = device_iops, .bandwidth_bytes_per_second = 500 * kMiB, .latency = 200us},
                     .emulates_device = true}});
  }

  PoolId create_pool(PoolOptions options) {
    options.volume_bytes = 0;
    return cluster->create_pool(options);
  }

  // Creates the volume, writes all of it, and attaches it.
  client::Volume& add_volume(size_t gateway_index, const std::string& pool_name, uint64_t size_bytes = kVolumeBytes,
                             const proto::VolumeSettings& settings = {}) {
    const std::string name = fmt::format("volume-{}", volume_count++);
    EXPECT_OK(cluster->run_task(cluster->get_admin().create_volume(pool_name, name, size_bytes, nullptr, settings)));
    client::Volume& volume = TimedLoad(*cluster).attach_volume(gateway_index, pool_name, name);
    const Buffer data = Buffer::copy_from(std::vector<uint8_t>(64 * kKiB, 1));
    for (uint64_t offset = 0; offset < size_bytes; offset += data.size())
      EXPECT_OK(cluster->run_task(volume.write(offset, data, connection)));
    return volume;
  }

  // No server reaches another, so no pool has a manager. The gateways reach them all.
  void separate_servers() {
    ProcessList earlier;
    for (SimulatedServer& server : cluster->get_servers()) {
      cluster->get_network().partition({&server.get_process()}, earlier);
      earlier.push_back(&server.get_process());
    }
    cluster->advance_time(10s);
  }

  // Returns the requests per second that `load` completes in `duration`.
  double measure_rate(TimedLoad& load, Duration duration) {
    load.clear_results();
    cluster->advance_time(duration);
    EXPECT_OK(load.get_first_error());
    return static_cast<double>(load.get_request_count()) / to_seconds(duration);
  }

  void expect_no_miss(PoolId pool_id) {
    const proto::PoolStatus status = cluster->get_pool_status(pool_id);
    EXPECT_EQ(status.state(), proto::POOL_STATE_HEALTHY) << testing::PrintToString(status.reasons());
    EXPECT_EQ(status.slo().missed_count(), 0) << status.name();
    EXPECT_GT(status.slo().met_count(), 0);
  }

  std::optional<SimulatedCluster> cluster;
  TenantConnection connection;
  size_t volume_count = 0;
  uint64_t seed = 1;
};

struct OverloadCase {
  size_t gateway_count;
  bool has_manager;
  uint64_t seed = 1;
};

// 12 volumes of a pool of 100 IOPS together want 960 writes a second. The four disks can store 400.
class OverloadedPool : public RateSharing, public testing::WithParamInterface<OverloadCase> {
 protected:
  static constexpr size_t kBusyVolumeCount = 12;

  void SetUp() override {
    seed = GetParam().seed;
    start_cluster(GetParam().gateway_count + 1, 300);
    tenant_id = create_pool({.name = "tenant", .iops = 100, .p99 = 100ms, .write_percent = 100});
    bystander_id = create_pool({.name = "bystander", .iops = 100, .p99 = 100ms, .write_percent = 100});
    for (size_t index = 0; index < kBusyVolumeCount; ++index)
      busy_volumes.push_back(&add_volume(index % GetParam().gateway_count, "tenant"));
    busy.emplace(*cluster, LoadOptions{.write_fraction = 1});
    quiet.emplace(*cluster, LoadOptions{.write_fraction = 1});
  }

  void start_overload() {
    if (!GetParam().has_manager) separate_servers();
    cluster->advance_time(5s);
    quiet->clear_results();
    for (size_t index = 0; index < kBusyVolumeCount; ++index)
      busy->start_open_loop(index % GetParam().gateway_count, *busy_volumes[index], 80, nullptr, 16);
  }

  // Checks every window of 10 s, including the first one of the overload.
  void expect_quiet_load_on_time() {
    for (int window_index = 0; window_index < 4; ++window_index) {
      busy->clear_results();
      measure_rate(*quiet, 10s);
      EXPECT_LT(quiet->get_p99_ms(), 100) << "window_index=" << window_index;
      EXPECT_GT(busy->get_request_count(), 1000);
    }
    EXPECT_OK(busy->get_first_error());
  }

  PoolId tenant_id{};
  PoolId bystander_id{};
  std::vector<client::Volume*> busy_volumes;
  std::optional<TimedLoad> busy;
  std::optional<TimedLoad> quiet;
};
INSTANTIATE_TEST_SUITE_P(Gateways, OverloadedPool,
                         testing::Values(OverloadCase{1, true}, OverloadCase{12, true}, OverloadCase{12, false}));
INSTANTIATE_TEST_SUITE_P(Seeds, OverloadedPool,
                         testing::Values(OverloadCase{12, false, 2}, OverloadCase{12, false, 4},
                                         OverloadCase{12, false, 10}, OverloadCase{12, false, 12}));

TEST_P(OverloadedPool, BystanderKeepsItsP99) {
  const size_t gateway_index = GetParam().gateway_count;
  quiet->start_open_loop(gateway_index, add_volume(gateway_index, "bystander"), 80);
  start_overload();
  expect_quiet_load_on_time();
  if (!GetParam().has_manager) return;
  expect_no_miss(tenant_id);
  expect_no_miss(bystander_id);
}

// It shares a gateway with a busy one.
TEST_P(OverloadedPool, QuietVolumeKeepsItsP99) {
  quiet->start_open_loop(0, add_volume(0, "tenant"), 5);
  start_overload();
  expect_quiet_load_on_time();
}

using OverloadedPoolWithManager = OverloadedPool;
INSTANTIATE_TEST_SUITE_P(Gateways, OverloadedPoolWithManager,
                         testing::Values(OverloadCase{1, true}, OverloadCase{12, true}));

TEST_P(OverloadedPoolWithManager, MissOfAQuietVolumeIsReported) {
  quiet->start_open_loop(0, add_volume(0, "tenant"), 5);
  start_overload();
  cluster->advance_time(10s);
  cluster->get_network().get_conditions().min_latency = 60ms;
  cluster->get_network().get_conditions().max_latency = 60ms;
  measure_rate(*quiet, 45s);
  ASSERT_GT(quiet->get_p99_ms(), 100);
  const proto::PoolStatus status = cluster->get_pool_status(tenant_id);
  EXPECT_GE(status.slo().missed_count(), 3);
  EXPECT_THAT(status.reasons(), testing::Contains(testing::HasSubstr("the p99 is missed")));
}

// The parameter tells whether the pool has a manager.
class PoolOnManyGateways : public RateSharing, public testing::WithParamInterface<bool> {};
INSTANTIATE_TEST_SUITE_P(Manager, PoolOnManyGateways, testing::Bool());

// Every 3 s, another gateway sends half of the pool's IOPS, and five others a further 30%. Another pool takes all the
// device time that it can get.
TEST_P(PoolOnManyGateways, MeetsItsPromiseWithShiftingDemand) {
  static constexpr size_t kGatewayCount = 250;
  static constexpr double kIops = 1000;
  start_cluster(kGatewayCount + 1, 1000, 5);
  const PoolId pool_id = create_pool({.iops = 1000, .p99 = 25ms});
  create_pool({.name = "noisy", .iops = 600, .p99 = 100ms});
  std::vector<client::Volume*> volumes;
  volumes.reserve(kGatewayCount);
  for (size_t index = 0; index < kGatewayCount; ++index) volumes.push_back(&add_volume(index, "db", 256 * kKiB));
  TimedLoad noise(*cluster);
  client::Volume& noisy_volume = add_volume(kGatewayCount, "noisy");
  if (!GetParam()) separate_servers();
  noise.start_closed_loop(kGatewayCount, noisy_volume, 64);
  TimedLoad load(*cluster);
  for (size_t index = 0; index < kGatewayCount; ++index) {
    load.start_open_loop(index, *volumes[index], kIops / 2, [index](Duration time) {
      const size_t rank = (index + time / 3s * 37) % kGatewayCount;
      return kIops * (rank == 0 ? 0.5 : rank <= 5 ? 0.06 : 0.2 / (kGatewayCount - 6));
    });
  }
  for (int window_index = 0; window_index < 3; ++window_index) {
    EXPECT_NEAR(measure_rate(load, 10s), kIops, kIops / 20);
    EXPECT_LT(load.get_p99_ms(), 25) << "window_index=" << window_index;
  }
  if (GetParam()) expect_no_miss(pool_id);
}

class RateLimits : public RateSharing {
 protected:
  void start_pool(size_t gateway_count, uint64_t max_iops, uint64_t max_bandwidth = 0) {
    start_cluster(gateway_count, 5000, 5);
    pool_id = create_pool({.iops = 100});
    for (size_t index = 0; index < gateway_count; ++index) volumes.push_back(&add_volume(index, "db", 256 * kKiB));
    admin::TargetChange change;
    change.set_max_iops(max_iops);
    change.set_max_bandwidth(max_bandwidth);
    ASSERT_OK(cluster->run_task(cluster->get_admin().set_pool_target("db", change)));
    cluster->advance_time(6s);
  }

  void set_volume_limit(const std::string& name, uint64_t max_iops) {
    proto::VolumeSettings settings;
    settings.set_max_iops(max_iops);
    ASSERT_OK(cluster->run_task(cluster->get_admin().set_volume("db", name, settings)));
    cluster->advance_time(5s);
  }

  PoolId pool_id{};
  std::vector<client::Volume*> volumes;
};

class PoolLimit : public RateLimits, public testing::WithParamInterface<std::tuple<size_t, size_t>> {};
INSTANTIATE_TEST_SUITE_P(GatewaysAndDepths, PoolLimit,
                         testing::Values(std::tuple(1, 1), std::tuple(1, 64), std::tuple(4, 16), std::tuple(12, 1),
                                         std::tuple(100, 4)));

TEST_P(PoolLimit, HoldsFromTheStartAndCausesNoMiss) {
  const auto [gateway_count, depth] = GetParam();
  start_pool(gateway_count, 500);
  TimedLoad load(*cluster, {.request_bytes = kBlockBytes});
  for (size_t index = 0; index < gateway_count; ++index) load.start_closed_loop(index, *volumes[index], depth);
  for (int window_index = 0; window_index < 3; ++window_index) {
    EXPECT_NEAR(measure_rate(load, 10s), 500, 50) << "window_index=" << window_index;
  }
  EXPECT_EQ(cluster->get_pool_status(pool_id).slo().missed_count(), 0);
}

TEST_F(RateLimits, BandwidthHoldsAndNoRequestTimesOut) {
  start_pool(3, 0, 256 * kKiB);
  TimedLoad load(*cluster, {.request_bytes = 128 * kKiB});
  for (size_t index = 0; index < volumes.size(); ++index) load.start_closed_loop(index, *volumes[index], 64);
  EXPECT_NEAR(measure_rate(load, 120s), 2, 0.2);
  EXPECT_GT(load.get_p99_ms(), 90'000);
  EXPECT_EQ(cluster->get_pool_status(pool_id).slo().missed_count(), 0);
}

TEST_F(RateLimits, QuietVolumeIsNotThrottledAndBusyOnesGetTheRest) {
  start_pool(3, 1000);
  set_volume_limit("volume-1", 200);
  std::array<TimedLoad, 3> loads{TimedLoad(*cluster), TimedLoad(*cluster), TimedLoad(*cluster)};
  loads[0].start_open_loop(0, *volumes[0], 100);
  for (const size_t index : {1, 2}) loads[index].start_closed_loop(index, *volumes[index], 8);
  cluster->advance_time(20s);
  EXPECT_LT(loads[0].get_p99_ms(), 10);
  EXPECT_NEAR(loads[1].get_request_count() / 20.0, 200, 20);
  EXPECT_NEAR(loads[2].get_request_count() / 20.0, 700, 70);
}

TEST_F(RateLimits, VolumeLimitSpansGatewaysAndFollowsChanges) {
  start_cluster(3, 5000);
  create_pool({.iops = 100});
  proto::VolumeSettings settings;
  settings.set_max_iops(300);
  add_volume(0, "db", kVolumeBytes, settings);
  TimedLoad load(*cluster, {.write_fraction = 0});
  for (size_t index = 0; index < 3; ++index)
    load.start_closed_loop(index, load.attach_volume(index, "db", "volume-0"), 4);
  EXPECT_NEAR(measure_rate(load, 10s), 300, 30);
  for (const uint64_t max_iops : {50, 600}) {
    set_volume_limit("volume-0", max_iops);
    EXPECT_NEAR(measure_rate(load, 20s), max_iops, max_iops / 10.0);
  }
  set_volume_limit("volume-0", 0);
  EXPECT_GT(measure_rate(load, 1s), 2000);
}

TEST_F(RateLimits, ShiftingDemandBelowTheLimitIsNotReduced) {
  start_pool(20, 1000);
  TimedLoad load(*cluster, {.request_bytes = kBlockBytes});
  for (size_t index = 0; index < volumes.size(); ++index) {
    load.start_open_loop(index, *volumes[index], 610,
                         [index](Duration time) { return time / 3s % 20 == static_cast<int>(index) ? 610 : 10; });
  }
  EXPECT_NEAR(measure_rate(load, 30s), 800, 20);
  // The share follows within two reports.
  EXPECT_LT(load.get_p99_ms(), 2000);
}

TEST_F(RateLimits, SurvivesTheManagerAndFallsBackToEachGateway) {
  start_pool(4, 200);
  TimedLoad load(*cluster, {.write_fraction = 0});
  for (size_t index = 0; index < volumes.size(); ++index) load.start_closed_loop(index, *volumes[index], 4);
  cluster->advance_time(5s);
  restart_server(*cluster->find_manager(pool_id));
  EXPECT_NEAR(measure_rate(load, 15s), 200, 20);
  separate_servers();
  EXPECT_NEAR(measure_rate(load, 3s), 200, 20);
  cluster->advance_time(20s);
  EXPECT_NEAR(measure_rate(load, 5s), 800, 80);
  cluster->get_network().heal_all();
  cluster->advance_time(30s);
  EXPECT_NEAR(measure_rate(load, 10s), 200, 20);
}

}  // namespace
}  // namespace fedpool::simulation

#include "shaper/shaper.h"

#include "runtime/emulated_device.h"
#include "shaper/write_cost.h"
#include "simulation/runtime/device.h"
#include "simulation/runtime/status_matchers.h"

namespace fedpool::shaper {
namespace {

constexpr DeviceProfile kDeclaredProfile{1000, 100.0 * kMiB, 700us};
constexpr PoolId kStrictPool{1};
constexpr PoolId kOtherPool{2};
constexpr Duration kRunTime = 10s;

using Latencies = std::vector<Duration>;

double get_iops(const Latencies& latencies) { return static_cast<double>(latencies.size()) / to_seconds(kRunTime); }

double get_p99_ms(Latencies latencies) {
  std::ranges::sort(latencies);
  return to_seconds(latencies.at(latencies.size() * 99 / 100)) * 1000;
}

// A shaper on a device that is `speed` times as fast as declared.
struct ShapedDevice {
  explicit ShapedDevice(double speed = 1)
      : emulated(
            process, backing,
            {kDeclaredProfile.iops * speed, 10.0 * kGiB, from_seconds(to_seconds(kDeclaredProfile.latency) / speed)}) {
    shaper->set_share(kStrictPool, {400, 10ms});
    shaper->set_share(kOtherPool, {500, 100ms});
  }

  Task<> run_request(PoolId pool_id, IoClass io_class, Latencies& latencies) {
    const TimePoint start_time = process.get_time();
    const uint64_t byte_count = io_class == IoClass::kRepair ? repair_request_bytes : kBlockBytes;
    IoRequest request{pool_id, io_class, byte_count, pool_id == writer_pool_id, pool_id == urgent_pool_id};
    request.relieves_standby = relieves_standby;
    const Result<Permit> permit = co_await shaper->acquire_permit(request);
    if (!permit.ok()) co_return;
    EXPECT_OK(co_await shaper->get_metered_device().read(0, byte_count));
    latencies.push_back(process.get_time() - start_time);
  }

  const Latencies& start_open_loop(PoolId pool_id, double iops) {
    Latencies& latencies = results.emplace_back();
    tasks.spawn([=, this, &latencies]() -> Task<> {
      while (true) {
        co_await sleep_for(process, from_seconds(std::exponential_distribution(iops)(process.get_random())));
        tasks.spawn(run_request(pool_id, IoClass::kWithinBudget, latencies));
      }
    });
    return latencies;
  }

  const Latencies& start_closed_loop(PoolId pool_id, IoClass io_class, int depth) {
    Latencies& latencies = results.emplace_back();
    for (int index = 0; index < depth; ++index) {
      tasks.spawn([=, this, &latencies]() -> Task<> {
        while (true) co_await run_request(pool_id, io_class, latencies);
      });
    }
    return latencies;
  }

  // Awaits one permit at a time, as the store does.
  Task<> run_maintenance(bool is_urgent = true) {
    const auto run_operation = [this](Permit /*permit*/) -> Task<> {
      EXPECT_OK(co_await shaper->get_metered_device().read(0, kBlockBytes));
      ++maintenance_count;
    };
    while (true) {
      Result<Permit> permit = co_await shaper->acquire_permit(
          {.io_class = IoClass::kMaintenance, .byte_count = kBlockBytes, .is_urgent = is_urgent});
      tasks.spawn(run_operation(*std::move(permit)));
    }
  }

  // For kRunTime, the process runs for 100 us after each `pause_time`.
  void run_with_pauses(Duration pause_time) {
    for (Duration time = 0s; time < kRunTime; time += pause_time + 100us) {
      process.pause();
      simulation.advance_time(pause_time);
      process.resume();
      simulation.advance_time(100us);
    }
  }

  simulation::Simulation simulation;
  simulation::SimulatedProcess& process = simulation.add_process("server");
  simulation::SimulatedDevice backing{process};
  EmulatedDevice emulated;
  std::unique_ptr<Shaper> shaper = make_shaper(process, emulated, kDeclaredProfile);
  PoolId urgent_pool_id{};
  std::optional<PoolId> writer_pool_id;  // Its permits are those of writes.
  std::deque<Latencies> results;
  uint64_t repair_request_bytes = kBlockBytes;
  bool relieves_standby = false;
  size_t maintenance_count = 0;
  TaskScope tasks;
};

TEST(Shaper, SaturatingTrafficOfAnyClassKeepsAnotherPoolsLatencyAndFillsTheDevice) {
  for (const IoClass io_class : {IoClass::kWithinBudget, IoClass::kRepair, IoClass::kAboveBudget, IoClass::kScrub}) {
    ShapedDevice device;
    const Latencies& strict = device.start_open_loop(kStrictPool, 350);
    const Latencies& other = device.start_closed_loop(kOtherPool, io_class, 200);
    device.simulation.advance_time(kRunTime);
    EXPECT_LT(get_p99_ms(strict), 10);
    EXPECT_GT(get_iops(strict) + get_iops(other), 980);
    EXPECT_FALSE(device.shaper->get_device_health().is_slow);
  }
}

TEST(Shaper, GivesEachPoolItsGrantAndEqualIdleTimeWhateverTheQueueDepth) {
  ShapedDevice device;
  const Latencies& shallow = device.start_closed_loop(kStrictPool, IoClass::kAboveBudget, 4);
  const Latencies& deep = device.start_closed_loop(kOtherPool, IoClass::kAboveBudget, 400);
  device.simulation.advance_time(kRunTime);
  EXPECT_NEAR(get_iops(shallow), 450, 10);
  EXPECT_NEAR(get_iops(deep), 550, 10);
  EXPECT_NEAR(device.shaper->get_pool_counters(kOtherPool).delivered_units[static_cast<size_t>(IoClass::kAboveBudget)],
              deep.size(), 4);
}

TEST(Shaper, RepairDoesNotOvertakeMaintenanceThatAwaitsOnePermitAtATime) {
  ShapedDevice device;
  device.shaper->set_share(kStrictPool, {400, 10ms, kStoreWriteSurcharge});
  device.urgent_pool_id = kStrictPool;
  device.tasks.spawn(device.run_maintenance());
  device.start_open_loop(kOtherPool, 400);
  const Latencies& repair = device.start_closed_loop(kStrictPool, IoClass::kRepair, 8);
  device.simulation.advance_time(kRunTime);
  EXPECT_NEAR(get_iops(repair), 20, 3);
  EXPECT_GT(static_cast<double>(device.maintenance_count) / to_seconds(kRunTime), 500);
}

TEST(Shaper, RepairGetsAQuarterOfTheTimeOfSaturatingMaintenanceOnAnOversoldDevice) {
  for (const uint64_t unit_count : {1, 4}) {
    ShapedDevice device;
    device.repair_request_bytes = unit_count * kIoUnitBytes;
    device.tasks.spawn(device.run_maintenance());
    device.start_open_loop(kOtherPool, 400);
    const Latencies& repair = device.start_closed_loop(kStrictPool, IoClass::kRepair, 8);
    device.simulation.advance_time(kRunTime);
    EXPECT_NEAR(get_iops(repair) * unit_count, 150, 10);
    EXPECT_NEAR(static_cast<double>(device.maintenance_count) / to_seconds(kRunTime), 450, 30);
  }
}

TEST(Shaper, RepairGetsThreeQuartersOfTheTimeOfDeferrableMaintenance) {
  ShapedDevice device;
  device.repair_request_bytes = 3 * kIoUnitBytes;
  device.tasks.spawn(device.run_maintenance(/*is_urgent=*/false));
  device.start_open_loop(kOtherPool, 400);
  const Latencies& repair = device.start_closed_loop(kStrictPool, IoClass::kRepair, 8);
  device.simulation.advance_time(kRunTime);
  EXPECT_NEAR(get_iops(repair), 150, 10);
  EXPECT_NEAR(static_cast<double>(device.maintenance_count) / to_seconds(kRunTime), 150, 15);
}

TEST(Shaper, MaintenanceSaturatesTheDeviceButRepairDoesNot) {
  ShapedDevice device;
  device.start_closed_loop(kOtherPool, IoClass::kRepair, 8);
  device.simulation.advance_time(kRunTime);
  EXPECT_FALSE(device.shaper->get_device_health().is_saturated);
  device.tasks.spawn(device.run_maintenance());
  device.simulation.advance_time(1s);
  EXPECT_TRUE(device.shaper->get_device_health().is_saturated);
}

TEST(Shaper, RepairThatRelievesAStandbyGetsOneRequestPerFourUnitsOfSaturatingMaintenance) {
  ShapedDevice device;
  device.shaper->set_share(kStrictPool, {400, 10ms, kStoreWriteSurcharge});
  device.relieves_standby = true;
  device.repair_request_bytes = 4 * kIoUnitBytes;
  device.urgent_pool_id = kStrictPool;
  device.tasks.spawn(device.run_maintenance());
  device.start_open_loop(kOtherPool, 400);
  const Latencies& repair = device.start_closed_loop(kStrictPool, IoClass::kRepair, 8);
  device.simulation.advance_time(kRunTime);
  EXPECT_NEAR(get_iops(repair), 75, 8);
  EXPECT_NEAR(static_cast<double>(device.maintenance_count) / to_seconds(kRunTime), 300, 30);
}

TEST(Shaper, WritesTakeTheirCostFromTheGrant) {
  ShapedDevice device;
  device.shaper->set_share(kStrictPool, {400, 10ms, 1});
  device.writer_pool_id = kStrictPool;
  const Latencies& writer = device.start_closed_loop(kStrictPool, IoClass::kAboveBudget, 4);
  device.start_closed_loop(kOtherPool, IoClass::kWithinBudget, 100);
  device.simulation.advance_time(kRunTime);
  EXPECT_NEAR(get_iops(writer), 400 / get_write_cost(1, kBlockBytes), 30);
}

TEST(Shaper, RepairGetsATenthOfAnOversoldDeviceInALastingOverload) {
  ShapedDevice device;
  device.start_closed_loop(kOtherPool, IoClass::kWithinBudget, 100);
  device.simulation.advance_time(5s);
  const Latencies& repair = device.start_closed_loop(kStrictPool, IoClass::kRepair, 32);
  device.simulation.advance_time(kRunTime);
  EXPECT_NEAR(get_iops(repair), 100, 10);
}

TEST(Shaper, RepairKeepsItsFloorUnderTenantOverload) {
  ShapedDevice device;
  device.shaper->set_share(kStrictPool, {400, 10ms, kStoreWriteSurcharge});
  device.start_closed_loop(kOtherPool, IoClass::kWithinBudget, 100);
  const Latencies& repair = device.start_closed_loop(kStrictPool, IoClass::kRepair, 8);
  device.simulation.advance_time(kRunTime);
  EXPECT_NEAR(get_iops(repair), 20, 3);
}

TEST(Shaper, QueuedTenantRequestsFinishBeforeTheTimeoutWhileGrantsSaturateTheDevice) {
  for (const IoClass io_class : {IoClass::kWithinBudget, IoClass::kAboveBudget}) {
    ShapedDevice device(0.45);
    device.start_open_loop(kOtherPool, 470);
    device.simulation.advance_time(2s);
    Latencies latencies;
    for (int index = 0; index < 1000; ++index) device.tasks.spawn(device.run_request(kStrictPool, io_class, latencies));
    device.simulation.advance_time(kRunTime);
    EXPECT_EQ(latencies.size(), 1000);
  }
}

TEST(Shaper, MaintenanceFillsTheDeviceWhileTheProcessWaitsForAProcessor) {
  ShapedDevice device;
  device.tasks.spawn(device.run_maintenance());
  device.run_with_pauses(5ms);
  EXPECT_GT(static_cast<double>(device.maintenance_count) / to_seconds(kRunTime), 950);
}

TEST(Shaper, RepairSlowsDownOnlyWhileTheProcessWaitsForAProcessor) {
  ShapedDevice device;
  const Latencies& latencies = device.start_closed_loop(kOtherPool, IoClass::kRepair, 16);
  device.run_with_pauses(1ms);
  const double contended_iops = get_iops(latencies);
  EXPECT_GT(contended_iops, 150);
  EXPECT_LT(contended_iops, 300);
  device.simulation.advance_time(kRunTime);
  EXPECT_GT(get_iops(latencies) - contended_iops, 950);
}

TEST(Shaper, UrgentRepairGetsMostOfTheRepairTime) {
  ShapedDevice device;
  device.urgent_pool_id = kOtherPool;
  const Latencies& urgent = device.start_closed_loop(kOtherPool, IoClass::kRepair, 16);
  const Latencies& other = device.start_closed_loop(kStrictPool, IoClass::kRepair, 200);
  device.simulation.advance_time(kRunTime);
  EXPECT_NEAR(get_iops(urgent) / get_iops(other), 8, 0.5);
}

TEST(Shaper, UsesADeviceThatIsFasterThanDeclared) {
  for (const IoClass io_class : {IoClass::kWithinBudget, IoClass::kAboveBudget}) {
    ShapedDevice device(20);
    const Latencies& latencies = device.start_closed_loop(kOtherPool, io_class, 64);
    device.simulation.advance_time(kRunTime);
    EXPECT_GT(get_iops(latencies), 19000);
  }
}

TEST(Shaper, KeepsASlowDeviceBusyAndDetectsItsRecoveryWithoutTraffic) {
  ShapedDevice device(0.1);
  const Latencies& latencies = device.start_closed_loop(kOtherPool, IoClass::kWithinBudget, 64);
  device.simulation.advance_time(kRunTime);
  EXPECT_GT(get_iops(latencies), 98);
  EXPECT_TRUE(device.shaper->get_device_health().is_slow);
  device.tasks.cancel_all();
  device.emulated.set_profile(kDeclaredProfile);
  device.simulation.advance_time(1min);
  EXPECT_FALSE(device.shaper->get_device_health().is_slow);
}

TEST(Shaper, KeepsADeviceBusyWhoseLatencyIsHigherThanDeclared) {
  ShapedDevice device;
  device.backing.get_options().min_latency = device.backing.get_options().max_latency = 10ms;
  const Latencies& latencies = device.start_closed_loop(kOtherPool, IoClass::kWithinBudget, 64);
  device.simulation.advance_time(kRunTime);
  EXPECT_GT(get_iops(latencies), 900);
}

TEST(Shaper, ReleasesWritesTogetherOnlyOnABusyDeviceAndUnlessTheyAreUrgent) {
  for (const auto [is_busy, is_urgent] : {std::pair(false, false), {true, false}, {true, true}}) {
    ShapedDevice device;
    device.shaper->set_share(kStrictPool, {400, 10ms, kStoreWriteSurcharge});
    if (is_busy) device.start_closed_loop(kOtherPool, IoClass::kScrub, 4);
    device.simulation.advance_time(5s);
    std::set<TimePoint> permit_times;
    for (int index = 0; index < 3; ++index) {
      device.tasks.spawn([&]() -> Task<> {
        EXPECT_OK(co_await device.shaper->acquire_permit(
            {kStrictPool, IoClass::kWithinBudget, kBlockBytes, true, is_urgent}));
        permit_times.insert(device.process.get_time());
      });
      device.simulation.advance_time(300us);
    }
    device.simulation.advance_time(3ms);
    EXPECT_EQ(permit_times.size(), is_busy && !is_urgent ? 1 : 3);
  }
}

TEST(Shaper, LateOperationsMakeADeviceBusyOnlyForAShortTime) {
  ShapedDevice device;
  device.start_open_loop(kStrictPool, 20);
  for (const bool is_late : {true, false}) {
    device.backing.get_options().min_latency = device.backing.get_options().max_latency = is_late ? 50ms : 0ms;
    device.simulation.advance_time(3s);
    EXPECT_EQ(device.shaper->is_device_busy(), is_late);
  }
}

TEST(Shaper, DetectsAStallAndItsEnd) {
  ShapedDevice device;
  device.start_open_loop(kStrictPool, 10);
  for (const bool is_stalled : {true, false}) {
    device.backing.set_stalled(is_stalled);
    device.simulation.advance_time(kRunTime);
    EXPECT_EQ(device.shaper->get_device_health().is_stalled, is_stalled);
    EXPECT_EQ(device.shaper->get_expected_latency(kStrictPool) > 1s, is_stalled);
  }
}

TEST(Shaper, BoundsEachPoolsQueueAndRecoversFromCancellation) {
  ShapedDevice device;
  Latencies& latencies = device.results.emplace_back();
  for (int index = 0; index < 5000; ++index)
    device.tasks.spawn(device.run_request(kOtherPool, IoClass::kAboveBudget, latencies));
  device.tasks.spawn(device.run_request(kStrictPool, IoClass::kAboveBudget, latencies));
  EXPECT_GT(device.shaper->get_pool_counters(kOtherPool).rejected_count, 0);
  EXPECT_EQ(device.shaper->get_pool_counters(kStrictPool).rejected_count, 0);
  device.tasks.cancel_all();
  device.simulation.advance_time(5ms);
  EXPECT_LT(device.shaper->get_expected_latency(kOtherPool), 1ms);
  EXPECT_OK(
      device.simulation.run_task(device.shaper->acquire_permit({kOtherPool, IoClass::kAboveBudget, kBlockBytes})));
}

}  // namespace
}  // namespace fedpool::shaper

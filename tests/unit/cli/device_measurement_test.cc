#include "cli/device_measurement.h"

#include <gtest/gtest-spi.h>
#include <gtest/gtest.h>

#include "runtime/emulated_device.h"
#include "simulation/runtime/device.h"
#include "simulation/runtime/simulation.h"
#include "simulation/runtime/status_matchers.h"

namespace fedpool::cli {
namespace {

TEST(DeviceMeasurement, ReportsAMarginBelowTheTrueRatesAndKeepsTheContents) {
  simulation::Simulation simulation(1);
  auto& process = simulation.add_process("server");
  simulation::SimulatedDevice backing_device(process);
  EmulatedDevice device(process, backing_device,
                        {.iops = 4000, .bandwidth_bytes_per_second = 50 * kMiB, .latency = 5ms});
  Buffer contents = Buffer::allocate(kMiB);
  process.fill_secure_random({contents.data(), contents.size()});
  ASSERT_OK(simulation.run_task(device.write(0, contents, Device::Durability::kOnCompletion)));

  const Result<DeviceProfile> profile = simulation.run_task(measure_device(process, device));
  ASSERT_OK(profile.status());
  // The bandwidth limits requests of 16 KiB to 3,200 per second.
  EXPECT_NEAR(profile->iops, 0.7 * 3200, 100);
  EXPECT_NEAR(profile->bandwidth_bytes_per_second, 0.7 * 50 * kMiB, 2 * kMiB);
  EXPECT_NEAR(to_seconds(profile->latency), 0.005, 0.0005);
  EXPECT_TRUE(std::ranges::equal(*simulation.run_task(device.read(0, kMiB)), contents));
}

TEST(DeviceMeasurement, KnownIssueWriteCacheOverstatesTheIops) {
  constexpr DeviceProfile kSustainedProfile{.iops = 1000, .bandwidth_bytes_per_second = 50 * kMiB, .latency = 5ms};
  DeviceProfile cached_profile = kSustainedProfile;
  cached_profile.iops = 3000;
  simulation::Simulation simulation(1);
  auto& process = simulation.add_process("server");
  simulation::SimulatedDevice backing_device(process);
  EmulatedDevice device(process, backing_device, cached_profile);
  Timer cache_full_timer(process, [&] { device.set_profile(kSustainedProfile); });
  cache_full_timer.start_after(10s);
  const double iops = simulation.run_task(measure_device(process, device)).value().iops;
  EXPECT_NONFATAL_FAILURE(EXPECT_LE(iops, kSustainedProfile.iops), "iops");
}

}  // namespace
}  // namespace fedpool::cli

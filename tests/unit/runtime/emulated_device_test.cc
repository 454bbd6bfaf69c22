#include "runtime/emulated_device.h"

#include "runtime/parallel.h"
#include "simulation/runtime/device.h"
#include "simulation/runtime/simulation.h"
#include "simulation/runtime/status_matchers.h"

namespace fedpool {
namespace {

struct EmulatedDeviceTest : testing::Test {
  double measure_read_seconds(size_t request_count, size_t request_bytes) {
    const TimePoint start_time = simulation.get_time();
    simulation.run_task(run_in_parallel(process, request_count, request_count,
                                        [&](size_t) -> Task<> { EXPECT_OK(co_await device.read(0, request_bytes)); }));
    return to_seconds(simulation.get_time() - start_time);
  }

  simulation::Simulation simulation;
  simulation::SimulatedProcess& process = simulation.add_process("server");
  simulation::SimulatedDevice backing_device{process};
  EmulatedDevice device{process, backing_device, {.iops = 1000, .bandwidth_bytes_per_second = 1e9, .latency = 20ms}};
};

TEST_F(EmulatedDeviceTest, IdleCreditDoesNotShortenTheLatency) {
  EXPECT_NEAR(measure_read_seconds(1, kBlockBytes), 0.020, 1e-4);
}

TEST_F(EmulatedDeviceTest, LimitsIoUnitsAfterAnyIdleTime) {
  EXPECT_NEAR(measure_read_seconds(1000, kBlockBytes), 1.014, 0.001);
  simulation.advance_time(10s);
  EXPECT_NEAR(measure_read_seconds(250, 4 * kIoUnitBytes), 1.011, 0.001);
}

TEST_F(EmulatedDeviceTest, LimitsBandwidth) {
  device.set_profile({.iops = 1e6, .bandwidth_bytes_per_second = kMiB});
  EXPECT_NEAR(measure_read_seconds(512, kBlockBytes), 1.995, 0.001);
}

TEST_F(EmulatedDeviceTest, WritesReachTheBackingDevice) {
  Buffer block = Buffer::allocate_zeroed(kBlockBytes);
  block.data()[7] = 1;
  ASSERT_OK(simulation.run_task(device.write(kBlockBytes, block, Device::Durability::kOnCompletion)));
  EXPECT_EQ(to_text(*simulation.run_task(backing_device.read(kBlockBytes, kBlockBytes))), to_text(block));
}

}  // namespace
}  // namespace fedpool

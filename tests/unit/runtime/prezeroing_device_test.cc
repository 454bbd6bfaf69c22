#include "runtime/prezeroing_device.h"

#include "runtime/parallel.h"
#include "simulation/runtime/device.h"
#include "simulation/runtime/status_matchers.h"
#include "unit/runtime/stream_recorder.h"

namespace fedpool {
namespace {

constexpr uint64_t kChunkCount = 20;
constexpr uint64_t kDeviceBytes = kChunkCount * PrezeroingDevice::kChunkBytes;

// Fills a device with concurrent writes that complete in any order, checks it, and returns the number of extra writes.
uint64_t count_zero_writes(uint64_t write_bytes) {
  simulation::Simulation simulation;
  simulation::SimulatedProcess& process = simulation.add_process("server");
  auto backing_device = std::make_unique<simulation::SimulatedDevice>(process, simulation::DeviceOptions{kDeviceBytes});
  const simulation::DeviceCounters& counters = backing_device->get_counters();
  PrezeroingDevice device(process, std::move(backing_device), 0);
  const Buffer data = make_random_buffer(kDeviceBytes);
  simulation.run_task(run_in_parallel(process, kDeviceBytes / write_bytes, 130, [&](size_t index) -> Task<> {
    const uint64_t offset = index * write_bytes;
    EXPECT_OK(co_await device.write(offset, data.get_slice(offset, write_bytes), Device::Durability::kOnCompletion));
  }));
  simulation.advance_time(1s);
  EXPECT_TRUE(std::ranges::equal(simulation.run_task(device.read(0, kDeviceBytes)).value(), data));
  return counters.write_count - kDeviceBytes / write_bytes;
}

TEST(PrezeroingDeviceTest, ZeroesAheadOfSmallWritesWithoutOverwritingThem) {
  const uint64_t write_count = count_zero_writes(kBlockBytes);
  EXPECT_GT(write_count, kChunkCount / 2);
  EXPECT_LT(write_count, kChunkCount);
}

TEST(PrezeroingDeviceTest, AddsNothingToLargeWrites) { EXPECT_EQ(count_zero_writes(64 * kKiB), 0); }

}  // namespace
}  // namespace fedpool

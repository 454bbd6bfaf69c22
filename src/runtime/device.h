#pragma once

#include <algorithm>
#include <cmath>

#include "base/buffer.h"
#include "base/status.h"
#include "base/task.h"
#include "base/units.h"

namespace fedpool {

// The performance that a device is declared or measured to deliver.
struct DeviceProfile {
  double iops = 0;
  double bandwidth_bytes_per_second = 0;
  Duration latency{};

  // Returns how long one request of `byte_count` bytes occupies the device.
  [[nodiscard]] Duration get_service_time(uint64_t byte_count) const {
    return from_seconds(
        std::max(count_io_units(byte_count) / iops, static_cast<double>(byte_count) / bandwidth_bytes_per_second));
  }
  // Returns how many small requests must be in flight to reach `iops`, by Little's law.
  [[nodiscard]] size_t get_parallelism() const { return static_cast<size_t>(std::ceil(iops * to_seconds(latency))); }
};

// A file or block device. Offsets, lengths and buffer addresses are multiples of kBlockBytes.
// Concurrent operations complete in any order. An operation whose task is cancelled may still take effect.
// A failed operation returns kInternal: only the caller can tell whether data is lost.
// A power loss keeps an arbitrary subset of the 512-byte sectors that are written but not yet durable.
class Device {
 public:
  enum class Durability { kAfterSync, kOnCompletion };

  virtual ~Device() = default;

  [[nodiscard]] virtual uint64_t get_size_bytes() const = 0;
  virtual Task<Result<Buffer>> read(uint64_t offset, size_t length) = 0;
  virtual Task<Status> write(uint64_t offset, Buffer data, Durability durability) = 0;
  // Makes every write durable that completed before this call.
  virtual Task<Status> sync() = 0;
};

}  // namespace fedpool

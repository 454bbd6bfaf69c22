#include "cli/device_measurement.h"

#include <cmath>

#include "runtime/parallel.h"

namespace fedpool::cli {
namespace {

constexpr uint64_t kChunkBytes = 1 * kMiB;
constexpr uint64_t kMaxChunkCount = 64;
constexpr Duration kPhaseDuration = 500ms;
// A short test overstates what a device sustains.
constexpr double kSustainedFraction = 0.7;

// Sends requests to chunks that are spread evenly over the device.
class DeviceProbe {
 public:
  DeviceProbe(Runtime& runtime, Device& device) : runtime_(runtime), device_(device) {}

  // Also writes each chunk, because a file system answers reads of a hole without the disk.
  Task<> load_chunks() {
    const uint64_t device_chunk_count = device_.get_size_bytes() / kChunkBytes;
    for (uint64_t index = 0; index < device_chunk_count && status_.ok();
         index += divide_rounding_up(device_chunk_count, kMaxChunkCount)) {
      const Result<Buffer> contents = co_await device_.read(index * kChunkBytes, kChunkBytes);
      status_ = contents.ok()
                    ? co_await device_.write(index * kChunkBytes, *contents, Device::Durability::kOnCompletion)
                    : contents.status();
      if (status_.ok()) chunks_.push_back({index * kChunkBytes, *contents});
    }
  }

  // Returns requests per second: the lower of the rates of reads and of writes.
  Task<double> measure_rate(uint64_t request_bytes, size_t queue_depth) {
    double lowest_rate = INFINITY;
    for (const bool is_write : {true, false}) {
      const TimePoint start_time = runtime_.get_time();
      double request_count = 0;
      co_await run_in_parallel(runtime_, queue_depth, queue_depth, [&](size_t) -> Task<> {
        for (; status_.ok() && runtime_.get_time() < start_time + kPhaseDuration; ++request_count) {
          status_.Update(co_await send_request(request_bytes, is_write));
        }
      });
      lowest_rate = std::min(lowest_rate, request_count / to_seconds(runtime_.get_time() - start_time));
    }
    co_return lowest_rate;
  }

  // The first I/O error. After one, the rates are meaningless.
  [[nodiscard]] const Status& get_status() const { return status_; }

 private:
  struct Chunk {
    uint64_t offset;
    Buffer contents;
  };

  Task<Status> send_request(uint64_t request_bytes, bool is_write) {
    const Chunk& chunk = chunks_[runtime_.get_random().draw_below(chunks_.size())];
    const uint64_t offset = runtime_.get_random().draw_below(kChunkBytes / request_bytes) * request_bytes;
    if (!is_write) co_return (co_await device_.read(chunk.offset + offset, request_bytes)).status();
    co_return co_await device_.write(chunk.offset + offset, chunk.contents.get_slice(offset, request_bytes),
                                     Device::Durability::kOnCompletion);
  }

  Runtime& runtime_;
  Device& device_;
  std::vector<Chunk> chunks_;
  Status status_;
};

}  // namespace

Task<Result<DeviceProfile>> measure_device(Runtime& runtime, Device& device) {
  DeviceProbe probe(runtime, device);
  co_await probe.load_chunks();
  const double serial_rate = co_await probe.measure_rate(kBlockBytes, /*queue_depth=*/1);
  const double unit_rate = co_await probe.measure_rate(kIoUnitBytes, /*queue_depth=*/32);
  const double chunk_rate = co_await probe.measure_rate(kChunkBytes, /*queue_depth=*/4);
  FEDPOOL_CO_RETURN_IF_ERROR(probe.get_status());
  co_return DeviceProfile{.iops = std::ceil(kSustainedFraction * unit_rate),
                          .bandwidth_bytes_per_second = std::ceil(kSustainedFraction * chunk_rate * kChunkBytes),
                          .latency = std::max<Duration>(1us, from_seconds(1 / serial_rate))};
}

}  // namespace fedpool::cli

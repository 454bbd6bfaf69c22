#include "runtime/emulated_device.h"

namespace fedpool {

template <typename Value>
Task<Value> EmulatedDevice::run_request(uint64_t byte_count, Task<Value> operation) {
  const TimePoint now = scheduler_.get_time();
  const TimePoint start_time = std::max(busy_until_, now);
  busy_until_ = std::max(busy_until_, now - kMaxIdleCredit) + profile_.get_service_time(byte_count);
  const TimePoint completion_time = std::max(busy_until_, start_time + profile_.latency);

  // The backing operation overlaps the emulated queueing time, which hides the latency of the host's disk.
  Value result = co_await operation;
  if (scheduler_.get_time() < completion_time) co_await queue_cleared_.wait_until(completion_time);
  co_return result;
}

Task<Result<Buffer>> EmulatedDevice::read(uint64_t offset, size_t length) {
  return run_request(length, backing_device_.read(offset, length));
}

Task<Status> EmulatedDevice::write(uint64_t offset, Buffer data, Durability durability) {
  const size_t byte_count = data.size();
  return run_request(byte_count, backing_device_.write(offset, std::move(data), durability));
}

}  // namespace fedpool

#pragma once

#include "runtime/condition.h"
#include "runtime/device.h"

namespace fedpool {

// Limits `backing_device`, which must outlive it, to `profile` as a first-in-first-out device. A request occupies the
// device for its service time, and completes no earlier than profile.latency after it starts. A sync takes no device
// time. Every operation is still performed on the backing device.
class EmulatedDevice final : public Device {
 public:
  // Idle time up to this duration is credited to later requests.
  static constexpr Duration kMaxIdleCredit = 5ms;

  EmulatedDevice(Scheduler& scheduler, Device& backing_device, DeviceProfile profile)
      : scheduler_(scheduler), backing_device_(backing_device), profile_(profile) {}

  // Applies to later requests.
  void set_profile(DeviceProfile profile) { profile_ = profile; }
  // Lets the earlier requests complete without further delay.
  void clear_queue() {
    busy_until_ = TimePoint::min();
    queue_cleared_.notify_all();
  }

  [[nodiscard]] uint64_t get_size_bytes() const override { return backing_device_.get_size_bytes(); }
  Task<Result<Buffer>> read(uint64_t offset, size_t length) override;
  Task<Status> write(uint64_t offset, Buffer data, Durability durability) override;
  Task<Status> sync() override { return backing_device_.sync(); }

 private:
  template <typename Value>
  Task<Value> run_request(uint64_t byte_count, Task<Value> operation);

  Scheduler& scheduler_;
  Device& backing_device_;
  DeviceProfile profile_;
  TimePoint busy_until_ = TimePoint::min();
  Condition queue_cleared_{scheduler_};
};

}  // namespace fedpool

#pragma once

#include <functional>

#include "base/task_scope.h"
#include "runtime/device.h"
#include "runtime/scheduler.h"

namespace fedpool::shaper {

struct DeviceHealth {
  // Measured over declared service time, averaged over seconds. Near or below 1 for a healthy device.
  double slowdown = 1;
  bool is_slow = false;     // Has delivered far less than declared for seconds: move the replicas off.
  bool is_stalled = false;  // Has operations pending, and has completed none for seconds.
  double declared_iops = 0;
  Duration stall_duration{};  // For how long operations have been pending without any completion.
  bool is_saturated = false;  // Write-backs take all time that the tenants leave. Set by the shaper.
};

struct DeviceCounters {
  uint64_t operation_count = 0;
  double io_units = 0;
  Duration busy_time{};  // By the declared profile.
  // Of the operations that have completed last.
  Duration latest_read_latency{};
  Duration latest_write_latency{};
};

// Forwards every operation without delay, and compares the device with its declared profile.
class MeteredDevice final : public Device {
 public:
  // `on_completion` runs after each read or write ends or is cancelled.
  MeteredDevice(Scheduler& scheduler, Device& device, const DeviceProfile& profile,
                std::function<void()> on_completion);

  [[nodiscard]] uint64_t get_size_bytes() const override { return device_.get_size_bytes(); }
  Task<Result<Buffer>> read(uint64_t offset, size_t length) override;
  Task<Status> write(uint64_t offset, Buffer data, Durability durability) override;
  Task<Status> sync() override;

  // Returns the declared service time of the operations in flight.
  [[nodiscard]] Duration get_pending_time() const { return pending_time_; }
  // Returns for how long operations have been pending without a completion.
  [[nodiscard]] Duration get_stall_time() const;
  // Returns when a device of exactly the declared speed would have served every operation so far.
  [[nodiscard]] TimePoint get_declared_idle_time() const { return declared_idle_time_; }
  // Returns the declared latency, plus a bounded estimate of how much longer than declared operations take.
  [[nodiscard]] Duration get_idle_latency() const;
  // Returns the measured over the declared latency of the last few operations.
  [[nodiscard]] double get_recent_slowdown() const { return recent_slowdown_; }
  // Returns the lowest such ratio of the last measurement period, which a pause of the process does not raise.
  [[nodiscard]] double get_sustained_slowdown() const { return sustained_slowdown_; }
  // Returns the declared service time per elapsed time, over the last few measurement periods. It is also high if
  // several operations at a time are later than declared.
  [[nodiscard]] double get_utilization() const { return utilization_; }
  // Whether the device clearly exceeded its declared throughput in the last measurement period.
  [[nodiscard]] bool is_faster_than_declared() const { return is_faster_than_declared_; }
  [[nodiscard]] const DeviceCounters& get_counters() const { return counters_; }
  [[nodiscard]] DeviceHealth get_health() const;

  static constexpr Duration kMeasurementPeriod = 100ms;

 private:
  class Operation;

  void record_latency(Duration latency, Duration service_time, Duration queued_time);
  void update_slow_state(TimePoint now);
  void finish_period(TimePoint now);
  // A slow device loses its traffic, so only these reads can show that it has recovered.
  Task<> probe_while_slow();

  Scheduler& scheduler_;
  Device& device_;
  DeviceProfile profile_;
  std::function<void()> on_completion_;
  DeviceCounters counters_;

  size_t pending_count_ = 0;
  Duration pending_time_{};
  TimePoint progress_time_;
  TimePoint declared_idle_time_;
  Duration excess_latency_{};
  double recent_slowdown_ = 1;

  TimePoint period_start_;
  Duration period_service_time_{};
  Duration period_excess_time_{};
  double period_min_slowdown_;
  bool is_faster_than_declared_ = false;
  double sustained_slowdown_ = 1;
  double utilization_ = 0;
  double slowdown_ = 1;
  int period_operation_count_ = 0;
  int period_late_count_ = 0;
  Duration slow_time_{};  // Of the slow periods, less that of the others.
  bool is_slow_ = false;
  Timer probe_timer_;
  TaskScope probes_;
};

}  // namespace fedpool::shaper

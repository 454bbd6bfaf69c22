#pragma once

#include <functional>

#include "runtime/device.h"
#include "runtime/scheduler.h"

namespace fedpool::store {

// Decides when an oversold device logs only single blocks: for some seconds after each overflow of its log under heavy
// writes. Larger overwrites are then strays, which cost half as much until the device is fragmented. See
// journal/full-disk-overload.md.
class LogSuspension {
 public:
  // `predict_fill_fraction` returns the fill once the server is sold out. It is called at most once a second.
  LogSuspension(Scheduler& scheduler, const DeviceProfile& profile, std::function<double()> predict_fill_fraction)
      : scheduler_(scheduler),
        device_iops_(profile.iops),
        predict_fill_fraction_(std::move(predict_fill_fraction)),
        period_start_time_(scheduler.get_time()) {}

  [[nodiscard]] bool is_active() const { return is_active_; }
  // Whether a full log causes strays, and so delays no commit.
  [[nodiscard]] bool is_allowed() const { return is_allowed_; }

  // `fill_fraction` and `is_log_full` are the state after the write.
  void record_write(uint64_t byte_count, double fill_fraction, bool is_log_full);

 private:
  Scheduler& scheduler_;
  const double device_iops_;
  const std::function<double()> predict_fill_fraction_;
  bool is_allowed_ = false;
  bool is_active_ = false;
  TimePoint end_time_ = TimePoint::min();
  TimePoint period_start_time_;
  double period_write_units_ = 0;
  // Of the previous period.
  double write_load_ = 0;
  double predicted_fill_fraction_ = 0;
};

}  // namespace fedpool::store

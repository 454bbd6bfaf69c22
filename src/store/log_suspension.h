#pragma once

#include <functional>

#include "runtime/device.h"
#include "runtime/scheduler.h"
#include "store/io_cost.h"

namespace fedpool::store {

// The time for which an oversold device does without its log: from an overflow until the writes have subsided.
//
// A saturated device that alternated would pay for both placements: its log would withhold free blocks from the strays,
// and the strays would divide its write-backs. See journal/full-disk-overload.md.
class LogSuspension {
 public:
  // `predict_fill_fraction` includes the data that replicas have yet to copy. It is called about once a second.
  LogSuspension(Scheduler& scheduler, const DeviceProfile& profile, std::function<double()> predict_fill_fraction);

  [[nodiscard]] bool is_active() const { return is_active_; }

  void handle_overflow();
  void record_write(uint64_t byte_count) { write_units_ += bound_write_units(byte_count); }

 private:
  void schedule_check();
  void check_conditions();

  const double device_iops_;
  const std::function<double()> predict_fill_fraction_;
  bool is_active_ = false;
  double write_units_ = 0;  // Since the last check.
  double write_load_ = 0;   // The moving average of their rate, as a fraction of device_iops_.
  Timer check_timer_;
};

}  // namespace fedpool::store

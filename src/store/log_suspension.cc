#include "store/log_suspension.h"

#include <cmath>

namespace fedpool::store {
namespace {

// Up to this fill, a write costs even a fully fragmented device no more than it costs with the log.
constexpr double kMaxStartFillFraction = 0.9;
// The log costs more on a fragmented device, so a suspension continues up to this fill.
constexpr double kMaxFillFraction = 0.94;
// At the log's highest cost. The rest of the device time must suffice for the reads and the defragmentation.
constexpr double kMaxResumingWriteLoad = 0.7;
constexpr Duration kCheckInterval = 1s;
constexpr double kLoadSmoothing = 0.1;

}  // namespace

LogSuspension::LogSuspension(Scheduler& scheduler, const DeviceProfile& profile,
                             std::function<double()> predict_fill_fraction)
    : device_iops_(profile.iops),
      predict_fill_fraction_(std::move(predict_fill_fraction)),
      check_timer_(scheduler, [this] { check_conditions(); }) {}

void LogSuspension::handle_overflow() {
  if (check_timer_.is_pending()) return;
  is_active_ = predict_fill_fraction_() < kMaxStartFillFraction;
  write_load_ = 1;
  schedule_check();
}

void LogSuspension::schedule_check() {
  write_units_ = 0;
  check_timer_.start_after(kCheckInterval);
}

void LogSuspension::check_conditions() {
  if (!is_active_) return;
  write_load_ = std::lerp(write_load_, write_units_ / to_seconds(kCheckInterval) / device_iops_, kLoadSmoothing);
  is_active_ = write_load_ > kMaxResumingWriteLoad && predict_fill_fraction_() < kMaxFillFraction;
  if (is_active_) schedule_check();
}

}  // namespace fedpool::store

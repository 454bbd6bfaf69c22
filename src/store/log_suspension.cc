#include "store/log_suspension.h"

#include <algorithm>

#include "store/io_cost.h"

namespace fedpool::store {
namespace {

// Up to this fill, even the strays of a fully fragmented device cost a write no more than the log does.
constexpr double kMaxStartFillFraction = 0.9;
// The log costs more on a fragmented device, so a suspension continues up to this fill.
constexpr double kMaxFillFraction = 0.94;
// Of the device's IOPS, at the log's highest cost. With fewer writes, the log is full only because strays have left it
// no cells, and a suspension would stop the defragmentation that frees some.
constexpr double kMinWriteLoad = 0.85;
constexpr Duration kMeasurementPeriod = 1s;
constexpr Duration kSuspensionTime = 5s;

}  // namespace

void LogSuspension::record_write(uint64_t byte_count, double fill_fraction, bool is_log_full) {
  const TimePoint now = scheduler_.get_time();
  period_write_units_ += bound_write_units(byte_count);
  if (now >= period_start_time_ + kMeasurementPeriod) {
    const double period_seconds = to_seconds(now - std::exchange(period_start_time_, now));
    write_load_ = std::exchange(period_write_units_, 0) / period_seconds / device_iops_;
    predicted_fill_fraction_ = predict_fill_fraction_();
  }
  if (is_log_full && write_load_ > kMinWriteLoad) end_time_ = now + kSuspensionTime;
  is_allowed_ =
      std::max(fill_fraction, predicted_fill_fraction_) < (is_active_ ? kMaxFillFraction : kMaxStartFillFraction);
  is_active_ = is_allowed_ && now < end_time_;
}

}  // namespace fedpool::store

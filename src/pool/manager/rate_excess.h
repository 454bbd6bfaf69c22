#pragma once

#include <algorithm>
#include <array>
#include <utility>

#include "base/units.h"

namespace fedpool::pool {

// The debt of a token bucket without a burst, computed from reports that arrive late and in any order. Usage and debt
// are in seconds of the bucket's rate.
class RateExcess {
 public:
  // The usage of any instant is reported within this time.
  static constexpr Duration kReportLag = 1200ms;

  explicit RateExcess(Duration max_excess) : max_excess_(to_seconds(max_excess)) {}

  // Spreads `usage` evenly over the `interval` that ends at `now`, and ignores the part before kReportLag.
  void add_usage(TimePoint now, Duration interval, double usage) {
    advance_time(now);
    const auto bin_count = std::max<size_t>(1, (interval + kBinTime / 2) / kBinTime);
    for (size_t age = 0; age < std::min(bin_count, bins_.size()); ++age) bins_[age] += usage / bin_count;
  }

  // Returns the debt of kReportLag ago, which is exact.
  Duration get_final_excess(TimePoint now) {
    advance_time(now);
    return from_seconds(final_excess_);
  }

  // Returns the highest debt since then that the reports so far prove.
  Duration get_peak_excess(TimePoint now) {
    advance_time(now);
    double peak = final_excess_;
    double excess = final_excess_;
    for (size_t age = bins_.size(); age-- > 0;) peak = std::max(peak, excess = add_bin(excess, bins_[age]));
    return from_seconds(peak);
  }

 private:
  static constexpr Duration kBinTime = 100ms;

  [[nodiscard]] double add_bin(double excess, double usage) const {
    return std::clamp(excess + usage - to_seconds(kBinTime), 0.0, max_excess_);
  }

  void advance_time(TimePoint now) {
    const int64_t bin_index = now.time_since_epoch() / kBinTime;
    const int64_t step_count = bin_index - std::exchange(newest_bin_index_, bin_index);
    const int64_t shift_count = std::clamp<int64_t>(step_count, 0, std::ssize(bins_));
    for (int64_t step = 0; step < shift_count; ++step) {
      final_excess_ = add_bin(final_excess_, bins_.back());
      std::shift_right(bins_.begin(), bins_.end(), 1);
      bins_.front() = 0;
    }
    final_excess_ = std::max(0.0, final_excess_ - static_cast<double>(step_count - shift_count) * to_seconds(kBinTime));
  }

  double max_excess_;
  double final_excess_ = 0;
  int64_t newest_bin_index_ = 0;
  std::array<float, kReportLag / kBinTime> bins_{};  // Newest first.
};

}  // namespace fedpool::pool

#pragma once

#include <algorithm>
#include <array>

#include "base/units.h"

namespace fedpool::client {

// A histogram of one server's latencies, in which the weight of a sample halves every kHalfLife.
class RecentLatencies {
 public:
  static constexpr Duration kHalfLife = 2s;

  void add_sample(Duration latency, TimePoint now);
  // Returns the fraction of the samples above `limit`. It is biased toward zero while there are few recent samples.
  [[nodiscard]] double get_fraction_above(Duration limit, TimePoint now) const;
  // Returns the highest sample of the last one to two half-lives with samples.
  [[nodiscard]] Duration get_maximum() const { return std::max(maximum_, previous_maximum_); }
  // Upper bounds of two quantiles, as of a few samples ago. Zero before the first sample.
  [[nodiscard]] Duration get_median() const { return median_; }
  [[nodiscard]] Duration get_p95() const { return p95_; }

 private:
  static constexpr int kBucketsPerOctave = 4;
  static constexpr Duration kResolution = 128us;

  static size_t find_bucket(Duration latency);
  [[nodiscard]] Duration compute_quantile(double fraction) const;

  std::array<float, 14 * kBucketsPerOctave> weights_{};  // Up to 2 s.
  float total_weight_ = 0;
  uint32_t sample_count_ = 0;
  Duration median_{};
  Duration p95_{};
  Duration maximum_{};  // Since decay_time_.
  Duration previous_maximum_{};
  TimePoint decay_time_;  // When the weights were last halved.
};

}  // namespace fedpool::client

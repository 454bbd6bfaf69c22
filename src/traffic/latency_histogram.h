#pragma once

#include <array>
#include <cmath>
#include <numeric>

#include "base/units.h"

namespace fedpool::traffic {

// Covers 1 us to 67 s in steps of 9%.
class LatencyHistogram {
 public:
  void add_sample(double latency_us) {
    const auto bucket = static_cast<size_t>(std::log2(std::max(1.0, latency_us)) * kBucketsPerOctave);
    ++weights_[std::min(bucket, weights_.size() - 1)];
  }

  void scale_weights(float factor) {
    for (float& weight : weights_) weight *= factor;
  }

  // Returns the upper bound of its bucket, or 0 without samples.
  [[nodiscard]] uint64_t get_p99_us() const {
    const double total_weight = std::accumulate(weights_.begin(), weights_.end(), 0.0);
    size_t bucket_count = 0;
    for (double weight = 0; weight * 100 < total_weight * 99;) weight += weights_[bucket_count++];
    return bucket_count == 0 ? 0 : std::exp2(static_cast<double>(bucket_count) / kBucketsPerOctave);
  }

 private:
  static constexpr int kBucketsPerOctave = 8;

  std::array<float, 26 * kBucketsPerOctave> weights_{};
};

}  // namespace fedpool::traffic

#include "client/transport/recent_latencies.h"

#include <cmath>
#include <numeric>
#include <utility>

namespace fedpool::client {
namespace {

// The weight of the presumed samples of zero latency.
constexpr float kPriorWeight = 8;
constexpr uint32_t kSamplesPerUpdate = 16;

float compute_decay_factor(Duration elapsed_time) {
  return std::exp2(-static_cast<float>(elapsed_time / RecentLatencies::kHalfLife));
}

}  // namespace

size_t RecentLatencies::find_bucket(Duration latency) {
  const float ratio = std::max(1.0F, static_cast<float>(latency.count()) / kResolution.count());
  return std::min(static_cast<size_t>(std::log2(ratio) * kBucketsPerOctave), std::tuple_size_v<decltype(weights_)> - 1);
}

void RecentLatencies::add_sample(Duration latency, TimePoint now) {
  if (now >= decay_time_ + kHalfLife) {
    const float factor = compute_decay_factor(now - decay_time_);
    for (float& weight : weights_) weight *= factor;
    total_weight_ *= factor;
    decay_time_ = now;
    sample_count_ = 0;
    previous_maximum_ = std::exchange(maximum_, {});
  }
  maximum_ = std::max(maximum_, latency);
  ++weights_[find_bucket(latency)];
  ++total_weight_;
  if (sample_count_++ % kSamplesPerUpdate != 0) return;
  median_ = compute_quantile(0.5);
  p95_ = compute_quantile(0.95);
}

Duration RecentLatencies::compute_quantile(double fraction) const {
  size_t bucket_count = 0;
  for (double weight = 0; weight < fraction * total_weight_ && bucket_count < weights_.size(); ++bucket_count) {
    weight += weights_[bucket_count];
  }
  return from_seconds(to_seconds(kResolution) * std::exp2(static_cast<double>(bucket_count) / kBucketsPerOctave));
}

double RecentLatencies::get_fraction_above(Duration limit, TimePoint now) const {
  const float factor = compute_decay_factor(now - decay_time_);
  return factor * std::reduce(weights_.begin() + find_bucket(limit) + 1, weights_.end()) /
         (factor * total_weight_ + kPriorWeight);
}

}  // namespace fedpool::client

#include "rpc/round_trip_estimator.h"

#include <cmath>

namespace fedpool::rpc {
namespace {

constexpr Duration kSaturatedMedian = 250ms;
// Bounds the time for which an overload hides a failure.
constexpr Duration kMaxMedian = 1s;

}  // namespace

void RoundTripEstimator::add_sample(std::string_view peer_address, Duration round_trip) {
  if (round_trip <= median_) {
    median_ = std::max(median_ * 2 / 3, kMinMedian);
  } else if (peer_address != last_late_address_) {
    last_late_address_ = peer_address;
    median_ = std::min(median_ * 3 / 2, kMaxMedian);
  }
}

double RoundTripEstimator::get_saturation() const {
  return std::pow(
      to_seconds(std::min(get_median(), kSaturatedMedian - kNegligibleMedian)) / to_seconds(kSaturatedMedian), 2);
}

}  // namespace fedpool::rpc

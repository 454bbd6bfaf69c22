#include "market/overhead_meter.h"

#include <cmath>
#include <numeric>

namespace fedpool::market {
namespace {

// An emptier store has no overhead that the IOPS reserve does not cover.
constexpr double kMinUsedFraction = 0.6;
constexpr Duration kMinSampleInterval = 500ms;
// An overload is detected after 2.5 times this, and its backlog grows until then.
constexpr Duration kAveragingTime = 500ms;
// Write-backs come in bursts, which must not reduce the IOPS for sale.
constexpr Duration kSustainedAveragingTime = 1500ms;
constexpr Duration kPeakDecayTime = 10min;
// Fractions of the device's IOPS.
constexpr double kMinExcessiveOverhead = 0.1;
constexpr double kSaturatedLoad = 0.92;
constexpr double kTargetLoad = 0.85;

}  // namespace

void OverheadMeter::add_sample(const Sample& sample, double used_fraction) {
  if (used_fraction < kMinUsedFraction) *this = {};
  if (last_sample_ && sample.time < last_sample_->time + kMinSampleInterval) return;
  const std::optional<Sample> previous = std::exchange(last_sample_, sample);
  if (!previous) return;

  const double interval_s = to_seconds(sample.time - previous->time);
  shaper::UnitsByClass units;
  std::ranges::transform(sample.delivered_units, previous->delivered_units, units.begin(), std::minus());
  units[static_cast<size_t>(shaper::IoClass::kMaintenance)] = 0;  // Write-backs are a part of the overhead.
  const double unit_cost =
      (sample.device_units - previous->device_units) / std::max(1.0, std::reduce(units.begin(), units.end()));
  const double tenant_iops = units[static_cast<size_t>(shaper::IoClass::kWithinBudget)] / interval_s;
  const double overhead_iops = tenant_iops * (unit_cost - 1);

  const auto get_decay = [&](Duration time) { return std::exp(-interval_s / to_seconds(time)); };
  tenant_iops_ = std::lerp(tenant_iops, tenant_iops_, get_decay(kAveragingTime));
  overhead_iops_ = std::lerp(overhead_iops, overhead_iops_, get_decay(kAveragingTime));
  sustained_iops_ = std::lerp(overhead_iops, sustained_iops_, get_decay(kSustainedAveragingTime));
  peak_iops_ = std::max(sustained_iops_, peak_iops_ * get_decay(kPeakDecayTime));
}

double OverheadMeter::get_excess_iops(const proto::Bid& bid) const {
  // Requests beyond the grants are steered reads and standby writes, which no move would remove.
  if (overhead_iops_ < kMinExcessiveOverhead * bid.device_iops() ||
      std::min(tenant_iops_, bid.granted_iops()) + overhead_iops_ < kSaturatedLoad * bid.device_iops()) {
    return 0;
  }
  const double unit_cost = 1 + overhead_iops_ / tenant_iops_;
  return std::max(0.0, bid.granted_iops() - kTargetLoad * bid.device_iops() / unit_cost);
}

bool is_near_overload(const proto::Bid& bid, double added_iops) {
  const double unit_cost = 1 + bid.overhead_iops() / std::max(1.0, bid.granted_iops());
  return bid.overhead_iops() >= kMinExcessiveOverhead * bid.device_iops() &&
         (bid.granted_iops() + added_iops) * unit_cost > kTargetLoad * bid.device_iops();
}

}  // namespace fedpool::market

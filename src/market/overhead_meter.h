#pragma once

#include <optional>

#include "market/market.pb.h"
#include "shaper/shaper.h"

namespace fedpool::market {

// Grants count one device unit per tenant unit, but a write to a nearly full store can cost twice that, depending on
// the data and its addresses. This measures the excess, which is called the overhead. See journal/write-overhead.md.
class OverheadMeter {
 public:
  // Cumulative.
  struct Sample {
    TimePoint time;
    double device_units = 0;
    shaper::UnitsByClass delivered_units{};
  };

  // Call at least once a second. `used_fraction` is that of the store.
  void add_sample(const Sample& sample, double used_fraction);

  // Returns the units per second that must not be sold: the recent peak of the overhead, which decays over minutes.
  [[nodiscard]] double get_peak_iops() const { return peak_iops_; }
  // Returns how many of the granted IOPS have to leave because the overhead saturates the device, or 0.
  [[nodiscard]] double get_excess_iops(const proto::Bid& bid) const;

 private:
  std::optional<Sample> last_sample_;
  // Moving averages, of the requests within their pools' budgets.
  double tenant_iops_ = 0;
  double overhead_iops_ = 0;
  double sustained_iops_ = 0;  // The overhead, over a longer time.
  double peak_iops_ = 0;
};

// Whether the bidder has an overhead, and with `added_iops` would exceed the load down to which it sheds replicas.
bool is_near_overload(const proto::Bid& bid, double added_iops = 0);

}  // namespace fedpool::market

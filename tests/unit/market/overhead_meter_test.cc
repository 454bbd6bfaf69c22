#include "market/overhead_meter.h"

#include <gtest/gtest.h>

namespace fedpool::market {
namespace {

// The device has 1,000 IOPS, of which 750 are granted.
class OverheadMeterTest : public testing::Test {
 protected:
  struct Load {
    double device_iops = 0;
    double tenant_iops = 0;
    double repair_iops = 0;
    double used_fraction = 0.9;
  };

  void run_load(const Load& load, Duration duration = 30s) {
    for (const TimePoint end_time = sample_.time + duration; sample_.time < end_time;) {
      sample_.time += 1s;
      sample_.device_units += load.device_iops;
      sample_.delivered_units[static_cast<size_t>(shaper::IoClass::kWithinBudget)] += load.tenant_iops;
      sample_.delivered_units[static_cast<size_t>(shaper::IoClass::kRepair)] += load.repair_iops;
      meter_.add_sample(sample_, load.used_fraction);
    }
  }

  [[nodiscard]] double get_excess_iops() const {
    proto::Bid bid;
    bid.set_device_iops(1000);
    bid.set_granted_iops(750);
    return meter_.get_excess_iops(bid);
  }

  OverheadMeter meter_;
  OverheadMeter::Sample sample_;
};

TEST_F(OverheadMeterTest, SaturatingOverheadMakesGrantsExcessive) {
  run_load({.device_iops = 1000, .tenant_iops = 625});
  EXPECT_NEAR(meter_.get_peak_iops(), 375, 1);
  EXPECT_NEAR(get_excess_iops(), 750 - 850 / 1.6, 1);
}

TEST_F(OverheadMeterTest, OverloadIsDetectedAfterTwoSeconds) {
  run_load({});
  run_load({.device_iops = 1000, .tenant_iops = 625}, 1s);
  EXPECT_EQ(get_excess_iops(), 0);
  run_load({.device_iops = 1000, .tenant_iops = 625}, 1s);
  EXPECT_GT(get_excess_iops(), 0);
}

TEST_F(OverheadMeterTest, BurstOfWriteBacksRaisesThePeakByHalfAtMost) {
  run_load({.device_iops = 400, .tenant_iops = 400});
  run_load({.device_iops = 800, .tenant_iops = 400}, 1s);
  EXPECT_LT(meter_.get_peak_iops(), 200);
}

TEST_F(OverheadMeterTest, SaturationByARepairMovesNothing) {
  run_load({.device_iops = 1000, .tenant_iops = 400, .repair_iops = 300});
  EXPECT_EQ(get_excess_iops(), 0);
}

TEST_F(OverheadMeterTest, PeakOutlastsAnIdleMinuteButNotTheData) {
  run_load({.device_iops = 600, .tenant_iops = 400});
  EXPECT_EQ(get_excess_iops(), 0);
  run_load({}, 1min);
  EXPECT_NEAR(meter_.get_peak_iops(), 181, 1);
  run_load({.used_fraction = 0.5}, 1s);
  EXPECT_EQ(meter_.get_peak_iops(), 0);
}

}  // namespace
}  // namespace fedpool::market

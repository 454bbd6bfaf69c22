#include "pool/state/slo_history.h"

#include <gtest/gtest.h>

namespace fedpool::pool {
namespace {

TEST(SloHistory, MonthOfWindowsKeepsEveryCountAndResolvesTheLastHour) {
  constexpr uint64_t kWindowCount = 30 * 24h / kSloWindow;
  constexpr uint64_t kWindowsPerMiss = 10'000;
  proto::SloHistory history;
  for (uint64_t index = 0; index < kWindowCount; ++index) {
    proto::SloHistory added;
    proto::SloPeriod& period = *added.add_periods();
    period.set_start_s(10 * index);
    period.set_end_s(10 * index + 10);
    period.set_missed_count(index % kWindowsPerMiss == 0);
    period.set_met_count(1 - period.missed_count());
    append_slo_history(history, added);
  }

  EXPECT_EQ(history.periods_size(), kMaxSloPeriodCount);
  proto::SloPeriod total;
  for (const proto::SloPeriod& period : history.periods()) {
    EXPECT_EQ(period.start_s(), total.end_s());
    EXPECT_LE(period.end_s() - period.start_s(), 10 + (10 * kWindowCount - period.start_s()) / 3);
    merge_slo_period(total, period);
  }
  EXPECT_EQ(total.missed_count(), kWindowCount / kWindowsPerMiss + 1);
  EXPECT_EQ(total.met_count() + total.missed_count(), kWindowCount);
}

}  // namespace
}  // namespace fedpool::pool

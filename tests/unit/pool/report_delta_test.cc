#include "pool/agent/report_delta.h"

#include <gtest/gtest.h>

namespace fedpool::pool {
namespace {

class ReportDeltaTest : public testing::Test {
 protected:
  // The grant i has config_numbers[i]. The reports are numbered from 11.
  proto::MemberReport make_report(const std::vector<uint64_t>& config_numbers, uint64_t base_sequence) {
    proto::MemberReport report;
    report.set_sequence(++sequence_);
    for (const uint64_t config_number : config_numbers) {
      proto::GrantReport& grant = *report.add_grants();
      grant.mutable_grant()->set_grant_id(report.grants_size());
      grant.set_config_number(config_number);
    }
    delta_.reduce_report(report, base_sequence);
    return report;
  }

  ReportDelta delta_;
  uint64_t sequence_ = 10;
};

TEST_F(ReportDeltaTest, ChangeIsRepeatedUntilTheManagerHasIt) {
  EXPECT_EQ(make_report({1, 1}, 0).grants_size(), 2);
  EXPECT_EQ(make_report({1, 2}, 11).grants_size(), 1);
  EXPECT_EQ(make_report({1, 2}, 11).grants_size(), 1);
  EXPECT_EQ(make_report({1, 2}, 13).grants_size(), 0);
}

TEST_F(ReportDeltaTest, FirstReportAndReportsAfterAReleaseAreComplete) {
  EXPECT_FALSE(make_report({1, 1}, 10).omits_unchanged_grants());
  EXPECT_FALSE(make_report({1}, 11).omits_unchanged_grants());
  EXPECT_FALSE(make_report({1}, 11).omits_unchanged_grants());
  EXPECT_TRUE(make_report({1}, 12).omits_unchanged_grants());
}

}  // namespace
}  // namespace fedpool::pool

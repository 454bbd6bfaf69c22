#include "base/quantity.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

namespace fedpool {
namespace {

using testing::AllOf;
using testing::HasSubstr;

TEST(Quantity, ParsesSizesInAnyCaseAndSpacing) {
  for (const char* text : {"40TB", "40 TB", "40tb", " 40\u00a0Tb\r\n", "40000000000000"}) {
    EXPECT_EQ(parse_size(text).value_or(0), 40'000'000'000'000) << text;
  }
  EXPECT_EQ(parse_size("1.5TiB").value_or(0), 1536 * kGiB);
  EXPECT_EQ(parse_size("0.1GB").value_or(0), 100'000'000);
  EXPECT_EQ(parse_size("10Gi").value_or(0), 10 * kGiB);
  EXPECT_EQ(parse_size("999999999999999999").value_or(0), 999'999'999'999'999'999);
  EXPECT_EQ(parse_byte_rate("24 MiB / s").value_or(0), 24 * kMiB);
}

TEST(Quantity, ParsesCountsPercentagesAndDurations) {
  for (const char* text : {"6000", "6,000", "6k", "0.006 M"}) EXPECT_EQ(parse_count(text).value_or(0), 6000) << text;
  EXPECT_EQ(parse_percent("30 %").value_or(0), 30);
  EXPECT_EQ(parse_duration("0.5s").value_or(0s), 500ms);
  EXPECT_EQ(parse_duration("10 MS").value_or(0s), 10ms);
  EXPECT_EQ(parse_duration("700\u00b5s").value_or(0s), 700us);
  EXPECT_EQ(parse_duration("0").value_or(1s), 0s);
}

TEST(Quantity, ParsesLinkRatesInBits) {
  for (const char* text : {"10Gbit/s", "10 gbit", "10Gbps", "10000 Mbit / s"})
    EXPECT_EQ(parse_link_rate(text).value_or(0), 1'250'000'000) << text;
  for (const char* text : {"10Gb/s", "10GB"})
    EXPECT_THAT(get_message(parse_link_rate(text).status()), HasSubstr("ambiguous"));
  for (const char* text : {"", "1000", "10G", "-1Gbit"}) EXPECT_FALSE(parse_link_rate(text).ok()) << text;
  EXPECT_EQ(format_link_rate(31.25e6), "250 Mbit/s");
}

TEST(Quantity, NamesAmbiguousValues) {
  EXPECT_THAT(get_message(parse_size("40T").status()), AllOf(HasSubstr("'40T' is ambiguous"), HasSubstr("TiB")));
  for (const Status& status :
       {parse_size("1,500GB").status(), parse_count("6,5").status(), parse_byte_rate("100Mbps").status(),
        parse_duration("10").status(), parse_duration("10m").status()}) {
    EXPECT_THAT(get_message(status), HasSubstr("ambiguous"));
  }
}

TEST(Quantity, RejectsMalformedAndOutOfRangeValues) {
  for (const char* text : {"", "GB", "-1GB", "1.2.3GB", "1.5", "nan", "1e3", "5 000", "10XB", "99999PB"}) {
    EXPECT_TRUE(absl::IsInvalidArgument(parse_size(text).status())) << text;
  }
  EXPECT_FALSE(parse_count("6.000").ok());
  EXPECT_FALSE(parse_percent("0.5").ok());
  EXPECT_FALSE(parse_percent("101").ok());
  EXPECT_FALSE(parse_duration("9999999h").ok());
}

TEST(Quantity, FormatsWithThreeSignificantDigits) {
  EXPECT_EQ(format_size(0), "0 B");
  EXPECT_EQ(format_size(1023 * kMiB), "1023 MiB");
  EXPECT_EQ(format_size(1536 * kMiB), "1.5 GiB");
  EXPECT_EQ(format_size(40'000'000'000'000), "36.4 TiB");
  EXPECT_EQ(format_byte_rate(24 * kMiB), "24 MiB/s");
  EXPECT_EQ(format_duration(700us), "700 us");
  EXPECT_EQ(format_duration(90s), "1.5 min");
  EXPECT_EQ(format_count(18000), "18,000");
  EXPECT_EQ(format_count(1, "request"), "1 request");
  EXPECT_EQ(format_count(18000, "request"), "18,000 requests");
}

}  // namespace
}  // namespace fedpool

#include "common/units.h"

#include <gmock/gmock.h>
#include <rapidcheck/gtest.h>

namespace bulkhead {
namespace {

using ::testing::HasSubstr;
using namespace std::chrono_literals;

TEST(UnitsTest, ParsesSizesAsPeopleTypeThem) {
  for (const char* text : {"67108864", "64MiB", "64M", "64m", "64 mib", " 64 Mi\r\n", "0.0625GiB",
                           "64\u00a0MiB", "65536k", "67108864 bytes", "64.MiB"}) {
    EXPECT_EQ(parse_size(text), Result<std::uint64_t>(64 * kMiB)) << text;
  }
  EXPECT_EQ(*parse_size("1.5 GiB"), 1536 * kMiB);
  EXPECT_EQ(*parse_size("10GB"), 10'000'000'000U);
}

TEST(UnitsTest, NamesTheCauseOfAnInvalidSize) {
  for (const auto& [text, cause] : {std::pair{"", "start with a number"},
                                    {"-1G", "negative"},
                                    {"1,5GiB", "comma"},
                                    {"1.5", "fraction"},
                                    {"1.2.3G", "unit is unknown"},
                                    {"64 000", "unit is unknown"},
                                    {"10Gbit", "unit is unknown"},
                                    {"99999PiB", "too large"},
                                    {"999999999999999999999999", "too many digits"}}) {
    EXPECT_THAT(get_message(parse_size(text).status()), HasSubstr(cause)) << text;
  }
}

TEST(UnitsTest, DistinguishesBitsFromBytesInRates) {
  for (const char* text : {"10Gbit", "10 Gbit/s", "10gbit", "10Gbps", "10gbps", "10Gb/s",
                           "1.25GB/s", "1250 MBps", "1250000000 B/s"}) {
    EXPECT_EQ(parse_rate(text), Result<std::uint64_t>(1'250'000'000)) << text;
  }
  for (const char* text : {"50MiB/s", "50 mib / s", "50MiB", "50MIB/S", "50MiB/sec"}) {
    EXPECT_EQ(parse_rate(text), Result<std::uint64_t>(50 * kMiB)) << text;
  }
  EXPECT_THAT(get_message(parse_rate("125").status()), HasSubstr("unit is missing"));
  EXPECT_THAT(get_message(parse_rate("50mb/s").status()), HasSubstr("bits or bytes"));
}

TEST(UnitsTest, RefusesRatesThatCouldBeBitsOrBytes) {
  for (const char* text :
       {"10G", "10g", "10 G/s", "10Gi", "100M", "10Gps", "10GB", "10gb", "10GBPS", "10Gib/s"}) {
    EXPECT_THAT(get_message(parse_rate(text).status()), HasSubstr("bits or bytes")) << text;
    EXPECT_THAT(get_message(parse_budget(text).status()), HasSubstr("bits or bytes")) << text;
  }
  EXPECT_DOUBLE_EQ(parse_stored_budget("50M")->value, 50 * kMiB);
}

TEST(UnitsTest, ParsesDurations) {
  EXPECT_EQ(*parse_duration("250ms"), 250ms);
  EXPECT_EQ(*parse_duration("1.5 S"), 1500ms);
  EXPECT_EQ(*parse_duration("10 minutes"), 10min);
  EXPECT_EQ(*parse_duration("30d"), 720h);
  EXPECT_EQ(*parse_duration("0"), 0s);
  EXPECT_THAT(get_message(parse_duration("30").status()), HasSubstr("unit is missing"));
  EXPECT_THAT(get_message(parse_duration("999999d").status()), HasSubstr("too large"));
}

TEST(UnitsTest, ParsesBudgets) {
  EXPECT_TRUE(parse_budget("20 %")->is_fraction);
  EXPECT_DOUBLE_EQ(parse_budget("20 %")->value, 0.2);
  EXPECT_FALSE(parse_budget("50MiB/s")->is_fraction);
  EXPECT_DOUBLE_EQ(parse_budget("50MiB/s")->value, 50 * kMiB);
  EXPECT_DOUBLE_EQ(parse_budget("0")->value, 0);
  EXPECT_THAT(get_message(parse_budget("20").status()), HasSubstr("percentage or a rate"));
  EXPECT_THAT(get_message(parse_budget("100.1%").status()), HasSubstr("exceeds 100%"));
}

TEST(UnitsTest, FormatsWithTheLargestUnit) {
  EXPECT_EQ(format_size(0), "0 B");
  EXPECT_EQ(format_size(100 * kMiB), "100 MiB");
  EXPECT_EQ(format_size(1536 * kMiB), "1.5 GiB");
  EXPECT_EQ(format_duration(1500ms), "1.5s");
  EXPECT_EQ(format_duration(250ms), "250ms");
}

RC_GTEST_PROP(UnitsTest, ParsesEveryIntegerSizeExactly, (std::uint64_t value)) {
  value /= 2;
  RC_ASSERT(*parse_size(std::to_string(value)) == value);
  RC_ASSERT(*parse_size(fmt::format("{} KiB", value / kKiB)) == round_down(value, kKiB));
}

RC_GTEST_PROP(UnitsTest, ParsesFormattedValuesWithinRoundingError, (std::uint64_t value)) {
  value >>= *rc::gen::inRange(2, 64);
  const auto expected = static_cast<double>(value);
  const auto size = static_cast<double>(*parse_size(format_size(value)));
  const auto duration =
      static_cast<double>(parse_duration(format_duration(Duration(value)))->count());
  RC_ASSERT(std::abs(size - expected) <= expected * 0.006);
  RC_ASSERT(std::abs(duration - expected) <= expected * 0.006);
}

RC_GTEST_PROP(UnitsTest, KeepsErrorsOnOneLineForArbitraryText, (const std::string& suffix)) {
  const std::string text = "1" + suffix;
  for (const Status& status : {parse_size(text).status(), parse_rate(text).status(),
                               parse_duration(text).status(), parse_budget(text).status()}) {
    RC_ASSERT(get_message(status).find('\n') == std::string::npos);
  }
}

}  // namespace
}  // namespace bulkhead

#include "base/quantity.h"

#include <absl/strings/ascii.h>
#include <absl/strings/str_replace.h>
#include <fmt/format.h>

#include <array>
#include <charconv>
#include <cmath>
#include <span>

#include "base/names.h"

namespace fedpool {
namespace {

// Leaves headroom for sums and for products with a copy count.
constexpr long double kMaxValue = 1e18L;

struct Unit {
  std::string_view name;
  long double scale;
};

constexpr auto kSizeUnits =
    std::to_array<Unit>({{"", 1},         {"b", 1},        {"byte", 1},     {"bytes", 1},    {"kb", 1e3},
                         {"mb", 1e6},     {"gb", 1e9},     {"tb", 1e12},    {"pb", 1e15},    {"kib", 0x1p10},
                         {"mib", 0x1p20}, {"gib", 0x1p30}, {"tib", 0x1p40}, {"pib", 0x1p50}, {"ki", 0x1p10},
                         {"mi", 0x1p20},  {"gi", 0x1p30},  {"ti", 0x1p40},  {"pi", 0x1p50},  {"eib", 0x1p60}});
constexpr auto kCountUnits = std::to_array<Unit>({{"", 1}, {"k", 1e3}, {"m", 1e6}});
constexpr auto kPercentUnits = std::to_array<Unit>({{"", 1}, {"%", 1}});
constexpr auto kDurationUnits = std::to_array<Unit>({{"ns", 1},
                                                     {"us", 1e3},
                                                     {"\u00b5s", 1e3},
                                                     {"\u03bcs", 1e3},
                                                     {"usec", 1e3},
                                                     {"microseconds", 1e3},
                                                     {"ms", 1e6},
                                                     {"msec", 1e6},
                                                     {"millisecond", 1e6},
                                                     {"milliseconds", 1e6},
                                                     {"s", 1e9},
                                                     {"sec", 1e9},
                                                     {"second", 1e9},
                                                     {"seconds", 1e9},
                                                     {"min", 60e9},
                                                     {"minute", 60e9},
                                                     {"minutes", 60e9},
                                                     {"h", 3600e9},
                                                     {"hour", 3600e9},
                                                     {"hours", 3600e9},
                                                     {"d", 86400e9},
                                                     {"day", 86400e9},
                                                     {"days", 86400e9}});

struct Quantity {
  std::string number;
  std::string unit;
};

Quantity split_quantity(std::string_view text) {
  const std::string normalized = absl::AsciiStrToLower(absl::StrReplaceAll(std::string(text), {{"\u00a0", " "}}));
  const absl::string_view stripped = absl::StripAsciiWhitespace(normalized);
  const size_t unit_start = std::min(stripped.find_first_not_of("0123456789.,"), stripped.size());
  return {std::string(stripped.substr(0, unit_start)), absl::StrReplaceAll(stripped.substr(unit_start), {{" ", ""}})};
}

Status make_error(std::string_view text, std::string_view cause) {
  return absl::InvalidArgumentError(fmt::format("{} {}", quote_text(text), cause));
}

Result<long double> scale_quantity(std::string_view text, const Quantity& quantity, std::span<const Unit> units,
                                   std::string_view expected) {
  if (quantity.number.find(',') != std::string::npos) {
    return make_error(text, "is ambiguous: use a period as the decimal separator, and no thousands separator");
  }
  long double number = 0;
  const char* const number_end = quantity.number.data() + quantity.number.size();
  const auto [parse_end, error] = std::from_chars(quantity.number.data(), number_end, number);
  const auto unit = std::ranges::find(units, quantity.unit, &Unit::name);
  if (error != std::errc() || parse_end != number_end || unit == units.end()) {
    return make_error(text, fmt::format("is not {}", expected));
  }
  if (number * unit->scale > kMaxValue) return make_error(text, "is too large");
  return number * unit->scale;
}

// As scale_quantity, but a fractional part requires a unit with a scale above 1.
Result<uint64_t> scale_to_integer(std::string_view text, const Quantity& quantity, std::span<const Unit> units,
                                  std::string_view expected) {
  const Result<long double> value = scale_quantity(text, quantity, units, expected);
  if (!value.ok()) return value.status();
  const bool is_unscaled = std::ranges::find(units, quantity.unit, &Unit::name)->scale == 1;
  if (is_unscaled && quantity.number.find('.') != std::string::npos) {
    return make_error(text, fmt::format("is not an integer: expected {}", expected));
  }
  return static_cast<uint64_t>(std::llround(*value));
}

Result<uint64_t> scale_size(std::string_view text, const Quantity& quantity, std::string_view expected) {
  if (!quantity.number.empty() && quantity.unit.size() == 1 && quantity.unit.find_first_of("kmgtp") == 0) {
    return make_error(text, fmt::format("is ambiguous: use {0}B for powers of 1000 or {0}iB for powers of 1024",
                                        absl::AsciiStrToUpper(quantity.unit)));
  }
  return scale_to_integer(text, quantity, kSizeUnits, expected);
}

// `units` is sorted by increasing scale.
std::string format_scaled(double value, std::span<const Unit> units) {
  while (units.size() > 1 && std::abs(value) >= units[1].scale) units = units.subspan(1);
  const auto scaled = static_cast<double>(value / units[0].scale);
  if (std::abs(scaled) >= 100) return fmt::format("{:.0f} {}", scaled, units[0].name);
  return fmt::format("{:.3g} {}", scaled, units[0].name);
}

}  // namespace

Result<uint64_t> parse_size(std::string_view text) {
  return scale_size(text, split_quantity(text), "a size such as 512MiB or 40TB");
}

Result<uint64_t> parse_byte_rate(std::string_view text) {
  Quantity quantity = split_quantity(text);
  if (quantity.unit.ends_with("ps")) return make_error(text, "is ambiguous (bits or bytes): use MB/s or MiB/s");
  if (quantity.unit.ends_with("/s") || quantity.unit.ends_with("/sec")) quantity.unit.resize(quantity.unit.rfind('/'));
  return scale_size(text, quantity, "a rate such as 24MiB/s or 2GB/s");
}

Result<uint64_t> parse_link_rate(std::string_view text) {
  constexpr auto kUnits = std::to_array<Unit>({{"kbit", 1e3 / 8},
                                               {"mbit", 1e6 / 8},
                                               {"gbit", 1e9 / 8},
                                               {"tbit", 1e12 / 8},
                                               {"kbps", 1e3 / 8},
                                               {"mbps", 1e6 / 8},
                                               {"gbps", 1e9 / 8},
                                               {"tbps", 1e12 / 8}});
  Quantity quantity = split_quantity(text);
  if (quantity.unit.ends_with("/s") || quantity.unit.ends_with("/sec")) quantity.unit.resize(quantity.unit.rfind('/'));
  if (quantity.unit.ends_with("b")) return make_error(text, "is ambiguous (bits or bytes): use Mbit/s or Gbit/s");
  return scale_to_integer(text, quantity, kUnits, "a link rate such as 250Mbit/s or 10Gbit/s");
}

Result<uint64_t> parse_count(std::string_view text) {
  const Quantity quantity = split_quantity(text);
  const auto scale_count = [&](const Quantity& candidate) {
    return scale_to_integer(text, candidate, kCountUnits, "a count such as 3, 6000 or 6k");
  };
  // A count has no fractional part, so commas in the positions of thousands separators are unambiguous.
  Result<uint64_t> count = scale_count({absl::StrReplaceAll(quantity.number, {{",", ""}}), quantity.unit});
  if (count.ok() && format_count(*count) == quantity.number) return count;
  return scale_count(quantity);
}

Result<uint32_t> parse_percent(std::string_view text) {
  const Result<uint64_t> percent =
      scale_to_integer(text, split_quantity(text), kPercentUnits, "a percentage from 0 to 100");
  if (!percent.ok()) return percent.status();
  if (*percent > 100) return make_error(text, "exceeds 100 percent");
  return static_cast<uint32_t>(*percent);
}

Result<Duration> parse_duration(std::string_view text) {
  const Quantity quantity = split_quantity(text);
  if (quantity.number == "0" && quantity.unit.empty()) return Duration::zero();
  if (!quantity.number.empty() && (quantity.unit.empty() || quantity.unit == "m")) {
    return make_error(text, "is ambiguous: use the unit us, ms, s, min or h");
  }
  const Result<long double> nanoseconds =
      scale_quantity(text, quantity, kDurationUnits, "a duration such as 10ms or 0.5s");
  if (!nanoseconds.ok()) return nanoseconds.status();
  return Duration(std::llround(*nanoseconds));
}

std::string format_size(uint64_t byte_count) {
  static constexpr auto kUnits = std::to_array<Unit>(
      {{"B", 1}, {"KiB", 0x1p10}, {"MiB", 0x1p20}, {"GiB", 0x1p30}, {"TiB", 0x1p40}, {"PiB", 0x1p50}});
  return format_scaled(static_cast<double>(byte_count), kUnits);
}

std::string format_byte_rate(double bytes_per_second) { return format_size(std::llround(bytes_per_second)) + "/s"; }

std::string format_link_rate(double bytes_per_second) {
  constexpr auto kUnits = std::to_array<Unit>({{"kbit/s", 1e3}, {"Mbit/s", 1e6}, {"Gbit/s", 1e9}});
  return format_scaled(8 * bytes_per_second, kUnits);
}

std::string format_duration(Duration duration) {
  static constexpr auto kUnits =
      std::to_array<Unit>({{"us", 1e3}, {"ms", 1e6}, {"s", 1e9}, {"min", 60e9}, {"h", 3600e9}});
  return format_scaled(static_cast<double>(duration.count()), kUnits);
}

std::string format_count(uint64_t count) { return fmt::format("{}", fmt::group_digits(count)); }

std::string format_count(uint64_t count, std::string_view noun) {
  return fmt::format("{} {}{}", format_count(count), noun, count == 1 ? "" : "s");
}

}  // namespace fedpool

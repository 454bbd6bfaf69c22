#pragma once

// Sizes, rates, counts and durations as users type and read them. Parsing ignores letter case and whitespace around
// the number and the unit. A failure is kInvalidArgument, and its message quotes the text and names the cause.

#include <string>
#include <string_view>

#include "base/status.h"
#include "base/units.h"

namespace fedpool {

// Parses "40TB" (powers of 1000), "1.5 TiB" (powers of 1024) or a byte count. "40T" is ambiguous.
Result<uint64_t> parse_size(std::string_view text);
// Parses a size per second, such as "24MiB/s". The "/s" is optional.
Result<uint64_t> parse_byte_rate(std::string_view text);
// Parses "10Gbit/s" or "250 Mbit", and returns bytes per second. "10Gb/s" is ambiguous.
Result<uint64_t> parse_link_rate(std::string_view text);
// Parses "6000", "6,000", "6k" or "1.5M".
Result<uint64_t> parse_count(std::string_view text);
// Parses "30" or "30%", from 0 to 100.
Result<uint32_t> parse_percent(std::string_view text);
// Parses "700us", "10 ms", "0.5s", "2min" or "1h". A nonzero number without a unit is ambiguous.
Result<Duration> parse_duration(std::string_view text);

// These round to three significant digits: "1.5 GiB", "24 MiB/s", "700 us".
std::string format_size(uint64_t byte_count);
std::string format_byte_rate(double bytes_per_second);
std::string format_link_rate(double bytes_per_second);  // "250 Mbit/s"
std::string format_duration(Duration duration);
// Returns the exact value with thousands separators: "18,000".
std::string format_count(uint64_t count);
// Appends a noun that has a regular plural: "1 request", "18,000 requests".
std::string format_count(uint64_t count, std::string_view noun);

}  // namespace fedpool

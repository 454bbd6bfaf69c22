#include "base/names.h"

#include <absl/strings/ascii.h>
#include <absl/strings/escaping.h>
#include <fmt/core.h>

#include <algorithm>
#include <boost/locale/utf.hpp>

namespace fedpool {
namespace {

// Returns the length of the first character of the nonempty `text` if it is printable, and otherwise 0.
size_t measure_printable_character(std::string_view text) {
  auto end = text.begin();
  const boost::locale::utf::code_point code = boost::locale::utf::utf_traits<char>::decode(end, text.end());
  const bool is_control = code < 0x20 || (code >= 0x7f && code <= 0x9f) || code == 0x2028 || code == 0x2029;
  return is_control || !boost::locale::utf::is_valid_codepoint(code) ? 0 : end - text.begin();
}

}  // namespace

Status validate_name(std::string_view name) {
  const auto is_allowed = [](char character) {
    return absl::ascii_isalnum(character) || character == '.' || character == '_' || character == '-';
  };
  if (!name.empty() && name.size() <= kMaxNameLength && absl::ascii_isalnum(name[0]) &&
      std::ranges::all_of(name, is_allowed)) {
    return absl::OkStatus();
  }
  return absl::InvalidArgumentError(fmt::format(
      "{} is not a valid name: use at most {} ASCII letters, digits, '.', '_' and '-', starting with a letter or digit",
      quote_text(name), kMaxNameLength));
}

bool is_printable_text(std::string_view text) { return escape_control_characters(text) == text; }

std::string escape_control_characters(std::string_view text) {
  std::string escaped;
  escaped.reserve(text.size());
  while (!text.empty()) {
    const size_t length = measure_printable_character(text);
    escaped += length > 0 ? std::string(text.substr(0, length)) : absl::CEscape(std::string(1, text.front()));
    text.remove_prefix(std::max<size_t>(length, 1));
  }
  return escaped;
}

std::string quote_text(std::string_view text) {
  constexpr size_t kMaxQuotedLength = 80;
  const std::string prefix = absl::Utf8SafeCEscape(std::string(text.substr(0, kMaxQuotedLength)));
  return fmt::format("'{}{}'", escape_control_characters(prefix), text.size() > kMaxQuotedLength ? "..." : "");
}

}  // namespace fedpool

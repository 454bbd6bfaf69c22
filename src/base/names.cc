#include "base/names.h"

#include <absl/strings/ascii.h>
#include <absl/strings/escaping.h>
#include <fmt/core.h>

#include <algorithm>

namespace fedpool {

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

std::string quote_text(std::string_view text) {
  constexpr size_t kMaxQuotedLength = 80;
  return fmt::format("'{}{}'", absl::Utf8SafeCEscape(std::string(text.substr(0, kMaxQuotedLength))),
                     text.size() > kMaxQuotedLength ? "..." : "");
}

}  // namespace fedpool

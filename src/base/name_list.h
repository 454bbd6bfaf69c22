#pragma once

#include <fmt/format.h>

#include <algorithm>
#include <string>

namespace fedpool {

// Returns the first `max_count` names and the number of the others, as in "a, b and 3 more".
std::string format_name_list(const auto& names, size_t max_count) {
  const auto end = std::next(names.begin(), std::min(names.size(), max_count));
  std::string text = fmt::to_string(fmt::join(names.begin(), end, ", "));
  if (end != names.end()) text += fmt::format(" and {} more", names.size() - max_count);
  return text;
}

}  // namespace fedpool

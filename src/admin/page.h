#pragma once

#include <algorithm>
#include <functional>
#include <span>
#include <string>
#include <vector>

namespace fedpool::admin {

// A part of a list that is sorted by name.
struct Page {
  std::string after_name;
  size_t limit = SIZE_MAX;      // At least 1. Exceeded only to keep elements with one name together.
  std::string next_after_name;  // Set by select_elements() if further elements follow.

  template <typename Element, typename NameFunction>
  std::span<const Element> select_elements(const std::vector<Element>& elements, NameFunction get_name) {
    const std::span<const Element> rest(std::ranges::upper_bound(elements, after_name, {}, get_name), elements.end());
    if (rest.size() <= limit) return rest;
    const std::string last_name = std::invoke(get_name, rest[limit - 1]);
    const auto end = std::ranges::upper_bound(rest, last_name, {}, get_name);
    if (end != rest.end()) next_after_name = last_name;
    return {rest.begin(), end};
  }
};

}  // namespace fedpool::admin

#pragma once

#include <algorithm>
#include <functional>
#include <string>
#include <vector>

namespace fedpool::admin {

// A part of a list that is sorted by name.
struct Page {
  std::string after_name;
  size_t limit = SIZE_MAX;      // At least 1. Exceeded only to keep elements with one name together.
  std::string next_after_name;  // Set by select_elements() if further elements follow.

  template <typename Element, typename NameFunction>
  void select_elements(std::vector<Element>& elements, NameFunction get_name) {
    elements.erase(elements.begin(), std::ranges::upper_bound(elements, after_name, {}, get_name));
    if (elements.size() <= limit) return;
    const std::string last_name = std::invoke(get_name, elements[limit - 1]);
    const auto end = std::ranges::upper_bound(elements, last_name, {}, get_name);
    if (end != elements.end()) next_after_name = last_name;
    elements.erase(end, elements.end());
  }
};

}  // namespace fedpool::admin

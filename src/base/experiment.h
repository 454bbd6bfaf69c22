#pragma once

#include <cstdlib>
#include <string_view>

// Whether the environment variable FEDPOOL_VARIANT contains `name`. For the comparison in journal/shaper.md.
#define FEDPOOL_VARIANT(name)                                                                                    \
  ([] {                                                                                                          \
    static const bool is_set = getenv("FEDPOOL_VARIANT") != nullptr &&                                           \
                               std::string_view(getenv("FEDPOOL_VARIANT")).find(name) != std::string_view::npos; \
    return is_set;                                                                                               \
  }())

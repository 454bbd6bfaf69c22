#pragma once

#include <cmath>
#include <initializer_list>
#include <iterator>

#include "base/random.h"

namespace fedpool::simulation {

// Returns a value in [minimum, maximum].
inline uint64_t draw_between(Random& random, uint64_t minimum, uint64_t maximum) {
  return minimum + random.draw_below(maximum - minimum + 1);
}

inline Duration draw_log_uniform(Random& random, Duration minimum, Duration maximum) {
  return from_seconds(to_seconds(minimum) *
                      std::pow(to_seconds(maximum) / to_seconds(minimum), random.draw_fraction()));
}

template <typename Range>
auto& draw_element(Random& random, Range& range) {
  return *std::next(std::begin(range), random.draw_below(std::size(range)));
}

template <typename Value>
Value draw_value(Random& random, std::initializer_list<Value> values) {
  return draw_element(random, values);
}

}  // namespace fedpool::simulation

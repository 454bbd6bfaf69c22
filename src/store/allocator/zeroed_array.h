#pragma once

#include <cstdlib>
#include <memory>

#include "base/check.h"

namespace fedpool::store {

template <typename Value>
using ZeroedArray = std::unique_ptr<Value[], void (*)(void*)>;

// The kernel provides the memory of a large array on first use, so that its unused part costs no time and no memory.
template <typename Value>
ZeroedArray<Value> make_zeroed_array(size_t value_count) {
  ZeroedArray<Value> values(static_cast<Value*>(std::calloc(value_count, sizeof(Value))), std::free);
  FEDPOOL_CHECK(values, "out of memory for value_count={}", value_count);
  return values;
}

}  // namespace fedpool::store

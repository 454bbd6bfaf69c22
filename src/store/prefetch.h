#pragma once

#include <algorithm>
#include <span>

namespace fedpool::store {

// Starts loading the first KiB of `values` into the CPU cache.
template <typename Value>
void prefetch_values(std::span<const Value> values) {
  constexpr size_t kCacheLineBytes = 64;
  const std::span bytes = std::as_bytes(values).first(std::min<size_t>(values.size_bytes(), 1024));
  for (size_t offset = 0; offset < bytes.size(); offset += kCacheLineBytes) __builtin_prefetch(&bytes[offset]);
  if (!bytes.empty()) __builtin_prefetch(&bytes.back());
}

}  // namespace fedpool::store

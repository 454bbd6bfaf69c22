#pragma once

#include "base/memory_cache.h"

namespace fedpool {

// A standard allocator for memory that lives about as long as a request. See allocate_cached().
template <typename Value>
struct CacheAllocator {
  using value_type = Value;

  CacheAllocator() = default;
  template <typename Other>
  explicit CacheAllocator(const CacheAllocator<Other>& /*other*/) {}

  Value* allocate(size_t count) { return static_cast<Value*>(allocate_cached(count * sizeof(Value))); }
  void deallocate(Value* values, size_t count) { free_cached(values, count * sizeof(Value)); }
  bool operator==(const CacheAllocator&) const = default;
};

}  // namespace fedpool

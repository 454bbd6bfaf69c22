#pragma once

#include "base/memory_cache.h"

namespace fedpool {

// A standard allocator for memory that lives about as long as a request. See allocate_cached().
template <typename Value>
struct CacheAllocator {
  using value_type = Value;
  static constexpr size_t kValueBytes = sizeof(Value);  // NOLINT(bugprone-sizeof-expression)

  CacheAllocator() = default;
  template <typename Other>
  explicit CacheAllocator(const CacheAllocator<Other>& /*other*/) {}

  Value* allocate(size_t count) { return static_cast<Value*>(allocate_cached(count * kValueBytes)); }
  void deallocate(Value* values, size_t count) { free_cached(static_cast<void*>(values), count * kValueBytes); }
  bool operator==(const CacheAllocator&) const = default;
};

}  // namespace fedpool

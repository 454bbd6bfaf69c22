#include "base/memory_cache.h"

#include <array>
#include <bit>
#include <new>
#include <utility>

#include "base/units.h"

namespace fedpool {
namespace {

// Reuse would hide a use after free from AddressSanitizer.
constexpr size_t kMaxBlockBytes = __has_feature(address_sanitizer) ? 0 : 8 * kMiB;
constexpr size_t kMaxCachedBytes = 32 * kMiB;
constexpr size_t kMinBlockBytes = 64;
// Each power of two is divided into 2^kClassBits size classes.
constexpr int kClassBits = 3;

struct SizeClass {
  size_t index;
  size_t byte_count;
};

SizeClass get_size_class(size_t byte_count) {
  const size_t last_byte = std::max(byte_count, kMinBlockBytes) - 1;
  const size_t shift = std::bit_width(last_byte) - 1 - kClassBits;
  return {(shift << kClassBits) + (last_byte >> shift), ((last_byte >> shift) + 1) << shift};
}

struct FreeBlock {
  FreeBlock* next;
};

thread_local std::array<FreeBlock*, 24 << kClassBits> free_lists{};
thread_local size_t cached_bytes = 0;

}  // namespace

void* allocate_cached(size_t byte_count) {
  if (byte_count > kMaxBlockBytes) return ::operator new(byte_count);
  const SizeClass size_class = get_size_class(byte_count);
  FreeBlock*& first = free_lists[size_class.index];
  if (first == nullptr) return ::operator new(size_class.byte_count);
  cached_bytes -= size_class.byte_count;
  return std::exchange(first, first->next);
}

void free_cached(void* memory, size_t byte_count) {
  if (byte_count > kMaxBlockBytes) return ::operator delete(memory);
  // Starting over keeps the sizes of an earlier workload from occupying the whole cache.
  if (cached_bytes > kMaxCachedBytes) release_memory_cache();
  const SizeClass size_class = get_size_class(byte_count);
  cached_bytes += size_class.byte_count;
  free_lists[size_class.index] = new (memory) FreeBlock{free_lists[size_class.index]};
}

void release_memory_cache() {
  if (std::exchange(cached_bytes, 0) == 0) return;
  for (FreeBlock*& first : free_lists) {
    while (first != nullptr) ::operator delete(std::exchange(first, first->next));
  }
}

}  // namespace fedpool

#include "base/memory_cache.h"

#include <array>
#include <bit>
#include <new>
#include <utility>

#include "base/huge_page_pool.h"
#include "base/units.h"

namespace fedpool {
namespace {

// Reuse would hide a use after free from AddressSanitizer.
constexpr size_t kMaxBlockBytes = __has_feature(address_sanitizer) ? 0 : 8 * kMiB;
constexpr size_t kMaxCachedBytes = 32 * kMiB;
// Holds the coroutine frames and buffers of sparse traffic.
constexpr size_t kMaxIdleCachedBytes = 512 * kKiB;
constexpr size_t kMinBlockBytes = 64;
// Each power of two is divided into 2^kClassBits size classes.
constexpr int kClassBits = 3;
// From here on, every size class is a multiple of kBlockBytes.
constexpr size_t kMinHugePageBlockBytes = kBlockBytes << kClassBits;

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
  size_t byte_count;
};

thread_local std::array<FreeBlock*, 24 << kClassBits> free_lists{};
thread_local size_t cached_bytes = 0;
thread_local bool are_huge_pages_enabled = false;
thread_local size_t large_allocation_bytes = 0;  // Since release_memory_cache().

bool is_huge_page_size(size_t byte_count) {
  return byte_count >= kMinHugePageBlockBytes && byte_count <= kHugePageBytes;
}

bool should_use_huge_pages(size_t byte_count) {
  return is_huge_page_size(byte_count) && large_allocation_bytes > kHugePageBytes;
}

void* allocate_block(size_t byte_count) {
  if (should_use_huge_pages(byte_count)) return allocate_from_huge_pages(byte_count);
  if (are_huge_pages_enabled && is_huge_page_size(byte_count)) large_allocation_bytes += byte_count;
  return ::operator new(byte_count);
}

void* allocate_uncached_block(size_t byte_count) {
  void* memory = ::operator new(byte_count);
  if (byte_count > kHugePageBytes) advise_huge_pages(memory, byte_count);
  return memory;
}

// With hundreds of requests in flight, a free block has left the processor's cache by the time that it is reused.
void prefetch_block(const void* memory, size_t byte_count) {
  constexpr size_t kCacheLineBytes = 64;
  constexpr size_t kMaxPrefetchedBytes = kKiB;
  // A larger block is a buffer, whose data may begin after padding.
  const size_t prefetched_bytes =
      byte_count < kBlockBytes ? std::min(byte_count, kMaxPrefetchedBytes) : kCacheLineBytes;
  for (size_t offset = 0; offset < prefetched_bytes; offset += kCacheLineBytes)
    __builtin_prefetch(static_cast<const char*>(memory) + offset, /*is_write=*/1);
}

void free_block(void* memory, size_t byte_count) {
  if (!is_huge_page_size(byte_count) || !try_free_to_huge_pages(memory, byte_count)) ::operator delete(memory);
}

void free_cached_blocks() {
  if (std::exchange(cached_bytes, 0) == 0) return;
  for (FreeBlock*& first : free_lists) {
    while (first != nullptr) {
      FreeBlock* block = std::exchange(first, first->next);
      free_block(block, block->byte_count);
    }
  }
}

}  // namespace

void* allocate_cached(size_t byte_count) {
  if (byte_count > kMaxBlockBytes) return allocate_uncached_block(byte_count);
  const SizeClass size_class = get_size_class(byte_count);
  FreeBlock*& first = free_lists[size_class.index];
  if (first == nullptr) return allocate_block(size_class.byte_count);
  cached_bytes -= size_class.byte_count;
  FreeBlock* const block = std::exchange(first, first->next);
  if (first != nullptr) prefetch_block(first, size_class.byte_count);
  return block;
}

void free_cached(void* memory, size_t byte_count) {
  if (byte_count > kMaxBlockBytes) return ::operator delete(memory);
  // Starting over keeps the sizes of an earlier workload from occupying the whole cache.
  if (cached_bytes > kMaxCachedBytes) free_cached_blocks();
  const SizeClass size_class = get_size_class(byte_count);
  // An unaligned block is from the heap, and would keep a block from huge pages out of use.
  if (should_use_huge_pages(size_class.byte_count) && reinterpret_cast<uintptr_t>(memory) % kBlockBytes != 0) {
    return ::operator delete(memory);
  }
  cached_bytes += size_class.byte_count;
  free_lists[size_class.index] = new (memory) FreeBlock{free_lists[size_class.index], size_class.byte_count};
}

void release_memory_cache() {
  large_allocation_bytes = 0;
  free_cached_blocks();
}

void trim_memory_cache() {
  if (cached_bytes > kMaxIdleCachedBytes) free_cached_blocks();
  large_allocation_bytes = 0;
}

void enable_huge_pages() { are_huge_pages_enabled = true; }

}  // namespace fedpool

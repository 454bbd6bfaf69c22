#pragma once

#include <cstddef>

// A bounded per-thread cache of freed memory, for coroutine frames and buffers. Most of them are too large for the
// thread cache of glibc, which also returns large blocks to the kernel and then faults their pages in again.

namespace fedpool {

void* allocate_cached(size_t byte_count);
// `byte_count` must be the value that was passed to allocate_cached().
void free_cached(void* memory, size_t byte_count);
// Frees everything that the calling thread has cached.
void release_memory_cache();
// The same for an idle thread, which keeps a small cache.
void trim_memory_cache();
// Lets the calling thread take large blocks from huge pages whenever it needs more than one huge page of them.
void enable_huge_pages();

// Base class of a type, or of a coroutine's promise, that is allocated from the cache.
struct CacheAllocated {
  static void* operator new(size_t byte_count) { return allocate_cached(byte_count); }
  static void operator delete(void* memory, size_t byte_count) { free_cached(memory, byte_count); }
};

}  // namespace fedpool

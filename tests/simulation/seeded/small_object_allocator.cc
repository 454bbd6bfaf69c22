// Replaces operator new in the single-threaded simulator, which spends a fifth of its time in a general allocator.
// Small objects come from one free list per size. Sanitized builds keep their own allocator.

#include <sys/mman.h>

#include <array>
#include <cstdlib>
#include <utility>

#include "base/units.h"

#if !__has_feature(address_sanitizer)

namespace fedpool::simulation {
namespace {

constexpr size_t kAlignment = __STDCPP_DEFAULT_NEW_ALIGNMENT__;
constexpr size_t kSizeClassCount = 64;
constexpr size_t kChunkBytes = 16 * kKiB;
constexpr size_t kArenaBytes = 512 * kMiB;

struct FreeObject {
  FreeObject* next;
};

alignas(kChunkBytes) std::array<std::byte, kArenaBytes> arena;
std::array<uint8_t, kArenaBytes / kChunkBytes> size_class_by_chunk;
std::array<FreeObject*, kSizeClassCount> free_lists;
size_t chunk_count = 0;

[[gnu::noinline]] bool try_add_chunk(size_t size_class) {
  if (chunk_count == size_class_by_chunk.size()) return false;
  if (chunk_count == 0) madvise(arena.data(), arena.size(), MADV_HUGEPAGE);
  const size_t object_bytes = (size_class + 1) * kAlignment;
  for (size_t index = kChunkBytes / object_bytes; index-- > 0;) {
    free_lists[size_class] =
        new (&arena[chunk_count * kChunkBytes + index * object_bytes]) FreeObject{free_lists[size_class]};
  }
  size_class_by_chunk[chunk_count++] = size_class;
  return true;
}

void* allocate_object(size_t byte_count) {
  const size_t size_class = (byte_count - 1) / kAlignment;
  if (size_class < kSizeClassCount && (free_lists[size_class] != nullptr || try_add_chunk(size_class))) {
    __builtin_prefetch(free_lists[size_class]->next);
    return std::exchange(free_lists[size_class], free_lists[size_class]->next);
  }
  void* memory = std::malloc(byte_count);
  if (memory == nullptr) std::abort();
  return memory;
}

void free_object(void* memory) {
  const uintptr_t offset = reinterpret_cast<uintptr_t>(memory) - reinterpret_cast<uintptr_t>(arena.data());
  if (offset >= kArenaBytes) return std::free(memory);
  FreeObject*& first = free_lists[size_class_by_chunk[offset / kChunkBytes]];
  first = new (memory) FreeObject{first};
}

}  // namespace
}  // namespace fedpool::simulation

void* operator new(size_t byte_count) { return fedpool::simulation::allocate_object(byte_count); }
void operator delete(void* memory) noexcept { fedpool::simulation::free_object(memory); }
void operator delete(void* memory, size_t /*byte_count*/) noexcept { fedpool::simulation::free_object(memory); }

#endif

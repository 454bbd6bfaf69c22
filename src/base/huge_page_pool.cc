#include "base/huge_page_pool.h"

#include <link.h>
#include <linux/mman.h>
#include <sys/mman.h>
#include <unistd.h>

#include <array>
#include <bit>
#include <cstring>
#include <map>
#include <memory>
#include <mutex>
#include <span>
#include <utility>

#include "base/check.h"

namespace fedpool {
namespace {

// Includes up to one huge page that is skipped for alignment.
constexpr size_t kMappingBytes = 16 * kHugePageBytes;

// Each byte is allocated at most once, because freeing a block splits its huge page.
struct Mapping {
  void* free_start;
  size_t free_bytes = kMappingBytes;
  size_t block_count = 0;
};

struct Pool {
  std::mutex mutex;
  std::map<std::byte*, Mapping> mappings_by_end;
  Mapping* current = nullptr;
};

Pool& get_pool() {
  // Never destroyed, because buffers may be freed during exit.
  static Pool& pool = *new Pool;
  return pool;
}

void add_mapping(Pool& pool) {
  void* start = mmap(nullptr, kMappingBytes, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
  FEDPOOL_CHECK(start != MAP_FAILED, "cannot map {} bytes: {}", kMappingBytes, std::strerror(errno));
  madvise(start, kMappingBytes, MADV_HUGEPAGE);
  pool.current = &(pool.mappings_by_end[static_cast<std::byte*>(start) + kMappingBytes] = {start});
  std::align(kHugePageBytes, kHugePageBytes, pool.current->free_start, pool.current->free_bytes);
}

// Skips the pages that the block shares with others.
void advise_pages(void* memory, size_t byte_count, int advice) {
  const size_t page_bytes = sysconf(_SC_PAGESIZE);
  if (std::align(page_bytes, page_bytes, memory, byte_count) == nullptr) return;
  madvise(memory, byte_count / page_bytes * page_bytes, advice);
}

}  // namespace

void* allocate_from_huge_pages(size_t byte_count) {
  Pool& pool = get_pool();
  const std::scoped_lock lock(pool.mutex);
  if (pool.current == nullptr || pool.current->free_bytes < byte_count) add_mapping(pool);
  Mapping& mapping = *pool.current;
  ++mapping.block_count;
  mapping.free_bytes -= byte_count;
  return std::exchange(mapping.free_start, static_cast<std::byte*>(mapping.free_start) + byte_count);
}

bool try_free_to_huge_pages(void* memory, size_t byte_count) {
  Pool& pool = get_pool();
  const std::scoped_lock lock(pool.mutex);
  const auto entry = pool.mappings_by_end.upper_bound(static_cast<std::byte*>(memory));
  if (entry == pool.mappings_by_end.end() || memory < entry->first - kMappingBytes) return false;
  if (--entry->second.block_count > 0) {
    advise_pages(memory, byte_count, MADV_DONTNEED);
    return true;
  }
  if (pool.current == &entry->second) pool.current = nullptr;
  munmap(entry->first - kMappingBytes, kMappingBytes);
  pool.mappings_by_end.erase(entry);
  return true;
}

void advise_huge_pages(void* memory, size_t byte_count) { advise_pages(memory, byte_count, MADV_HUGEPAGE); }

// Extends the heap with blocks, and frees those within the huge pages. The earlier blocks keep malloc from using the
// unaligned start of the heap, and the last one keeps it from returning the huge pages to the kernel.
void reserve_huge_page_heap() {
  using Block = std::array<std::byte, 100 * kKiB>;  // Below the size for which malloc creates a mapping.
  constexpr size_t kReservedBytes = 2 * kHugePageBytes;
  static auto& blocks = *new std::array<std::unique_ptr<Block>, 2 * kReservedBytes / sizeof(Block)>;
  void* start = sbrk(0);
  size_t free_bytes = SIZE_MAX;
  std::align(kHugePageBytes, kReservedBytes, start, free_bytes);
  const void* end = static_cast<std::byte*>(start) + kReservedBytes;
  for (auto& block : blocks) {
    block = std::make_unique_for_overwrite<Block>();
    if (std::greater<>()(block.get(), end)) break;
  }
  madvise(start, kReservedBytes, MADV_HUGEPAGE);
  madvise(start, kReservedBytes, MADV_COLLAPSE);
  for (auto& block : blocks) {
    if (std::greater<>()(block.get(), start) && !std::greater<>()(block.get(), end)) block.reset();
  }
}

void map_program_to_huge_pages() {
  const auto advise_segments = [](dl_phdr_info* object, size_t, void*) {
    for (const auto& segment : std::span(object->dlpi_phdr, object->dlpi_phnum)) {
      if (segment.p_type != PT_LOAD || (segment.p_flags & PF_W) != 0) continue;
      void* const start = std::bit_cast<void*>(object->dlpi_addr + segment.p_vaddr);
      for (const int advice : {MADV_HUGEPAGE, MADV_COLLAPSE}) advise_pages(start, segment.p_memsz, advice);
    }
    return 1;  // The program is the first object.
  };
  dl_iterate_phdr(advise_segments, nullptr);
}

}  // namespace fedpool

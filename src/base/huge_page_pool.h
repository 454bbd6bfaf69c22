#pragma once

#include <cstddef>

#include "base/units.h"

// Allocates blocks from transparent huge pages. Their physical memory is contiguous, so direct I/O needs one DMA
// segment per request instead of one per 4 KiB. Thread-safe; each call takes a lock.

namespace fedpool {

inline constexpr size_t kHugePageBytes = 2 * kMiB;

// `byte_count` is a multiple of kBlockBytes and at most kHugePageBytes. The result is aligned to kBlockBytes.
void* allocate_from_huge_pages(size_t byte_count);
// Returns the block's memory to the kernel. Returns false, and does nothing, for a block of another allocator.
bool try_free_to_huge_pages(void* memory, size_t byte_count);
// Requests huge pages for a block of the heap, which then takes one page fault per kHugePageBytes.
void advise_huge_pages(void* memory, size_t byte_count);
// Backs the next few MiB that the main thread takes from the heap with huge pages. A process that has slept finds
// neither its data nor its page tables in the processor's caches, and huge pages save a level of those tables.
void reserve_huge_page_heap();
// Backs the program's code and constants with huge pages, which all its processes share, if the kernel supports that.
void map_program_to_huge_pages();

}  // namespace fedpool

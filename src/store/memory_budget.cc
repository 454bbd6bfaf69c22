#include "store/memory_budget.h"

#include "store/store.h"

namespace fedpool::store {

uint64_t get_min_memory_bytes(uint64_t device_bytes) { return std::max(device_bytes / 2048, 16 * kMiB); }

MemoryBudget compute_memory_budget(const Geometry& geometry, uint64_t memory_limit_bytes) {
  const uint64_t device_blocks = geometry.data.get_end();
  const uint64_t total_bytes =
      memory_limit_bytes != 0 ? memory_limit_bytes : std::max(to_byte_count(device_blocks) / 256, kGiB);
  MemoryBudget budget{.write_back_bytes = std::clamp(total_bytes / 16, kMiB, 64 * kMiB),
                      .reservation_bytes = std::min(total_bytes / 16, device_blocks * 4)};
  // The BlockBitmap and the FreeSpaceMap together take up to three bits per block.
  const uint64_t other_bytes = budget.write_back_bytes + budget.reservation_bytes + device_blocks * 3 / 8;
  budget.index_bytes = total_bytes - std::min(total_bytes, other_bytes);
  budget.recent_bytes =
      std::min({std::max(device_blocks / 2, 8 * kMiB), total_bytes / 8, geometry.index_capacity_bytes / 2});
  return budget;
}

}  // namespace fedpool::store

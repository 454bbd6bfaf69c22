#pragma once

#include "store/format/geometry.h"

namespace fedpool::store {

// The division of StoreOptions::memory_limit_bytes.
struct MemoryBudget {
  uint64_t write_back_bytes;
  uint64_t reservation_bytes;
  uint64_t index_bytes;
  // The part of index_bytes above which recent changes are flushed to pages. More of them save page writes, but
  // lengthen checkpoints and restarts.
  uint64_t recent_bytes;
};

MemoryBudget compute_memory_budget(const Geometry& geometry, uint64_t memory_limit_bytes);

}  // namespace fedpool::store

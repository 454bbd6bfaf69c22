#pragma once

#include "store/store_state.h"

namespace fedpool::store {

// Upper bounds of what records add to a StoreState.
struct Growth {
  uint64_t data_blocks = 0;
  uint64_t linked_blocks = 0;  // They count as data, but need no free blocks.
  uint64_t index_bytes = 0;
  uint64_t metadata_bytes = 0;

  Growth& operator+=(const Growth& other);
};

// A checkpoint holds the resident index and the metadata map. Returns the capacity of the map plus the part of the
// index's capacity that it may borrow: up to half, as far as flushes can free it.
uint64_t compute_metadata_space(const StoreState& state, const Geometry& geometry);

// Returns the growth from `record` if the state stays within the capacities of `geometry`, whatever the effect of the
// `pending` records that precede it. Otherwise fails with kResourceExhausted, which is final only if none is pending,
// or with kOutOfRange if the resident index is full. `record` must be resolved, and no flush or reclamation.
Result<Growth> admit_record(const JournalRecord& record, const StoreState& state, const Growth& pending,
                            const Geometry& geometry);

}  // namespace fedpool::store

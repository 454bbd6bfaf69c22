#pragma once

#include "store/format/superblock.h"
#include "store/store_state.h"

// Format versions 1 to 3 have the whole index in the checkpoint, and their records do not name what they replace.

namespace fedpool::store {

// Adds a record of such a checkpoint to `index`, and returns false if it is out of order. To save memory, most extents
// go to pages that have no blocks yet, so `index` must have no memory limit.
[[nodiscard]] bool load_legacy_extents(const LegacyExtentsRecord& record, const Geometry& geometry, BlockIndex& index);
// Applies a record of such a journal. Returns false if the record is of a later version.
[[nodiscard]] bool apply_legacy_record(JournalRecord& record, StoreState& state);

// Writes the recovered `state` in the present format, and updates `superblock` to refer to it. Uses only blocks that
// are unused in the old format, so the device keeps that format, intact, until the caller writes `superblock`.
Task<Status> migrate_state(Device& device, Superblock& superblock, StoreState& state, uint64_t next_page_number);

// Writes a checkpoint of `state` whose journal is empty, and updates `superblock` to refer to it.
Task<Status> write_initial_checkpoint(Device& device, const StoreState& state, Superblock& superblock);

}  // namespace fedpool::store

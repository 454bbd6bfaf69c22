#pragma once

#include "store/format/checkpoint_records.h"

namespace fedpool::store {

// What a record changes in the blocks of its object. It follows from the record alone. Each list is sorted.
struct RecordEffect {
  StoredExtentList removed;
  StoredExtentList added;       // Covers `removed`. The checksums belong to the record.
  StoredExtentList superseded;  // The parts of a write whose blocks keep their version.
};

RecordEffect compute_effect(const WriteRecord& record);
RecordEffect compute_effect(const DiscardRecord& record);

// Returns the undo entries of a reversible write. They omit the blocks that keep their version.
absl::InlinedVector<UndoRecord, 1> make_undo_records(const WriteRecord& record);

// Returns by how much a write with data increases the number of data blocks.
uint64_t count_new_blocks(const WriteRecord& record);

}  // namespace fedpool::store

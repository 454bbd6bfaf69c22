#pragma once

#include "store/format/records.h"

namespace fedpool::store {

// What a record changes in the blocks of its object. It follows from the record alone.
struct RecordEffect {
  StoredExtentList removed;
  StoredExtentList added;  // Covers `removed`. The checksums belong to the record.
  RunList unused_runs;     // The data of a write for blocks that keep a higher version.
};

RecordEffect compute_effect(const WriteRecord& record);
RecordEffect compute_effect(const DiscardRecord& record);

// Returns by how much a write with data increases the number of data blocks.
uint64_t count_new_blocks(const WriteRecord& record);

}  // namespace fedpool::store

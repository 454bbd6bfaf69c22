#pragma once

#include <optional>
#include <vector>

#include "store/block_store.h"

namespace fedpool::replication {

// The most frequently read blocks of one server, in at most 4 MiB. An entry serves only the version that it was read
// at, so writes need not invalidate it.
class HotBlockCache {
 public:
  // Returns the contents of `blocks` if all are cached at the versions in `extents`, their present extents.
  std::optional<store::BlockData> find_blocks(store::ObjectId object_id, BlockRange blocks, const ExtentList& extents);
  // Counts a read from the device, and copies the blocks that are read repeatedly.
  void record_read(store::ObjectId object_id, BlockRange blocks, const store::BlockData& contents);

 private:
  struct Slot {
    store::ObjectId object_id;
    uint64_t block_index = 0;
    // Reads of this block less reads of others that map to the slot. At 0 another block takes the slot.
    int score = 0;
    Version version;  // Zero while `data` is empty.
    uint32_t checksum = 0;
    Buffer data;
  };

  Slot& get_slot(store::ObjectId object_id, uint64_t block_index);

  std::vector<Slot> slots_;  // Direct-mapped. Empty until the first record_read().
};

}  // namespace fedpool::replication

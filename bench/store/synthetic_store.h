#pragma once

#include "store/format/superblock.h"
#include "store/store_state.h"

namespace fedpool::store {

struct SyntheticLayout {
  struct Object {
    ObjectId object_id;
    uint64_t epoch;
  };

  std::vector<Object> objects;
  uint64_t object_blocks = 0;
  uint64_t extent_blocks = 1;
  bool has_ascending_addresses = false;  // Otherwise single blocks are scattered, as after random writes.
};

// Writes the index of `layout`, `metadata` and `superblock` to the empty `device`. The data blocks hold zeros, so they
// need no write and no space in a sparse file. The versions depend only on the object, and its watermark is the
// highest.
Task<Status> write_synthetic_store(Device& device, Superblock superblock, SyntheticLayout layout, MetadataMap metadata);

}  // namespace fedpool::store

#pragma once

#include <functional>

#include "store/format/superblock.h"
#include "store/store_state.h"

namespace fedpool::store {

struct CheckpointOutput {
  // Returns a multiple of kBlockBytes.
  std::function<uint64_t()> get_max_piece_bytes;
  // The piece must be durable on return.
  std::function<Task<Status>(BlockAddress, Buffer)> write_piece;
};

// Writes `state`, as of the start of the task, and its parity to the region location.region_index. Fills in the size
// and the checksum. Returns false if the checkpoint does not fit.
Task<Result<bool>> write_checkpoint(const StoreState& state, const Geometry& geometry, CheckpointOutput output,
                                    CheckpointLocation& location);

}  // namespace fedpool::store

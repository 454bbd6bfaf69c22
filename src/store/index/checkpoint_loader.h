#pragma once

#include "store/device_io.h"
#include "store/format/superblock.h"
#include "store/store_state.h"

namespace fedpool::store {

struct LoadedCheckpoint {
  std::unique_ptr<StoreState> state;
  std::vector<DeviceWrite> repairs;  // For the corrupt blocks of the checkpoint.
};

// Only reads the device. Fails with kDataLoss if the parity does not suffice. See StoreOptions for
// `memory_limit_bytes`.
Task<Result<LoadedCheckpoint>> load_checkpoint(Device& device, const Geometry& geometry, CheckpointLocation location,
                                               uint64_t memory_limit_bytes);

}  // namespace fedpool::store

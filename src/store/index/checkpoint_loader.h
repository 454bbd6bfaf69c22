#pragma once

#include "store/device_io.h"
#include "store/format/superblock.h"
#include "store/store_state.h"

namespace fedpool::store {

// Loads a checkpoint into the empty `state`, and returns the writes that repair its corrupt blocks. Only reads the
// device. Fails with kDataLoss if the parity does not suffice.
Task<Result<std::vector<DeviceWrite>>> load_checkpoint(Device& device, const Geometry& geometry,
                                                       CheckpointLocation location, StoreState& state);

}  // namespace fedpool::store

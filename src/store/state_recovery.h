#pragma once

#include "runtime/scheduler.h"
#include "store/allocator/free_space_map.h"
#include "store/format/superblock.h"
#include "store/store_state.h"

namespace fedpool::store {

// Loads the state, and closes the journal of the previous run. The caller must then write `superblock`.
Task<Status> recover_state(Scheduler& scheduler, Device& device, Superblock& superblock, StoreState& state,
                           FreeSpaceMap& free_space);

}  // namespace fedpool::store

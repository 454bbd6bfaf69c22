#pragma once

#include "runtime/scheduler.h"
#include "store/format/superblock.h"
#include "store/store_state.h"

namespace fedpool::store {

// Loads the state, closes the journal of the previous run, and converts an older format. The caller must then write
// `superblock`. See StoreOptions for `memory_limit_bytes`.
Task<Result<std::unique_ptr<StoreState>>> recover_state(Scheduler& scheduler, Device& data_device, Device* log_device,
                                                        Superblock& superblock, uint64_t memory_limit_bytes);

}  // namespace fedpool::store

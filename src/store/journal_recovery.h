#pragma once

#include "runtime/scheduler.h"
#include "store/device_io.h"
#include "store/store_state.h"
#include "store/superblock.h"

namespace fedpool::store {

struct JournalEnd {
  // Where the next run continues.
  uint64_t next_page_number = 0;
  // The last page, cut after the last applied record. It must be durable before a superblock names next_page_number.
  std::optional<DeviceWrite> last_page;
};

// Applies to `state` the journal from the checkpoint on: every completed commit, and the intact records that follow
// them. Only reads the device. Fails with kDataLoss if a record that is known to have been durable is damaged.
Task<Result<JournalEnd>> replay_journal(Scheduler& scheduler, Device& device, const Geometry& geometry,
                                        const Superblock& superblock, StoreState& state);

}  // namespace fedpool::store

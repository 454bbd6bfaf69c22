#pragma once

#include "runtime/scheduler.h"
#include "store/device_io.h"
#include "store/format/superblock.h"
#include "store/store_state.h"

namespace fedpool::store {

struct JournalEnd {
  // Where the next run continues.
  uint64_t next_page_number = 0;
  // A failed write may be readable from a cache that will never store it, and no sync repeats it. All that the applied
  // records need and that is not confirmed must therefore be written again. These are their data and index pages.
  std::vector<DeviceWrite> unconfirmed_blocks;
  // The pages that are unconfirmed or whose copies differ, and then the last page, cut after the last applied record.
  // They must become durable in this order before a superblock names next_page_number, from when on their keys are no
  // longer checked.
  std::vector<DeviceWrite> pages;
};

// Applies to `state` the journal from the checkpoint on: every completed commit, and the intact records that follow
// them. Only reads the device. Fails with kDataLoss if a record that is known to have been durable is damaged.
Task<Result<JournalEnd>> replay_journal(Scheduler& scheduler, Device& device, const Geometry& geometry,
                                        const Superblock& superblock, StoreState& state);

}  // namespace fedpool::store

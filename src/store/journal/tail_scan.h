#pragma once

#include <map>

#include "store/device_io.h"
#include "store/format/superblock.h"

namespace fedpool::store {

struct JournalTails {
  // The longest intact prefix of each page that has a tail.
  std::map<uint64_t, Buffer> payload_by_page_number;
  // The highest position that a tail confirms.
  uint64_t durable_position = 0;
};

// Collects the tails and the packed blocks with `key` from the tail slots, the areas that these announce and the log
// device.
// Fails with kDataLoss if both copies in a slot are corrupt.
Task<Result<JournalTails>> scan_tails(Scheduler& scheduler, Device& device, const Geometry& geometry, JournalKey key);

}  // namespace fedpool::store

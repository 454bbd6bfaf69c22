#pragma once

#include "store/allocator/block_allocator.h"
#include "store/journal/change.h"
#include "store/journal/journal_writer.h"

namespace fedpool::store {

// Where the records of a commit are.
struct CommitLayout {
  CommitMark mark;
  uint64_t confirmed_number = 0;  // The latest commit that the tail reports as durable.
  BlockAddress inline_tail = kNoAddress;
  bool needs_confirmation = false;  // Wrote something besides the two copies in a tail slot.

  [[nodiscard]] bool uses_tail_slot() const { return inline_tail == kNoAddress; }
};

// Appends the records of `changes` to `journal`, and the requests for their data to `writes`.
void encode_changes(std::span<const Change> changes, JournalWriter& journal, std::vector<DeviceWrite>& writes);

// Fills the empty `writes` with as few requests as possible for the data and the records of `changes`. Their journal
// space must be reserved, and their runs allocated, with `inline_tail` as the result. Performs no I/O.
CommitLayout encode_commit(std::span<const Change> changes, BlockAddress inline_tail, JournalWriter& journal,
                           BlockAllocator& allocator, std::vector<DeviceWrite>& writes);

}  // namespace fedpool::store

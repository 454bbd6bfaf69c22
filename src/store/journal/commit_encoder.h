#pragma once

#include "store/allocator/block_allocator.h"
#include "store/journal/change.h"
#include "store/journal/journal_writer.h"

namespace fedpool::store {

// Where the records of a commit are.
struct CommitLayout {
  CommitMark mark;
  // The latest commit that the tail reports as durable. nullopt if the commit has a packed block instead of a tail.
  std::optional<uint64_t> confirmed_number;
  BlockAddress inline_tail = kNoAddress;
  bool needs_confirmation = false;  // Wrote something besides the two copies in a tail slot.

  [[nodiscard]] bool uses_tail_slot() const { return confirmed_number && inline_tail == kNoAddress; }
};

// Turns the changes of a commit into as few device writes as possible. Performs no I/O.
class CommitEncoder {
 public:
  struct Options {
    bool are_overwrites_temporary;  // See BlockAllocator::allocate_commit.
    bool is_defragmenting;          // Leaves the longest free runs to the defragmenter.
    bool may_pack;
  };

  CommitEncoder(JournalWriter& journal, BlockAllocator& allocator) : journal_(journal), allocator_(allocator) {}

  // Sets the runs of the changes with data, and fills the empty `writes`. The journal space must be reserved, and the
  // blocks prepared.
  CommitLayout encode_commit(std::span<Change> changes, Options options, std::vector<DeviceWrite>& writes);

 private:
  // If one of the blocks can hold the records too, moves it to a tail area and returns it; see start_packed_block().
  std::optional<DeviceWrite> pack_block(std::span<Change> changes);

  JournalWriter& journal_;
  BlockAllocator& allocator_;
  Encoder scratch_;
};

}  // namespace fedpool::store

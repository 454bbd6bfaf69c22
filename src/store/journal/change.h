#pragma once

#include <memory>

#include "runtime/condition.h"
#include "store/format/records.h"
#include "store/index/page_cache.h"

namespace fedpool::store {

// A block of a write that is in the log.
struct LoggedBlock {
  uint64_t block_index;
  BlockAddress home;  // Allocated. kNoAddress stands for the block that the write replaces.
};

// A journal record that is not yet durable, with its data.
struct Change {
  struct Completion {
    Condition finished;
    Status status;
    bool needs_confirmation = false;  // See BlockWrite::is_only_copy.
    bool is_awaiting_tail = false;    // Of a later commit. `finished` is also notified when this is set.
  };

  JournalRecord record;
  Buffer data;
  std::shared_ptr<Completion> completion;             // Null in all parts of a split change but the last.
  PinnedPages pages;                                  // Those for which the change waits.
  uint64_t replaced_extent_count = 0;                 // By the earlier parts, at least one for each.
  absl::InlinedVector<LoggedBlock, 1> logged_blocks;  // Sorted.
  bool has_new_cells = false;
  bool is_deferrable = false;
  LinkSources link_sources;

  void report_awaiting_tail() const;
  void finish(const Status& status) const;
  // Removes the blocks before `end` from a write or discard, and returns them as a change of their own.
  Change split_prefix(uint64_t end);
};

}  // namespace fedpool::store

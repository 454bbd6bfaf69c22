#pragma once

#include <boost/smart_ptr/intrusive_ref_counter.hpp>

#include "base/cache_allocator.h"
#include "runtime/condition.h"
#include "store/format/records.h"
#include "store/index/page_cache.h"

namespace fedpool::store {

// A block of a write that is in the log.
struct LoggedBlock {
  uint64_t block_index;
  BlockAddress home;  // Allocated. kNoAddress stands for the block that the write replaces.
};

// The progress of a change, which it shares with the task that waits for it.
struct Completion : boost::intrusive_ref_counter<Completion, boost::thread_unsafe_counter>, CacheAllocated {
  Completion(Scheduler& scheduler, bool needs_confirmation)
      : changed(scheduler), needs_confirmation(needs_confirmation) {}

  void finish(const Status& result);

  Condition changed;  // Notified when is_awaiting_tail or is_finished is set.
  Status status;
  const bool needs_confirmation;  // See BlockWrite::is_only_copy.
  bool is_awaiting_tail = false;  // Of a later commit.
  bool is_finished = false;
};

using CompletionPtr = boost::intrusive_ptr<Completion>;

// A journal record that is not yet durable, with its data.
struct Change {
  JournalRecord record;
  Buffer data;
  CompletionPtr completion;                           // Null in all parts of a split change but the last.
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

using ChangeList = std::vector<Change, CacheAllocator<Change>>;

}  // namespace fedpool::store

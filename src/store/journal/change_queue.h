#pragma once

#include <deque>

#include "base/cache_allocator.h"
#include "store/index/page_loader.h"
#include "store/journal/record_resolver.h"

namespace fedpool::store {

// The changes that wait for a commit, in order. It loads the index pages that they need, and divides a long write of
// zeros or discard into parts that each take little time. One that has many parts lets later changes pass.
class ChangeQueue {
 public:
  ChangeQueue(const BlockIndex& index, const RecordResolver& resolver, PageLoader& loader)
      : index_(index), resolver_(resolver), loader_(loader) {}

  void push_change(Change&& change);
  // Starts loading the pages of the new changes, and what they need of the index into the CPU cache.
  void prepare_changes();
  // Returns the record for the first change, or for a prefix that it splits off, given the present pending records.
  // Returns null if there is none yet. Fails the changes whose pages cannot be read.
  const JournalRecord* resolve_first();
  // Moves the first change to the end of `destination`, with the record of the preceding resolve_first().
  void move_first(ChangeList& destination);
  // Makes the blocks of the first change before `end` a change of their own.
  void split_first(uint64_t end);
  // Fails the first change, with all its remaining parts.
  void reject_first(const Status& status);

  [[nodiscard]] const Change& get_first() const { return changes_.front(); }
  [[nodiscard]] bool empty() const { return changes_.empty(); }
  [[nodiscard]] size_t size() const { return changes_.size(); }

 private:
  enum class Resolution : uint8_t { kResolved, kMustWait, kQueueChanged };

  Resolution try_resolve_first();
  // Sets the runs and the checksums of the link `change`.
  Resolution resolve_sources(Change& change);
  Resolution load_pages(Change& change, PinnedPages pages);

  const BlockIndex& index_;
  const RecordResolver& resolver_;
  PageLoader& loader_;
  std::deque<Change, CacheAllocator<Change>> changes_;
  size_t unprepared_count_ = 0;                // They are the last changes.
  std::optional<JournalRecord> clear_record_;  // Replaces the record of the first change.
};

}  // namespace fedpool::store

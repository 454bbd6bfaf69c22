#pragma once

#include "store/index/page_loader.h"

namespace fedpool::store {

// The background work of a BlockIndex:
//  - It flushes the leaves with the most recent changes to new pages, which bounds the resident part of the index.
//  - It compacts small pages once their region is nearly full, without a permit.
//  - It reclaims the garbage, one leaf at a time.
//  - After a start, it loads pages until the cache is full.
//  - It scrubs the pages on the device, so that their damage does not accumulate while they are cached.
// Each step waits for a permit, unless tenants' writes would soon have to wait for the step.
class IndexMaintenance {
 public:
  // Commits a ReclaimRecord, a PageMoveRecord that has no location yet, or a FlushRecord that has no pages yet and
  // whose range is loaded. Fails with kResourceExhausted if the region of the pages is full.
  using CommitFunction = std::function<Task<Status>(JournalRecord)>;

  // Posts `progress_timer` after each flush or reclamation.
  IndexMaintenance(Scheduler& scheduler, const Geometry& geometry, const BlockIndex& index,
                   const FreeSpaceMap& page_space, PageLoader& loader, const StoreOptions& options,
                   CommitFunction commit_record, Timer& progress_timer);

  // Call after the index has changed.
  void start_steps();
  // Call while a change waits for free data blocks.
  void start_urgent_reclaim();
  // Call while a change waits for room in the index. Returns whether a step is in progress.
  bool shrink_index();

 private:
  // Returns the leaves to flush if one has at least `min_recent_bytes`.
  [[nodiscard]] std::optional<ObjectRange> choose_flush(uint64_t min_recent_bytes) const;
  [[nodiscard]] std::optional<ObjectRange> choose_paced_flush() const;
  void start_urgent_flushes(uint64_t min_recent_bytes);
  [[nodiscard]] bool is_page_region_full() const { return page_space_.get_free_block_count() < min_free_page_blocks_; }
  Task<> run_paced_flushes();
  Task<> run_flush(ObjectRange range);

  void maybe_start_compaction();
  Task<> run_compaction(PageMoveRecord record, PinnedPages pages);

  Task<> run_paced_reclaims();
  Task<> run_reclaim();
  Task<> load_all_pages();
  Task<> run_scrubs();

  Scheduler& scheduler_;
  const Geometry& geometry_;
  const BlockIndex& index_;
  const FreeSpaceMap& page_space_;
  PageLoader& loader_;
  const BackgroundPacing& pacing_;
  const uint64_t max_recent_bytes_;
  CommitFunction commit_record_;
  Timer& progress_timer_;
  std::vector<ObjectRange> running_flushes_;
  uint64_t min_free_page_blocks_ = 0;  // The latest flush failed with fewer.
  bool is_pacing_flushes_ = false;
  bool is_pacing_reclaims_ = false;
  bool is_reclaiming_ = false;
  bool is_compacting_ = false;
  TaskScope tasks_;
};

}  // namespace fedpool::store

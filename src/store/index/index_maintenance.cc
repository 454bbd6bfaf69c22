#include "store/index/index_maintenance.h"

#include "base/log.h"
#include "base/test_hooks.h"
#include "store/index/flush_builder.h"
#include "store/index/page_compaction.h"
#include "store/memory_budget.h"

namespace fedpool::store {
namespace {

// The cost of a lookup grows with the recent changes of its leaf, so these apply whatever the total is.
constexpr uint64_t kPacedLeafBytes = 4 * kKiB;
constexpr uint64_t kUrgentLeafBytes = 12 * kKiB;
// A leaf with fewer recent bytes is flushed only if the resident index is full.
constexpr uint64_t kMinFlushedBytes = 256;
constexpr size_t kMaxRunningFlushes = 16;
// Limits the share of the processor that reclamation and loading take, however fast the device is.
constexpr Duration kReclaimPause = 1ms;
constexpr Duration kLoadPause = 50us;
// A pass over the pages of 1.5 TB takes about an hour.
constexpr Duration kScrubPause = 10ms;
constexpr Duration kScrubInterval = 24h;
// After a failed read, for example.
constexpr Duration kRetryDelay = 100ms;

ReclaimRecord make_reclaim_record(const Leaf& leaf) {
  ReclaimRecord record;
  leaf.visit_extents(kAllBlocks, Version{}, [&](const StoredExtent& extent) {
    if (extent.has_data()) record.data_runs.push_back(extent.get_run());
    return true;
  });
  std::ranges::sort(record.data_runs, {}, &BlockRun::address);
  return record;
}

}  // namespace

IndexMaintenance::IndexMaintenance(Scheduler& scheduler, const Geometry& geometry, const BlockIndex& index,
                                   const FreeSpaceMap& page_space, PageLoader& loader, const StoreOptions& options,
                                   CommitFunction commit_record, Timer& progress_timer)
    : scheduler_(scheduler),
      geometry_(geometry),
      index_(index),
      page_space_(page_space),
      loader_(loader),
      pacing_(options.pacing),
      max_recent_bytes_(compute_memory_budget(geometry, options.memory_limit_bytes).recent_bytes),
      commit_record_(std::move(commit_record)),
      progress_timer_(progress_timer) {
  tasks_.spawn(load_all_pages());
  tasks_.spawn(run_scrubs());
}

void IndexMaintenance::start_steps() {
  const bool is_total_urgent = index_.get_recent_bytes() > max_recent_bytes_ + max_recent_bytes_ / 4;
  start_urgent_flushes(is_total_urgent ? kMinFlushedBytes : kUrgentLeafBytes);
  if (!is_pacing_flushes_ && choose_paced_flush()) tasks_.spawn(run_paced_flushes());
  if (!is_pacing_reclaims_ && !index_.get_garbage().empty()) tasks_.spawn(run_paced_reclaims());
  if (is_page_region_full()) start_urgent_reclaim();
  maybe_start_compaction();
}

void IndexMaintenance::start_urgent_reclaim() { tasks_.spawn(run_reclaim()); }

bool IndexMaintenance::shrink_index() {
  start_urgent_flushes(0);
  start_urgent_reclaim();
  maybe_start_compaction();
  return is_reclaiming_ || is_compacting_ || !running_flushes_.empty();
}

std::optional<ObjectRange> IndexMaintenance::choose_flush(uint64_t min_recent_bytes) const {
  if (is_page_region_full() || running_flushes_.size() >= kMaxRunningFlushes) return std::nullopt;
  const auto is_idle = [&](ObjectRange range) {
    return std::ranges::none_of(running_flushes_, std::bind_front(&ObjectRange::overlaps, range));
  };
  const std::optional<ObjectRange> leaf = index_.find_flush_candidate(min_recent_bytes, is_idle);
  if (!leaf) return std::nullopt;
  return ObjectRange{leaf->object_id,
                     plan_flush(index_.get_object(leaf->object_id).leaves, leaf->blocks,
                                [&](BlockRange blocks) { return is_idle({leaf->object_id, blocks}); })};
}

std::optional<ObjectRange> IndexMaintenance::choose_paced_flush() const {
  return choose_flush(index_.get_recent_bytes() > max_recent_bytes_ ? kMinFlushedBytes : kPacedLeafBytes);
}

void IndexMaintenance::start_urgent_flushes(uint64_t min_recent_bytes) {
  while (const std::optional<ObjectRange> range = choose_flush(min_recent_bytes)) tasks_.spawn(run_flush(*range));
}

// The leaves are chosen after the wait, so that no commit can depend on a permit.
Task<> IndexMaintenance::run_paced_flushes() {
  is_pacing_flushes_ = true;
  while (choose_paced_flush()) {
    const BackgroundPermit permit = co_await pacing_.acquire_permit(kIoUnitBytes, BackgroundPriority::kRequired);
    if (const std::optional<ObjectRange> range = choose_paced_flush()) co_await run_flush(*range);
  }
  is_pacing_flushes_ = false;
}

Task<> IndexMaintenance::run_flush(ObjectRange range) {
  running_flushes_.push_back(range);
  const PinnedPages pages = index_.pin_pages(range);
  Status status = co_await loader_.load_pages(pages);
  if (status.ok()) status = co_await commit_record_(FlushRecord{range.object_id, range.blocks});
  if (status.ok()) {
    FEDPOOL_COVER("store.leaf_flushed");
    min_free_page_blocks_ = 0;
  } else if (absl::IsResourceExhausted(status)) {
    FEDPOOL_COVER("store.page_region_full");
    min_free_page_blocks_ = page_space_.get_free_block_count() + 1;
  } else {
    co_await sleep_for(scheduler_, kRetryDelay);
  }
  std::erase(running_flushes_, range);
  progress_timer_.post();
}

void IndexMaintenance::maybe_start_compaction() {
  const uint64_t free_block_count = page_space_.get_free_block_count();
  const PageGroups& groups = index_.get_page_groups();
  const bool is_due =
      free_block_count < geometry_.index_pages.block_count / 4 && groups.get_sparse_bytes() >= ExtentPage::kMaxBytes;
  if (is_compacting_ || !(is_due || is_page_region_full())) return;
  // Version 0.4.0 kept no reserve. The first compaction of a region that it has filled takes blocks of the data region.
  if (free_block_count < kMinPageBlocks &&
      (!is_page_region_full() || groups.get_highest_address() >= geometry_.data.address))
    return;
  PinnedPages pages;
  const auto max_blocks = std::clamp<uint64_t>(free_block_count, kMinPageBlocks, kMaxPageBlocks);
  if (std::optional<PageMoveRecord> record = plan_compaction(index_, geometry_, max_blocks, pages)) {
    tasks_.spawn(run_compaction(*std::move(record), std::move(pages)));
  }
}

Task<> IndexMaintenance::run_compaction(PageMoveRecord record, PinnedPages pages) {
  is_compacting_ = true;
  Status status = co_await loader_.load_pages(pages);
  if (status.ok()) {
    for (size_t index = 0; const auto& page : pages) record.pages[index++].contents = *page->find_contents();
    status = co_await commit_record_(std::move(record));
  }
  if (status.ok()) {
    FEDPOOL_COVER("store.pages_compacted");
  } else {
    co_await sleep_for(scheduler_, kRetryDelay);
  }
  is_compacting_ = false;
  progress_timer_.post();
}

Task<> IndexMaintenance::run_paced_reclaims() {
  is_pacing_reclaims_ = true;
  for (; !index_.get_garbage().empty(); co_await sleep_for(scheduler_, kReclaimPause)) {
    const uint64_t unused_blocks = geometry_.data.block_count - index_.get_data_block_count();
    const bool is_space_scarce = 2 * index_.get_garbage_block_count() > unused_blocks;
    const BackgroundPermit permit = co_await pacing_.acquire_permit(
        kIoUnitBytes, is_space_scarce ? BackgroundPriority::kRequired : BackgroundPriority::kOptional);
    co_await run_reclaim();
  }
  is_pacing_reclaims_ = false;
}

Task<> IndexMaintenance::run_reclaim() {
  if (index_.get_garbage().empty() || std::exchange(is_reclaiming_, true)) co_return;
  // Garbage leaves never change, and only this function removes one.
  const Leaf& leaf = *index_.get_garbage().front()->leaves.get_last_leaf().leaf;
  PinnedPages pages;
  pages.add_page(leaf.page);
  Status status = co_await loader_.load_pages(pages);
  if (status.ok()) status = co_await commit_record_(make_reclaim_record(leaf));
  if (!status.ok()) co_await sleep_for(scheduler_, kRetryDelay);
  FEDPOOL_COVER("store.leaf_reclaimed");
  is_reclaiming_ = false;
  progress_timer_.post();
}

Task<> IndexMaintenance::load_all_pages() {
  IndexCursor cursor;
  uint64_t page_count = 0;
  while (const std::optional<ObjectRange> range = index_.find_next_leaf(cursor)) {
    if (!index_.get_page_cache().has_free_space()) break;
    if (!index_.is_loaded(*range)) {
      const BackgroundPermit permit = co_await pacing_.acquire_permit(kIoUnitBytes, BackgroundPriority::kOptional);
      (co_await loader_.load_range(*range)).IgnoreError();
      ++page_count;
    }
    cursor = {range->object_id, range->blocks.end};
    co_await sleep_for(scheduler_, kLoadPause);
  }
  if (page_count > 0) log_info("finished preloading the block index: page_count={}", page_count);
}

Task<> IndexMaintenance::run_scrubs() {
  while (true) {
    co_await sleep_for(scheduler_, kScrubInterval);
    for (IndexCursor cursor;; co_await sleep_for(scheduler_, kScrubPause)) {
      const BackgroundPermit permit = co_await pacing_.acquire_permit(kIoUnitBytes, BackgroundPriority::kOptional);
      const std::optional<ObjectRange> range = index_.find_next_leaf(cursor);
      if (!range) break;
      cursor = {range->object_id, range->blocks.end};
      for (const auto& page : index_.pin_pages(*range)) (co_await loader_.scrub_page(page)).IgnoreError();
    }
  }
}

}  // namespace fedpool::store

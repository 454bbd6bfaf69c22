#pragma once

#include <functional>

#include "base/task_scope.h"
#include "runtime/condition.h"
#include "store/allocator/block_reclaimer.h"
#include "store/outage_timer.h"

namespace fedpool::store {

// Reads index pages into memory. Concurrent requests for a page share one read. A page with one corrupt or unreadable
// block is restored and rewritten.
class PageLoader {
 public:
  // `handle_result` runs after each read. An error means that a page is lost, or that the device has failed.
  PageLoader(Scheduler& scheduler, Device& device, const Geometry& geometry, const BlockIndex& index,
             BlockReclaimer& reclaimer, std::function<void(const Status&)> handle_result);

  // The index must refer to each of `pages` at the time of the call.
  void start_loads(const PinnedPages& pages);
  // Returns nullopt while a read is in progress.
  static std::optional<Status> get_load_status(const PinnedPages& pages);
  // As start_loads(), and waits for the result.
  Task<Status> load_pages(const PinnedPages& pages);
  // On success, `range` stays loaded until the caller next suspends.
  Task<Status> load_range(ObjectRange range);
  // The same, and also the pages that the undo log retains for `range`.
  Task<Status> load_prior_range(ObjectRange range);
  // Checks `page` on the device, and repairs it, if necessary from memory. The index must refer to it.
  Task<Status> scrub_page(std::shared_ptr<IndexPage> page);

 private:
  Task<> run_load(std::shared_ptr<IndexPage> page);
  Task<Result<ExtentPage>> read_page(IndexPage& page);
  Task<Status> repair_page(IndexPage& page, Buffer& blocks);
  Status report_lost_page(const PageLocation& location);

  Scheduler& scheduler_;
  Device& device_;
  const Geometry& geometry_;
  const BlockIndex& index_;
  BlockReclaimer& reclaimer_;
  std::function<void(const Status&)> handle_result_;
  OutageTimer outage_timer_;
  Condition load_finished_;
  TaskScope tasks_;
};

}  // namespace fedpool::store

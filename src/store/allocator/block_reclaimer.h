#pragma once

#include <deque>

#include "base/intrusive_list.h"
#include "runtime/scheduler.h"
#include "store/allocator/block_allocator.h"

namespace fedpool::store {

// Returns the blocks that a commit has freed to the allocator once both of these hold:
//  - A later tail has confirmed the commit. Until then, recovery checks the data of the records to find torn writes,
//    and would mistake a reused block for one.
//  - The reads that began before the commit completed have ended.
class BlockReclaimer {
 public:
  // Posts `progress_timer` when a read ends that may have delayed the reuse of blocks.
  BlockReclaimer(Scheduler& scheduler, BlockAllocator& allocator, Timer& progress_timer)
      : allocator_(allocator),
        progress_timer_(progress_timer),
        step_timer_(scheduler, [this] { progress_timer_.post(); }) {}

  // While it exists, no block that the index refers to at its creation is overwritten.
  class ReadGuard : public ListHook {
   public:
    explicit ReadGuard(BlockReclaimer& reclaimer) : reclaimer_(reclaimer), commit_number_(reclaimer.completed_number_) {
      reclaimer.read_guards_.push_back(*this);
    }
    ReadGuard(const ReadGuard&) = delete;
    ~ReadGuard() {
      if (is_linked() && commit_number_ < reclaimer_.confirmed_number_) reclaimer_.progress_timer_.post();
    }

   private:
    friend BlockReclaimer;

    BlockReclaimer& reclaimer_;
    uint64_t commit_number_;
  };

  // Records the completion of a commit whose tail reports `confirmed_number` as durable.
  void complete_commit(uint64_t commit_number, uint64_t confirmed_number) {
    completed_number_ = commit_number;
    confirmed_number_ = confirmed_number;
  }
  // Makes needs_confirmation() true until the latest completed commit is confirmed.
  void request_confirmation() { requested_number_ = completed_number_; }

  // Takes all of `runs`, as freed by the latest completed commit.
  void defer_frees(std::vector<BlockRun>& runs) {
    if (runs.empty()) return;
    for (const BlockRun run : runs) deferred_frees_.push_back({completed_number_, run});
    runs.clear();
    request_confirmation();
  }

  void free_reusable_blocks() {
    if (step_timer_.is_pending()) return;
    const uint64_t reusable_number = get_reusable_number();
    for (size_t run_count = 0; !deferred_frees_.empty() && deferred_frees_.front().commit_number <= reusable_number;
         deferred_frees_.pop_front()) {
      if (++run_count > kMaxRunsPerStep) return step_timer_.start_after(kStepPause);
      allocator_.free_run(deferred_frees_.front().run);
    }
  }
  [[nodiscard]] bool has_deferred_frees() const { return !deferred_frees_.empty(); }

  // Returns the latest commit whose freed blocks may be overwritten.
  [[nodiscard]] uint64_t get_reusable_number() const {
    return read_guards_.empty() ? confirmed_number_ : std::min(confirmed_number_, read_guards_.front().commit_number_);
  }
  [[nodiscard]] bool is_delayed_by_reads() const { return get_reusable_number() < confirmed_number_; }
  [[nodiscard]] bool needs_confirmation() const { return confirmed_number_ < requested_number_; }

 private:
  // Reclamation frees a thousand runs at once, and a slow read can delay any number.
  static constexpr size_t kMaxRunsPerStep = 320;
  static constexpr Duration kStepPause = 20us;

  struct DeferredFree {
    uint64_t commit_number;
    BlockRun run;
  };

  BlockAllocator& allocator_;
  Timer& progress_timer_;
  Timer step_timer_;
  std::deque<DeferredFree> deferred_frees_;
  IntrusiveList<ReadGuard> read_guards_;
  uint64_t completed_number_ = 0;
  uint64_t confirmed_number_ = 0;
  uint64_t requested_number_ = 0;
};

}  // namespace fedpool::store

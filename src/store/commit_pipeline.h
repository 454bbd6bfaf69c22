#pragma once

#include <deque>
#include <functional>
#include <memory>

#include "store/admission.h"
#include "store/block_allocator.h"
#include "store/checkpointer.h"
#include "store/store.h"

namespace fedpool::store {

// Makes changes durable in the order of submission, and then applies them to the StoreState.
//
// The changes that are waiting at the end of an event-loop iteration form one commit. Its data and journal pages are
// written concurrently; it completes once they are durable and all earlier commits have completed.
//
// A block that a commit frees is reused only after both of these:
//  - A later tail has confirmed the commit. Until then, recovery checks the data of the records to find torn writes,
//    and would mistake a reused block for one.
//  - The reads that began before the commit completed have ended.
class CommitPipeline {
 public:
  CommitPipeline(Scheduler& scheduler, Device& device, const Geometry& geometry, const Superblock& superblock,
                 StoreState& state, FreeSpaceMap free_space, StoreOptions options);

  // `data` belongs to a WriteRecord, whose runs are still empty. Cancellation does not withdraw the change.
  Task<Status> submit_change(JournalRecord record, Buffer data = {});

  // While it exists, no block that the index refers to at its creation is overwritten.
  class ReadGuard : public ListHook {
   public:
    explicit ReadGuard(CommitPipeline& pipeline);
    ReadGuard(const ReadGuard&) = delete;
    ~ReadGuard();

   private:
    friend CommitPipeline;

    CommitPipeline& pipeline_;
    uint64_t commit_number_;
  };

 private:
  struct Completion {
    Condition finished;
    Status status;
  };

  struct Change {
    JournalRecord record;
    Buffer data;
    std::shared_ptr<Completion> completion;  // Null in all parts of a split change but the last.

    void finish(const Status& status) const;
    // Removes the blocks before `end` from a write or discard, and returns them as a change of their own.
    Change split_prefix(uint64_t end);
  };

  struct Commit {
    std::vector<Change> changes;
    Growth growth;
    CommitMark mark;
    uint64_t confirmed_number = 0;  // The latest commit that its tail reports as durable.
    BlockAddress inline_tail = kNoAddress;
    size_t pending_write_count = 0;
    bool needs_confirmation = false;  // Wrote something besides the two copies in a tail slot.
  };

  struct DeferredFree {
    uint64_t commit_number;
    BlockRun run;
  };

  void advance_commits();
  // Moves the first waiting change, or a prefix of it, to `commit`. Returns whether another may follow.
  bool admit_change(Commit& commit);
  // Returns where to split `record` to bound the work or the free space that one commit needs.
  std::optional<uint64_t> find_split_point(const JournalRecord& record);
  // Fails the first waiting change, with all its remaining parts.
  void reject_change(const Status& status);
  // Allocates blocks for the data of `commit`, and moves the data to writes_.
  void add_data_writes(Commit& commit);
  void write_commit(Commit& commit);
  void maybe_write_confirmation();
  Task<> run_write(Commit& commit, DeviceWrite write);
  void complete_commit(Commit& commit);
  void release_deferred_frees();
  void fail_permanently(const Status& cause);

  Scheduler& scheduler_;
  Device& device_;
  const Geometry& geometry_;
  StoreState& state_;
  StoreOptions options_;
  JournalWriter journal_;
  BlockAllocator allocator_;

  std::deque<Change> waiting_changes_;
  std::deque<Commit> commits_;
  std::deque<DeferredFree> deferred_frees_;
  IntrusiveList<ReadGuard> read_guards_;
  uint64_t confirmed_number_ = 0;
  // The latest completed commit that needs a confirmation.
  uint64_t unconfirmed_number_ = 0;
  TimePoint last_completion_time_;
  BlockAddress durable_inline_tail_ = kNoAddress;
  Status failure_;

  // Reused to avoid allocations.
  std::vector<DeviceWrite> writes_;
  std::vector<BlockRun> freed_runs_;

  Timer commit_timer_;
  Timer confirmation_timer_;
  Timer failure_timer_;
  Checkpointer checkpointer_;
  TaskScope tasks_;
};

}  // namespace fedpool::store

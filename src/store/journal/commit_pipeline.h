#pragma once

#include <deque>
#include <functional>
#include <memory>

#include "store/admission.h"
#include "store/allocator/defragmenter.h"
#include "store/allocator/log_evacuator.h"
#include "store/allocator/write_planner.h"
#include "store/index/checkpointer.h"
#include "store/index/index_maintenance.h"
#include "store/journal/change_queue.h"
#include "store/journal/commit_encoder.h"
#include "store/store.h"
#include "store/write_back_controller.h"

namespace fedpool::store {

// Makes changes durable in the order of a ChangeQueue, and then applies them to the StoreState.
//
// The changes that are waiting at the end of an event-loop iteration form one commit. Its data and journal pages are
// written concurrently; it completes once they are durable and all earlier commits have completed.
//
// A commit of deferrable writes writes only its data if the tail would be a request of its own. It then completes with
// the next commit that has a tail.
class CommitPipeline {
 public:
  CommitPipeline(Scheduler& scheduler, Device& device, const Geometry& geometry, const Superblock& superblock,
                 StoreState& state, StoreOptions options);

  // The runs of a WriteRecord are still empty. With `needs_confirmation`, the change finishes only once no damage to
  // one block can make a recovery drop it as torn.
  CompletionPtr start_change(Change&& change, bool needs_confirmation);
  // The same for a change without data, and waits for the result. Cancellation does not withdraw the change.
  Task<Status> submit_change(JournalRecord record, bool needs_confirmation = false);
  // Completes the deferrable changes without further delay.
  void expedite_changes();
  // Adds `record` to a later commit, at the latest to the next confirmation.
  // Returns whether any release is waiting.
  bool defer_release(const ReleaseRecord& record);
  [[nodiscard]] uint64_t get_max_record_bytes() const { return journal_.get_capacity_bytes(); }
  void mirror_position(uint64_t* mirror) { position_mirror_ = mirror; }
  void mirror_finished_position(uint64_t* mirror) { finished_position_mirror_ = mirror; }

  BlockReader& get_block_reader() { return reader_; }
  PageLoader& get_page_loader() { return loader_; }

 private:
  struct Commit {
    ChangeList changes;
    Growth growth;
    uint64_t extent_count = 0;  // The work of applying the records, in replaced extents.
    std::vector<DeviceWrite> page_writes;
    std::optional<CommitLayout> layout;  // nullopt without a tail.
    size_t pending_write_count = 0;
    TimePoint start_time;
  };
  struct AppliedChange {
    uint64_t commit_number;  // A later tail must confirm this commit.
    CompletionPtr completion;
    std::optional<GrantId> grant_id;  // Of the changed object.
    uint64_t end_position;            // Of its commit.
  };

  const WriteBackCache& get_cache() { return write_back_.get_cache(); }
  void enqueue_deferred_changes();
  void advance_commits();
  void complete_commits();
  // Excludes those that only await a tail.
  [[nodiscard]] size_t count_commits_in_flight() const;
  [[nodiscard]] bool lacks_tail() const { return !commits_.empty() && !commits_.back().layout; }
  void maybe_write_empty_commit();
  void fail_changes();
  [[nodiscard]] bool can_start_commit() const;
  [[nodiscard]] Growth sum_pending_growth() const;
  [[nodiscard]] uint64_t count_extents_in_flight() const;
  void drop_cached_blocks();
  // Returns whether `block_count` blocks are available now.
  bool prepare_blocks(uint64_t block_count);
  // Moves the first waiting change, or a prefix of it, to `commit`. Returns whether another may follow.
  bool admit_change(Commit& commit);
  // Rejects the first waiting change with `status` and returns true, unless other changes may free space for it.
  bool handle_refusal(const Commit& commit, const Status& status);
  // As admit_change(), for a record of the IndexMaintenance.
  bool admit_maintenance(Commit& commit);
  [[nodiscard]] bool build_moved_pages(PageMoveRecord& move, Commit& commit);
  [[nodiscard]] Result<StoredExtentList> list_flushed_extents(const FlushRecord& flush) const;
  // Starts a checkpoint if it returns false.
  bool has_journal_space(uint64_t record_bytes);
  void add_change(Commit& commit, Change&& change, const Growth& growth);
  void register_last_change(Commit& commit, const Growth& growth);
  void add_relocations(Commit& commit);
  void add_releases(Commit& commit);
  [[nodiscard]] bool may_omit_tail(const Commit& commit) const;
  void write_commit(Commit& commit);
  bool needs_confirmation();
  void schedule_confirmation();
  void handle_confirmation_timer();
  void maybe_write_confirmation();
  Task<> run_write(Commit& commit, DeviceWrite write);
  void complete_tail(const Commit& commit);
  void confirm_commits(const CommitLayout& layout);
  void apply_commit(Commit& commit, uint64_t commit_number, uint64_t end_position);
  void finish_confirmed_changes();
  void apply_change(Change& change, uint64_t commit_number);
  void handle_link(const WriteRecord& link);
  void handle_background_result(const Status& status);
  void fail_permanently(const Status& cause);

  Scheduler& scheduler_;
  JoinedDevice device_;
  const Geometry& geometry_;
  StoreState& state_;
  StoreOptions options_;
  const size_t max_small_commit_count_;
  Timer commit_timer_;
  JournalWriter journal_;
  BlockAllocator allocator_;
  BlockReclaimer reclaimer_;
  PageLoader loader_;
  RecordResolver resolver_{state_.index};

  ChangeQueue waiting_changes_{state_.index, resolver_, loader_};
  // These never wait for the other changes, which may wait for them.
  std::deque<Change> maintenance_changes_;
  std::vector<Change> deferred_changes_;  // They join waiting_changes_ before the next other change.
  std::vector<ReleaseRecord> deferred_releases_;
  std::deque<Commit> commits_;
  TimePoint confirmation_deadline_;
  TimePoint confirmation_timer_time_;  // At most the deadline.
  std::deque<AppliedChange, CacheAllocator<AppliedChange>>
      applied_changes_;                // They finish in order, unless they are of different grants.
  uint64_t awaited_number_ = 0;        // Their highest commit_number.
  uint64_t last_tearable_number_ = 0;  // The latest completed commit with CommitLayout::needs_confirmation.
  // The latest commits that a started and a completed tail confirm.
  uint64_t confirming_number_ = 0;
  uint64_t confirmed_number_ = 0;
  uint64_t slot_confirmed_number_ = 0;  // The same for a completed tail slot.
  // An inline tail has only one copy. While a change relies on it, the previous tail and what that needs stay intact.
  uint64_t reusable_number_ = 0;
  BlockAddress previous_inline_tail_ = kNoAddress;
  BlockAddress durable_inline_tail_ = kNoAddress;
  bool has_overlapping_change_ = false;  // One has arrived while another awaited its confirmation.
  TimePoint empty_commit_time_;          // Until then, awaited_number_ waits for a commit of further changes.
  TimePoint tail_deadline_;              // The same while lacks_tail().
  Status failure_;
  uint64_t* position_mirror_ = nullptr;
  uint64_t* finished_position_mirror_ = nullptr;
  uint64_t finished_position_ = 0;

  // Reused to avoid allocations.
  std::vector<DeviceWrite> writes_;
  std::vector<BlockRun> freed_runs_;

  Timer empty_commit_timer_{scheduler_, [this] { advance_commits(); }};
  Timer confirmation_timer_{scheduler_, [this] { handle_confirmation_timer(); }};
  Timer failure_timer_;
  Checkpointer checkpointer_;
  WriteBackController write_back_;
  WritePlanner planner_{state_.index, allocator_, write_back_};
  BlockReader reader_;
  IndexMaintenance maintenance_;
  std::optional<Defragmenter> defragmenter_;
  std::optional<LogEvacuator> evacuator_;
  TaskScope tasks_;
};

}  // namespace fedpool::store

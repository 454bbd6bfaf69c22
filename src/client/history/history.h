#pragma once

#include <memory>
#include <optional>

#include "base/task_scope.h"
#include "client/history/block_set.h"
#include "client/history/slot_writer.h"

namespace fedpool::client {

inline constexpr Duration kSpacePollInterval = 50ms;

// Preserves what the writes of one epoch replace, and orders that with the changes of the control block. It is the
// only writer of the slots and the control block. See docs/internals/snapshots.md.
// Invariant: the watermark passes no live write above the newest visible cut until each of its blocks has a committed
// entry, in the slot of that cut or a later one. That includes the tail of the earlier epochs, and its rewrites.
class History {
 public:
  // A position in the queue, which it leaves when it is destroyed. The history must outlive it.
  class Turn : public ListHook {
   public:
    Turn(History& history, bool is_exclusive);
    ~Turn();

    // Returns once no exclusive turn precedes this one, or, if it is exclusive itself, none at all. Fails with
    // kCancelled if the epoch ends, or with kDeadlineExceeded.
    Task<Status> wait(TimePoint deadline = TimePoint::max());
    void make_exclusive();

   private:
    [[nodiscard]] bool is_blocked() const;

    History& history_;
    bool is_exclusive_ = false;
  };

  // A tenant write that holds the watermark. Destroying it before it is preserved ends the epoch.
  class QueuedWrite : public CacheAllocated {
   public:
    // Must directly follow the Ownership::start_write() of `blocks`.
    QueuedWrite(History& history, BlockRange blocks);
    ~QueuedWrite();

   private:
    friend History;

    Ownership& ownership_;
    Turn turn_;
    BlockRange blocks_;
    UncommittedWrite hold_;
  };

  // For an object without a control block. `became_idle` must outlive the history.
  History(OwnershipPtr ownership, SettledReader read_settled, Condition& became_idle);
  // For any other, call this first. Reads the control block, preserves `tail`, and calls Ownership::release_tail().
  void resume_history(ExtentList tail);

  // Whether a tenant write of `blocks` must be queued.
  [[nodiscard]] bool must_queue(BlockRange blocks) const {
    return exclusive_count_ > 0 || (!control_.list_write_cuts().empty() && !preserved_blocks_.contains(blocks));
  }
  // Whether the queue is not empty, and can make progress.
  [[nodiscard]] bool is_busy() const;
  // Whether a further write could exceed the allowance of a replica. An unread control block may have a cut.
  [[nodiscard]] bool lacks_space() const;
  // Asks those replicas again, and returns within kSpacePollInterval.
  Task<> poll_space();
  // Whether the last read of the control block has found no intact copy.
  [[nodiscard]] bool is_control_lost() const { return is_control_lost_; }
  // The next epoch waits for the queue from now on.
  void start_draining();
  // Call once the write is committed. `prior_extents` are the versions that it has replaced, if they are known.
  void preserve_write(std::unique_ptr<QueuedWrite> write, std::optional<ExtentList> prior_extents);
  // Returns a nonempty prefix of `blocks` whose preservation takes little time, once the queued writes are preserved.
  Task<Result<BlockRange>> find_trim_prefix(BlockRange blocks, TimePoint deadline);

  // Lets `replacement` take the place of the control block, if that has `version` and no intact copy. Until then, or
  // until a copy is readable again, no write is preserved, and the tenant's writes stop at the tail limit.
  void permit_control_replacement(Version version, replication::ControlBlock replacement);

  // Call if the volume had no snapshot at `revision`. Unless a cut is newer, no write then waits for a lost block.
  void release_cuts(uint64_t revision);

  [[nodiscard]] Ownership& get_ownership() const { return *ownership_; }
  // These three require an exclusive turn.
  [[nodiscard]] const replication::ControlBlock& get_control() const { return control_; }
  Task<Status> write_control(replication::ControlBlock control);
  SlotWriter& get_writer() { return writer_; }

 private:
  void release_write(QueuedWrite& write);
  Task<> run_tail_task(ExtentList tail);
  Task<> run_write_task(std::unique_ptr<QueuedWrite> write, std::optional<ExtentList> prior_extents);
  // Repeats `operation` until it succeeds or the epoch ends, and returns whether it has succeeded.
  Task<bool> repeat_until_success(std::function<Task<Status>()> operation);
  Task<Status> load_control();
  void set_control(replication::ControlBlock control);
  Task<Status> preserve_tail(const ExtentList& tail);
  // Gives a write quorum to the entries and the control block in `tail`, which a settlement may have left on a
  // majority.
  Task<Status> complete_copies(const ExtentList& tail);
  // A deferred link may have reached only members whose copy of its source is corrupt. These two link the entries of
  // cuts.front() anew to their sources, where those still exist. `cuts` ends with the newest cut.
  Task<Status> repeat_deferred_links(std::span<const replication::Cut> cuts, BlockRange blocks);
  Task<Status> repeat_link(std::span<const replication::Cut> cuts, BlockRange block);
  // Requires that every earlier write of `blocks` is preserved, or is part of the same tail.
  Task<Status> preserve_range(BlockRange blocks);
  // Returns the versions below the newest visible cut, for a nonempty prefix of `blocks`.
  Task<Result<ExtentList>> read_retained_extents(BlockRange blocks);
  [[nodiscard]] SlotWriter::Target get_target() const;

  OwnershipPtr ownership_;
  Condition& became_idle_;
  SlotWriter writer_;
  replication::ControlBlock control_;
  BlockSet preserved_blocks_;  // Some of those for which a later write needs no entry, until the cuts change.
  IntrusiveList<Turn> queue_;
  size_t exclusive_count_ = 0;
  std::optional<std::pair<Version, replication::ControlBlock>> control_replacement_;
  uint64_t released_revision_ = 0;  // See release_cuts().
  bool is_loading_control_ = false;
  bool is_control_lost_ = false;
  bool is_draining_ = false;
  Ownership::Wakeup queue_advanced_{*ownership_};
  TaskScope tasks_;
};

}  // namespace fedpool::client

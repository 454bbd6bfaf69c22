#pragma once

#include <absl/container/inlined_vector.h>

#include "base/task.h"
#include "base/units.h"
#include "client/volume.h"
#include "runtime/condition.h"
#include "store/extent.h"

namespace fedpool::client {

class MergeableWrite;

// A write's exclusive lock on the blocks that contain its bytes, requested on construction and released on destruction.
// Overlapping requests are granted in FIFO order.
class RangeLock : public ListHook {
 public:
  using Queue = IntrusiveList<RangeLock>;

  using MergeableWrites = absl::InlinedVector<MergeableWrite*, 8>;

  // `mergeable` is null unless the write has data for a part of one block.
  RangeLock(Scheduler& scheduler, Queue& queue, const RequestOrigin& origin, uint64_t begin_byte, uint64_t end_byte,
            MergeableWrite* mergeable)
      : queue_(queue),
        origin_(origin),
        mergeable_(mergeable),
        begin_byte_(begin_byte),
        end_byte_(end_byte),
        blocks_{begin_byte / kBlockBytes, divide_rounding_up(end_byte, kBlockBytes)},
        changed_(scheduler) {
    enter_queue();
  }
  RangeLock(const RangeLock&) = delete;
  RangeLock& operator=(const RangeLock&) = delete;
  ~RangeLock();

  [[nodiscard]] BlockRange get_blocks() const { return blocks_; }
  [[nodiscard]] bool is_granted() const { return state_ == State::kQueued && predecessor_count_ == 0; }
  // Whether a write that replaces or includes all bytes of this one is durable, which completes this one too.
  [[nodiscard]] bool is_overwritten() const { return state_ == State::kOverwritten; }
  // Requires is_granted().
  [[nodiscard]] bool blocks_other_origin() const;

  // Returns once is_granted() or is_overwritten(), or at `deadline` with neither. If a waiting write of the same origin
  // replaces all bytes of this one, it goes first, so that the rate of writes to one block is not limited by the write
  // latency.
  Task<> wait_until(TimePoint deadline);
  // Requires is_granted(). Returns the writes of the same block that directly follow this one, as long as each lies
  // behind the previous one's bytes. They have the same origin, so one check of the connection covers them all.
  [[nodiscard]] MergeableWrites list_mergeable_writes() const;
  // Requires is_granted(). Also completes the writes that have joined the attempt of `version`.
  void mark_durable(TimePoint time, Version version);
  // Returns when a write that this one had to wait for last became durable.
  [[nodiscard]] TimePoint get_progress_time() const { return progress_time_; }

 private:
  // kQueued is linked into queue_, and kDeferred into the deferred_writes_ of a later write.
  enum class State { kQueued, kDeferred, kOverwritten, kUnlinked };

  void enter_queue();
  void leave_queue();
  RangeLock* find_last_covering_write();
  void resume_deferred_writes(State state);

  Queue& queue_;
  const RequestOrigin& origin_;
  MergeableWrite* mergeable_;
  uint64_t begin_byte_;
  uint64_t end_byte_;
  BlockRange blocks_;
  State state_ = State::kUnlinked;
  size_t predecessor_count_ = 0;
  bool has_successor_ = false;  // A later write has overlapped this one in the queue.
  TimePoint progress_time_ = TimePoint::min();
  Queue deferred_writes_;
  Condition changed_;
};

}  // namespace fedpool::client

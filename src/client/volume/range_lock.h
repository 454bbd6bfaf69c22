#pragma once

#include "base/task.h"
#include "base/units.h"
#include "client/volume.h"
#include "runtime/condition.h"
#include "store/extent.h"

namespace fedpool::client {

class Ownership;

// A write's exclusive lock on the blocks that contain its bytes, requested on construction and released on destruction.
// Overlapping requests are granted in FIFO order.
class RangeLock : public ListHook {
 public:
  using Queue = IntrusiveList<RangeLock>;

  // The writes that another one stores along with its own bytes. They have left the queue, and share its result.
  class MergedWrites {
   public:
    ~MergedWrites();

    [[nodiscard]] bool is_empty() const { return locks_.empty(); }
    // Takes the writes that directly follow the granted `lock`, have its origin, and lie behind its bytes and within
    // its blocks, without an overlap.
    void take_successors(RangeLock& lock);
    // Copies their bytes to `data`, which starts at `first_block` and is sent next. The cancellation of one of them
    // then ends the epoch of `ownership`, like that of any sent write, so that it cannot take effect after a later
    // read.
    void add_to_attempt(Buffer& data, uint64_t first_block, std::shared_ptr<Ownership> ownership);
    void set_result(const Status& status);

   private:
    friend class RangeLock;

    Queue locks_;
    std::shared_ptr<Ownership> ownership_;
  };

  // `data` is empty for zeros. The references must outlive this object.
  RangeLock(Scheduler& scheduler, Queue& queue, const RequestOrigin& origin, const Buffer& data, uint64_t begin_byte,
            uint64_t end_byte)
      : queue_(queue),
        origin_(origin),
        data_(data),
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
  // Whether another write has completed this one: a durable one that replaces all its bytes, or one that merged it.
  [[nodiscard]] bool is_completed() const { return state_ == State::kCompleted; }
  // Requires is_completed().
  [[nodiscard]] const Status& get_result() const { return result_; }
  // Requires is_granted().
  [[nodiscard]] bool blocks_other_origin() const;

  // Returns once is_granted() or is_completed(), or at `deadline` with neither. A merged write has no deadline, because
  // a repetition on its own could take effect twice. If a waiting write of the same origin replaces all bytes of this
  // one, it goes first, so that the rate of writes to one block is not limited by the write latency.
  Task<> wait_until(TimePoint deadline);
  // Requires is_granted().
  void mark_durable(TimePoint time) {
    progress_time_ = time;
    resume_deferred_writes(State::kCompleted);
  }
  // Returns when a write that this one had to wait for last became durable.
  [[nodiscard]] TimePoint get_progress_time() const { return progress_time_; }

 private:
  // kQueued is linked into queue_, kDeferred into the deferred_writes_ of a later write, and kMerged into MergedWrites.
  enum class State { kQueued, kDeferred, kMerged, kCompleted, kUnlinked };

  void enter_queue();
  void leave_queue();
  RangeLock* find_last_covering_write();
  void resume_deferred_writes(State state);

  Queue& queue_;
  const RequestOrigin& origin_;
  const Buffer& data_;
  uint64_t begin_byte_;
  uint64_t end_byte_;
  BlockRange blocks_;
  State state_ = State::kUnlinked;
  MergedWrites* merged_writes_ = nullptr;  // Valid in kMerged.
  Status result_;
  size_t predecessor_count_ = 0;
  bool has_successor_ = false;  // A later write has overlapped this one in the queue.
  TimePoint progress_time_ = TimePoint::min();
  Queue deferred_writes_;
  Condition changed_;
};

}  // namespace fedpool::client

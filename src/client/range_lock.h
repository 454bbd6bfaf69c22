#pragma once

#include <algorithm>

#include "runtime/condition.h"
#include "store/extent.h"

namespace fedpool::client {

// An exclusive lock on a block range, requested on construction and released on destruction. Overlapping requests are
// granted in FIFO order.
class RangeLock : public ListHook {
 public:
  using Queue = IntrusiveList<RangeLock>;

  RangeLock(Scheduler& scheduler, Queue& queue, BlockRange blocks)
      : queue_(queue),
        blocks_(blocks),
        predecessor_count_(
            std::ranges::count_if(queue, [&](const auto& lock) { return lock.blocks_.overlaps(blocks); })),
        granted_(scheduler) {
    queue.push_back(*this);
  }
  RangeLock(const RangeLock&) = delete;
  RangeLock& operator=(const RangeLock&) = delete;

  ~RangeLock() {
    for (auto lock = std::next(queue_.iterator_to(*this)); lock != queue_.end(); ++lock) {
      if (lock->blocks_.overlaps(blocks_) && --lock->predecessor_count_ == 0) lock->granted_.notify_all();
    }
  }

  [[nodiscard]] bool is_granted() const { return predecessor_count_ == 0; }
  // Requires !is_granted().
  Waiter wait() { return granted_.wait(); }

 private:
  Queue& queue_;
  BlockRange blocks_;
  size_t predecessor_count_;
  Condition granted_;
};

}  // namespace fedpool::client

#pragma once

#include "client/hedge_policy.h"
#include "client/volume.h"
#include "runtime/condition.h"
#include "store/extent.h"

namespace fedpool::client {

// A write to one shard.
struct ShardWrite {
  BlockRange blocks;
  // The new bytes, from `first_byte` within the first block to any byte of the last. Empty: zeros for all of `blocks`.
  Buffer data;
  uint64_t first_byte = 0;

  [[nodiscard]] bool is_partial() const { return !data.empty() && data.size() != blocks.size() * kBlockBytes; }
};

// A write's exclusive lock on its blocks, requested on construction and released on destruction. Overlapping writes of
// one origin take effect in FIFO order. A write is merged into a waiting write of its origin if their bytes overlap or
// adjoin, so that the rate of writes to one block is not limited by the write latency.
class QueuedWrite : public ListHook {
 public:
  using Queue = IntrusiveList<QueuedWrite>;

  QueuedWrite(Scheduler& scheduler, Queue& queue, ShardWrite write, const RequestOptions& options,
              const RequestOrigin& origin);
  QueuedWrite(const QueuedWrite&) = delete;
  QueuedWrite& operator=(const QueuedWrite&) = delete;
  // Merged writes that have no result yet get kAborted.
  ~QueuedWrite();

  [[nodiscard]] bool has_lock() const { return !is_merged_ && predecessor_count_ == 0; }
  // Requires !has_lock(). Resumes when the write has the lock or, if it was merged, its result.
  Waiter wait() { return changed_.wait(); }
  [[nodiscard]] const Status& get_merged_result() const { return merged_result_; }

  // Both include the merged writes, and are constant once has_lock().
  [[nodiscard]] const ShardWrite& get_write() const { return write_; }
  [[nodiscard]] const RequestOptions& get_options() const { return options_; }
  void complete_merged_writes(const Status& result);

 private:
  [[nodiscard]] bool overlaps(const QueuedWrite& other) const { return write_.blocks.overlaps(other.write_.blocks); }
  [[nodiscard]] bool can_merge(const QueuedWrite& later) const;
  void merge_write(QueuedWrite& later);

  Queue& queue_;
  ShardWrite write_;
  RequestOptions options_;
  const RequestOrigin& origin_;
  size_t predecessor_count_ = 0;
  bool is_merged_ = false;  // If so, this write is in another's merged_writes_, not in queue_.
  Queue merged_writes_;
  Status merged_result_;
  Condition changed_;
};

}  // namespace fedpool::client

#pragma once

#include <utility>
#include <vector>

#include "base/units.h"
#include "pool/reconciler/shard_index.h"

namespace fedpool::pool {

// The shards that the reconciler must visit. They are taken in rounds of ascending index, so a round visits a shard at
// most once, and one that keeps changing starves no other.
class ShardQueue {
 public:
  void add_shard(uint32_t shard_index) { due_shards_.insert(shard_index); }
  // Adds `count` shards below `shard_count`, continuing where the last call has stopped.
  void add_in_rotation(size_t count, size_t shard_count);
  // Makes the shard due at `time`, instead of any time that was set before. TimePoint::max() cancels that.
  void set_check_time(uint32_t shard_index, TimePoint time);
  // Makes the shard wait for resume_postponed().
  void postpone_shard(uint32_t shard_index) { postponed_shards_.insert(shard_index); }
  void resume_postponed(size_t max_count);

  // Removes and returns the next shards of the round that are due at `now`.
  std::vector<uint32_t> take_shards(TimePoint now, size_t max_count);
  // Whether the last take_shards() has ended a round.
  [[nodiscard]] bool is_round_complete() const { return next_index_ == 0; }
  [[nodiscard]] bool has_due_shards() const { return !due_shards_.empty(); }
  [[nodiscard]] TimePoint get_next_check_time() const;

 private:
  ShardSet due_shards_;
  ShardSet postponed_shards_;
  std::vector<TimePoint> check_times_;  // By shard index.
  absl::btree_set<std::pair<TimePoint, uint32_t>> checks_;
  uint32_t next_index_ = 0;
  size_t rotation_count_ = 0;
};

}  // namespace fedpool::pool

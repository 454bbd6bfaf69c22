#include "pool/manager/shard_queue.h"

#include <algorithm>

namespace fedpool::pool {

void ShardQueue::add_in_rotation(size_t count, size_t shard_count) {
  for (count = std::min(count, shard_count); count > 0; --count) add_shard(rotation_count_++ % shard_count);
}

void ShardQueue::set_check_time(uint32_t shard_index, TimePoint time) {
  if (shard_index >= check_times_.size()) check_times_.resize(shard_index + 1, TimePoint::max());
  checks_.erase({std::exchange(check_times_[shard_index], time), shard_index});
  if (time != TimePoint::max()) checks_.emplace(time, shard_index);
}

void ShardQueue::resume_postponed(size_t max_count) {
  for (; max_count > 0 && !postponed_shards_.empty(); --max_count) {
    add_shard(postponed_shards_.extract(postponed_shards_.begin()).value());
  }
}

std::vector<uint32_t> ShardQueue::take_shards(TimePoint now, size_t max_count) {
  while (get_next_check_time() <= now) add_shard(checks_.extract(checks_.begin()).value().second);
  std::vector<uint32_t> shard_indices;
  auto next = due_shards_.lower_bound(next_index_);
  for (; next != due_shards_.end() && shard_indices.size() < max_count; next = due_shards_.erase(next)) {
    shard_indices.push_back(*next);
  }
  next_index_ = next == due_shards_.end() ? 0 : *next;
  return shard_indices;
}

TimePoint ShardQueue::get_next_check_time() const {
  return checks_.empty() ? TimePoint::max() : checks_.begin()->first;
}

}  // namespace fedpool::pool

#include "client/queued_write.h"

#include <algorithm>

#include "base/test_hooks.h"

namespace fedpool::client {
namespace {

// Bounds the bytes that one merge copies.
constexpr uint64_t kMaxCopiedBytes = 64 * kKiB;
// Merged writes share the earliest deadline, so one may time out this much too early.
constexpr Duration kMaxDeadlineDifference = 1s;

uint64_t get_begin_byte(const ShardWrite& write) { return write.blocks.begin * kBlockBytes + write.first_byte; }
uint64_t get_end_byte(const ShardWrite& write) { return get_begin_byte(write) + write.data.size(); }

uint64_t count_spanned_bytes(const ShardWrite& left, const ShardWrite& right) {
  return std::max(get_end_byte(left), get_end_byte(right)) - std::min(get_begin_byte(left), get_begin_byte(right));
}

ShardWrite combine_writes(const ShardWrite& earlier, const ShardWrite& later) {
  const uint64_t byte_count = count_spanned_bytes(earlier, later);
  if (byte_count == later.data.size()) return later;
  const uint64_t begin_byte = std::min(get_begin_byte(earlier), get_begin_byte(later));
  ShardWrite combined{{begin_byte / kBlockBytes, std::max(earlier.blocks.end, later.blocks.end)},
                      Buffer::allocate(byte_count),
                      begin_byte % kBlockBytes};
  for (const ShardWrite* write : {&earlier, &later}) {
    std::ranges::copy(write->data, combined.data.data() + (get_begin_byte(*write) - begin_byte));
  }
  return combined;
}

}  // namespace

QueuedWrite::QueuedWrite(Scheduler& scheduler, Queue& queue, ShardWrite write, const RequestOptions& options,
                         const RequestOrigin& origin)
    : queue_(queue), write_(std::move(write)), options_(options), origin_(origin), changed_(scheduler) {
  QueuedWrite* latest_of_origin = nullptr;
  for (QueuedWrite& other : queue) {
    if (!overlaps(other)) continue;
    ++predecessor_count_;
    if (&other.origin_ == &origin) latest_of_origin = &other;
  }
  if (latest_of_origin != nullptr && latest_of_origin->can_merge(*this)) {
    latest_of_origin->merge_write(*this);
  } else {
    queue.push_back(*this);
  }
}

QueuedWrite::~QueuedWrite() {
  if (is_merged_) return;
  if (!merged_writes_.empty()) complete_merged_writes(absl::AbortedError("a merged write was cancelled"));
  for (auto later = std::next(queue_.iterator_to(*this)); later != queue_.end(); ++later) {
    if (overlaps(*later) && --later->predecessor_count_ == 0) later->changed_.notify_all();
  }
}

void QueuedWrite::complete_merged_writes(const Status& result) {
  for (QueuedWrite& merged : merged_writes_) {
    merged.merged_result_ = result;
    merged.changed_.notify_all();
  }
  merged_writes_.clear();
}

bool QueuedWrite::can_merge(const QueuedWrite& later) const {
  if (has_lock() || write_.data.empty() || later.write_.data.empty()) return false;
  const uint64_t byte_count = count_spanned_bytes(write_, later.write_);
  const bool has_gap = byte_count > write_.data.size() + later.write_.data.size();
  // A write that does not wait for this one may have the lock on the blocks that the merge adds.
  const auto is_independent = [&](const QueuedWrite& other) { return other.overlaps(later) && !overlaps(other); };
  return !has_gap && byte_count <= std::max(kMaxCopiedBytes, later.write_.data.size()) &&
         later.options_.deadline - options_.deadline <= kMaxDeadlineDifference &&
         std::none_of(queue_.iterator_to(*this), queue_.cend(), is_independent);
}

void QueuedWrite::merge_write(QueuedWrite& later) {
  FEDPOOL_COVER("client.writes_merged");
  write_ = combine_writes(write_, later.write_);
  options_.is_above_budget &= later.options_.is_above_budget;
  predecessor_count_ = std::count_if(queue_.begin(), queue_.iterator_to(*this),
                                     [this](const QueuedWrite& other) { return overlaps(other); });
  later.is_merged_ = true;
  merged_writes_.push_back(later);
}

}  // namespace fedpool::client

#include "client/volume/range_lock.h"

#include <algorithm>

#include "base/test_hooks.h"
#include "client/ownership/ownership.h"

namespace fedpool::client {

RangeLock::MergedWrites::~MergedWrites() {
  if (!is_empty()) set_result(absl::AbortedError("a write of the same block was cancelled"));
}

void RangeLock::MergedWrites::take_successors(RangeLock& lock) {
  uint64_t end_byte = lock.end_byte_;
  for (auto next = std::next(lock.queue_.iterator_to(lock)); lock.has_successor_ && next != lock.queue_.end();) {
    RangeLock& other = *next++;
    if (!other.blocks_.overlaps(lock.blocks_)) continue;
    if (&other.origin_ != &lock.origin_ || other.data_.empty() || !other.deferred_writes_.empty() ||
        other.begin_byte_ < end_byte || other.blocks_.end > lock.blocks_.end) {
      return;
    }
    FEDPOOL_COVER("client.write_merged");
    end_byte = other.end_byte_;
    other.leave_queue();
    other.state_ = State::kMerged;
    other.merged_writes_ = this;
    locks_.push_back(other);
  }
}

void RangeLock::MergedWrites::add_to_attempt(Buffer& data, uint64_t first_block, OwnershipPtr ownership) {
  ownership_ = std::move(ownership);
  for (const RangeLock& lock : locks_) {
    std::ranges::copy(lock.data_,
                      data.get_slice(lock.begin_byte_ - first_block * kBlockBytes, lock.data_.size()).data());
  }
}

void RangeLock::MergedWrites::set_result(const Status& status) {
  for (RangeLock& lock : locks_) {
    lock.state_ = State::kCompleted;
    lock.result_ = status;
    lock.changed_.notify_all();
  }
  locks_.clear();
}

RangeLock::~RangeLock() {
  if (state_ == State::kQueued) leave_queue();
  if (state_ == State::kMerged && !FEDPOOL_PLANTED_BUG("merged_write_outlives_cancellation"))
    merged_writes_->ownership_->end_epoch();
  resume_deferred_writes(FEDPOOL_PLANTED_BUG("overwrite_by_failed_write") ? State::kCompleted : State::kUnlinked);
}

Task<> RangeLock::wait_until(TimePoint deadline) {
  while (state_ != State::kCompleted) {
    if (state_ == State::kUnlinked) {
      FEDPOOL_COVER("client.deferred_write_requeued");
      enter_queue();
    }
    if (is_granted()) {
      // A write that others wait for is not deferred, so none starves.
      RangeLock* covering = deferred_writes_.empty() ? find_last_covering_write() : nullptr;
      if (covering == nullptr) co_return;
      leave_queue();
      state_ = State::kDeferred;
      covering->deferred_writes_.push_back(*this);
    }
    if (!co_await changed_.wait_until(deadline)) break;
  }
  while (state_ == State::kMerged) co_await changed_.wait();
}

bool RangeLock::blocks_other_origin() const {
  return std::ranges::any_of(
      queue_, [&](const RangeLock& lock) { return &lock.origin_ != &origin_ && lock.blocks_.overlaps(blocks_); });
}

void RangeLock::enter_queue() {
  predecessor_count_ = 0;
  for (RangeLock& lock : queue_) {
    if (!lock.blocks_.overlaps(blocks_)) continue;
    lock.has_successor_ = true;
    ++predecessor_count_;
  }
  queue_.push_back(*this);
  state_ = State::kQueued;
}

void RangeLock::leave_queue() {
  BlockRange delayed_blocks = blocks_;  // A write may wait for this one through a chain of others.
  for (auto lock = std::next(queue_.iterator_to(*this)); has_successor_ && lock != queue_.end(); ++lock) {
    if (!lock->blocks_.overlaps(delayed_blocks)) continue;
    delayed_blocks = {std::min(delayed_blocks.begin, lock->blocks_.begin),
                      std::max(delayed_blocks.end, lock->blocks_.end)};
    lock->progress_time_ = std::max(lock->progress_time_, progress_time_);
    for (RangeLock& deferred : lock->deferred_writes_) deferred.progress_time_ = lock->progress_time_;
    if (lock->blocks_.overlaps(blocks_) && --lock->predecessor_count_ == 0) lock->changed_.notify_all();
  }
  unlink();
}

// A write of an abandoned connection must not move behind the writes that its client has sent elsewhere.
RangeLock* RangeLock::find_last_covering_write() {
  for (auto lock = queue_.rbegin(); &*lock != this; ++lock) {
    if (&lock->origin_ == &origin_ && lock->begin_byte_ <= begin_byte_ && lock->end_byte_ >= end_byte_) return &*lock;
  }
  return nullptr;
}

void RangeLock::resume_deferred_writes(State state) {
  for (RangeLock& deferred : deferred_writes_) {
    if (state == State::kCompleted) FEDPOOL_COVER("client.write_overwritten");
    deferred.state_ = state;
    deferred.changed_.notify_all();
  }
  deferred_writes_.clear();
}

}  // namespace fedpool::client

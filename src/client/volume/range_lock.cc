#include "client/volume/range_lock.h"

#include <algorithm>

#include "base/test_hooks.h"
#include "client/volume/mergeable_write.h"

namespace fedpool::client {

RangeLock::~RangeLock() {
  if (state_ == State::kQueued) leave_queue();
  resume_deferred_writes(FEDPOOL_PLANTED_BUG("overwrite_by_failed_write") ? State::kOverwritten : State::kUnlinked);
}

Task<> RangeLock::wait_until(TimePoint deadline) {
  while (state_ != State::kOverwritten) {
    if (state_ == State::kUnlinked) {
      FEDPOOL_COVER("client.deferred_write_requeued");
      enter_queue();
    }
    if (is_granted()) {
      // A write that others wait for is not deferred, so none starves. One that may be stored could take effect twice.
      const bool can_defer = deferred_writes_.empty() && (mergeable_ == nullptr || !mergeable_->may_be_stored());
      RangeLock* covering = can_defer ? find_last_covering_write() : nullptr;
      if (covering == nullptr) co_return;
      leave_queue();
      state_ = State::kDeferred;
      covering->deferred_writes_.push_back(*this);
    }
    if (!co_await changed_.wait_until(deadline)) co_return;
  }
  FEDPOOL_COVER("client.write_overwritten");
}

RangeLock::MergeableWrites RangeLock::list_mergeable_writes() const {
  MergeableWrites writes;
  if (mergeable_ == nullptr || !has_successor_) return writes;
  uint64_t end_byte = end_byte_;
  for (auto lock = std::next(queue_.iterator_to(*this)); lock != queue_.end(); ++lock) {
    if (!lock->blocks_.overlaps(blocks_)) continue;
    if (&lock->origin_ != &origin_ || lock->mergeable_ == nullptr || !lock->mergeable_->can_merge() ||
        lock->begin_byte_ < end_byte || !lock->deferred_writes_.empty()) {
      break;
    }
    end_byte = lock->end_byte_;
    writes.push_back(lock->mergeable_);
  }
  return writes;
}

void RangeLock::mark_durable(TimePoint time, Version version) {
  progress_time_ = time;
  resume_deferred_writes(State::kOverwritten);
  if (mergeable_ == nullptr || !has_successor_) return;
  for (auto next = std::next(queue_.iterator_to(*this)); next != queue_.end();) {
    RangeLock& lock = *next++;
    if (lock.mergeable_ == nullptr || !lock.mergeable_->try_complete(version)) continue;
    FEDPOOL_COVER("client.write_merged");
    lock.leave_queue();
    lock.state_ = State::kOverwritten;
    lock.changed_.notify_all();
  }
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
    deferred.state_ = state;
    deferred.changed_.notify_all();
  }
  deferred_writes_.clear();
}

}  // namespace fedpool::client

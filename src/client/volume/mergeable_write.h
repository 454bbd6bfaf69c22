#pragma once

#include "base/test_hooks.h"
#include "client/ownership/settlement.h"
#include "client/writer/persistent_writer.h"

namespace fedpool::client {

// A write of a part of one block. While it waits for its lock, the holder of that lock can add its bytes to an attempt.
// That attempt then counts as its own: if it fails, the write is repeated under the rules for one that may be stored.
class MergeableWrite {
 public:
  // The references must outlive this object. `first_byte` is the offset of `data` in the block. `request` may be null.
  MergeableWrite(const Buffer& data, uint64_t first_byte, SentWrite& sent, WriteRequest* request = nullptr)
      : data_(data), first_byte_(first_byte), sent_(sent), request_(request) {}
  MergeableWrite(const MergeableWrite&) = delete;
  MergeableWrite& operator=(const MergeableWrite&) = delete;
  // As for a QuorumWrite, the end of the epoch keeps an abandoned write from taking effect after a later read.
  ~MergeableWrite() {
    if (ownership_ && !FEDPOOL_PLANTED_BUG("merged_write_outlives_cancellation")) ownership_->end_epoch();
  }

  [[nodiscard]] bool can_merge() const {
    return !sent_.has_conflict && (request_ == nullptr || !request_->is_repeated());
  }
  [[nodiscard]] WriteRequest* get_request() const { return request_; }
  [[nodiscard]] bool may_be_stored() const { return ownership_ != nullptr; }

  void copy_bytes(Buffer& block) const { std::ranges::copy(data_, block.get_slice(first_byte_, data_.size()).data()); }
  // `attempt` includes the result of copy_bytes().
  void join_attempt(const SentWrite& attempt, OwnershipPtr ownership, Settlement& settlement) {
    sent_.data = attempt.data;
    sent_.version = attempt.version;
    sent_.writer_id = attempt.writer_id;
    if (!sent_.is_linked()) settlement.track_write(sent_);
    ownership_ = std::move(ownership);
  }
  // Returns whether the write has joined the attempt of `durable_version`, which completes it.
  bool try_complete(Version durable_version) {
    if (sent_.version != durable_version) return false;
    ownership_.reset();
    return true;
  }

 private:
  const Buffer& data_;
  uint64_t first_byte_;
  SentWrite& sent_;
  WriteRequest* request_;
  OwnershipPtr ownership_;  // Of the last attempt that it has joined.
};

}  // namespace fedpool::client

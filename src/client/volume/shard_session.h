#pragma once

#include <functional>

#include "client/ownership/epoch_controller.h"
#include "client/volume.h"
#include "client/volume/range_lock.h"
#include "client/volume/recent_writers.h"
#include "client/volume/write_throttle.h"
#include "client/writer/writer_registry.h"
#include "encryption/block_cipher.h"
#include "runtime/mutex.h"

namespace fedpool::client {

// A write to one shard.
struct ShardWrite {
  BlockRange blocks;
  // The new bytes, from `first_byte` within the first block to any byte of the last. Empty: zeros for all of `blocks`.
  Buffer data;
  uint64_t first_byte = 0;
  // For a partial write to a clone. Covers `blocks`, and has the source's contents of list_edges(). If it is empty and
  // an edge is inherited, the write fails with make_inheritance_error(), and no attempt of it has taken effect there.
  Buffer source_data;
  std::vector<BlockRange> unread_source_blocks;  // Those for which source_data is invalid.
  // The write stores what the blocks inherit, and fails with make_inheritance_error() unless all are inherited. It
  // changes no contents, and so needs no claim.
  bool is_flattening = false;
  const encryption::BlockCipher* cipher = nullptr;  // If set, `data` is plaintext, and the stored blocks are not.
  WriteRequest* request = nullptr;                  // Set for a write of a PersistentWriter.

  [[nodiscard]] bool is_partial() const { return !data.empty() && data.size() != blocks.size() * kBlockBytes; }
  // Returns the blocks that a partial write must read.
  [[nodiscard]] absl::InlinedVector<BlockRange, 2> list_edges() const;
};

inline Status make_inheritance_error() {
  return absl::FailedPreconditionError("the write assumes other inherited blocks than the clone has");
}

// Linearizable access to the blocks of one volume within one shard, across epochs. Errors are those of Volume.
class ShardSession {
 public:
  ShardSession(ShardLocator& locator, VolumeId volume_id, WriterClaim* claim = nullptr, bool is_clone = false)
      : locator_(locator),
        epochs_(locator, volume_id, claim, is_clone, std::bind_front(&ShardSession::read_in_epoch, this)) {}

  Task<Result<BlockContents>> read_blocks(BlockRange blocks, QuorumRead::Mode mode, RequestOptions options);
  Task<Status> write_blocks(ShardWrite write, RequestOptions options, const RequestOrigin& origin);
  // As write_blocks() without data. Divides a range whose former contents a snapshot needs.
  Task<Status> write_zeroes(BlockRange blocks, RequestOptions options, const RequestOrigin& origin,
                            WriteRequest* request = nullptr);
  // See Volume::observe_writers().
  Task<> observe_writers(TimePoint deadline);
  // Registers a writer ahead of its writes.
  Task<Status> register_writer(PersistentWriter& writer, TimePoint deadline);
  // If true, `blocks` had never been written at an instant during the call. False may also mean that this is unknown.
  // A result of true counts as a zeroing by `writer`, which is null for the gateway's other writers.
  Task<Result<bool>> is_unwritten(BlockRange blocks, RequestOptions options, PersistentWriter* writer = nullptr);
  // Fences the shard unless an epoch is open.
  Task<Status> open_epoch(TimePoint deadline);
  // Requires that other origins are confirmed anew before they write `blocks`. write_blocks() calls it.
  void record_writer(const RequestOrigin& origin, BlockRange blocks);
  // Requires that every origin is confirmed anew before it writes. The client may have closed an earlier connection
  // unnoticed, so no write that is pending by now takes effect after a later read, unless its origin is confirmed anew.
  void record_new_connection();

  // Returns an admission once a write quorum is reachable.
  Task<Result<EpochController::Admission>> admit_history_change(TimePoint deadline);
  // The same, for an epoch in which no deferred block is undecided.
  Task<Result<EpochController::Admission>> prepare_cut(TimePoint deadline);
  // Requires an admission.
  History& open_history() { return epochs_.open_history(); }

  [[nodiscard]] ShardLocator& get_locator() const { return locator_; }
  [[nodiscard]] VolumeId get_volume_id() const { return epochs_.get_volume_id(); }
  [[nodiscard]] bool has_open_epoch() const { return epochs_.can_start_request(); }
  [[nodiscard]] bool is_read_quorum_reachable() const;
  [[nodiscard]] bool is_write_quorum_reachable() const { return locator_.get_route()->is_write_quorum_reachable(); }
  // Returns once a write quorum is reachable and all earlier calls have returned.
  Task<Status> queue_for_write_quorum(TimePoint deadline);
  [[nodiscard]] bool has_write_timed_out(TimePoint deadline) const {
    return locator_.get_route()->has_timed_out(throttle_.extend_deadline(deadline), /*needs_write_quorum=*/true);
  }
  [[nodiscard]] bool has_queued_writes() const { return queued_write_count_ > 0; }
  // Returns from when, at the earliest `time`, no write has succeeded, provided that one is stalled or has timed out.
  [[nodiscard]] std::optional<TimePoint> find_write_outage(TimePoint time) const;

 private:
  // A write that has started the check of its origin, and is not acknowledged.
  struct PendingWrite : ListHook {
    const RequestOrigin& origin;
    const Version& version;  // Of its latest attempt; zero before the first.
    BlockRange blocks;
    bool may_be_read = false;
    bool precedes_connection = false;  // Set for a prefix of pending_writes_.
    bool is_overtaken = false;         // A read has started since the latest check of `origin` began.
  };

  // These three fail as QuorumRead::read_contents().
  Task<Result<BlockContents>> read_in_epoch(Ownership& ownership, BlockRange blocks, QuorumRead::Mode mode,
                                            const RequestOptions& options);
  Task<Result<Buffer>> fill_partial_blocks(Ownership& ownership, const ShardWrite& write,
                                           const RequestOptions& options);
  // Returns the data of a write with is_flattening.
  Task<Result<Buffer>> verify_inherited_blocks(Ownership& ownership, const ShardWrite& write,
                                               const RequestOptions& options);
  // Returns whether the bytes of `write` differ from a block that has one of the versions `suspects`, or that is lost.
  Task<Result<bool>> has_later_contents(Ownership& ownership, const ShardWrite& write, SuspectVersions suspects,
                                        const RequestOptions& options);
  // Returns what another client may have written since an earlier attempt of `write`, or since the end of `origin`.
  std::optional<SuspectVersions> find_suspects(const Ownership& ownership, const ShardWrite& write,
                                               const RequestOrigin& origin);
  // In these three, `writer` is as for is_unwritten().
  [[nodiscard]] uint64_t get_writer_id(const PersistentWriter* writer) const;
  [[nodiscard]] bool needs_registration(const Ownership& ownership, const PersistentWriter* writer);
  // Fails with kCancelled if a new epoch is needed, or as a write.
  Task<Status> store_registration(Ownership& ownership, PersistentWriter* writer, TimePoint deadline);
  Task<Status> decide_deferred_blocks(Ownership& ownership, TimePoint deadline);
  Task<Result<BlockRange>> find_trim_prefix(BlockRange blocks, TimePoint deadline);
  // For the writes of `blocks` that precede a connection: invalidates the running checks of their origins, and returns
  // whether one of them has been sent and is not readable yet.
  bool overtake_preceding_writes(const Ownership& ownership, BlockRange blocks);
  PendingWrite* find_pending_write(const Ownership& ownership, Version version);
  // Replaces the writes without a write quorum by what they have overwritten, where the members can show that. Those
  // would not survive the loss of fewer racks than copies.
  Task<> skip_pending_writes(Ownership& ownership, BlockContents& contents, QuorumRead::Mode mode,
                             RequestOptions options);
  // Waits as RangeLock::wait_until(), and extends the deadline of `options` while earlier writes become durable.
  Task<> wait_for_lock(RangeLock& lock, RequestOptions& options);
  // Waits for the confirmation of `origin`, and extends the deadline of `options` by that time.
  Task<Status> wait_for_silent_origin(const RequestOrigin& origin, uint64_t fence_number,
                                      const std::optional<RangeLock>& lock, RequestOptions& options);
  // Returns a value of the gateway's fence_count that includes the fence of `ownership`.
  uint64_t get_fence_number(const Ownership& ownership);
  Task<Status> wait_for_write_quorum(TimePoint deadline);
  [[nodiscard]] ScopedIncrement count_sent_write();
  Task<Status> wait_for_throttle(TimePoint deadline);
  [[nodiscard]] uint32_t get_shard_index() const { return locator_.get_route()->get_config().shard_index(); }
  [[nodiscard]] bool lacks_claim(const RequestOrigin& origin) const;
  // As RollbackGate::check_request(), but fails with kCancelled the first time that the record may be outdated.
  Status check_rollback(Ownership& ownership, const RequestOptions& options, bool& has_fenced_again);
  void record_success(const RequestOptions& options);
  [[nodiscard]] bool lacks_snapshot_space() const;
  // Returns, in FIFO order, once the allowances have grown or a snapshot is gone. Fails with kResourceExhausted.
  Task<Status> wait_for_snapshot_space(TimePoint deadline);
  // For a write that has timed out behind an earlier one of the same block.
  [[nodiscard]] Status make_lock_error() const;
  // Returns, in FIFO order, once the epoch has tail capacity or has ended.
  Task<Status> wait_for_tail_capacity(Ownership& ownership, RequestOptions& options);

  ShardLocator& locator_;
  RangeLock::Queue write_locks_;
  IntrusiveList<PendingWrite> pending_writes_;
  EpochController epochs_;
  WriterRegistry writers_{locator_.get_pool().gateway};
  uint64_t numbered_epoch_ = 0;
  uint64_t fence_number_ = 0;     // Of numbered_epoch_.
  uint64_t conflict_number_ = 0;  // The gateway's fence_count after the last conflict in recent_writers_.
  RecentWriters recent_writers_;
  TimePoint open_failure_time_ = TimePoint::min();
  WriteProgress& progress_ = locator_.get_write_progress();
  Mutex write_quorum_queue_{locator_.get_pool().gateway.runtime};
  size_t queued_write_count_ = 0;
  Mutex snapshot_space_queue_{locator_.get_pool().gateway.runtime};
  bool has_snapshot_shortage_ = false;  // As of the last check. It outlasts the epoch, as the shortage does.
  Mutex tail_queue_{locator_.get_pool().gateway.runtime};
  size_t tail_waiter_count_ = 0;
  WriteThrottle throttle_{locator_.get_pool().gateway.runtime};
};

}  // namespace fedpool::client

#pragma once

#include <set>

#include "client/ownership/fence.h"
#include "client/quorum/quorum_read.h"

namespace fedpool::client {

// A tenant write that has been sent under some version and is not yet acknowledged.
struct SentWrite : ListHook {
  BlockRange blocks;
  Buffer data;  // Empty for zeros.
  Version version;
  uint64_t writer_id = replication::LastWriter::kShared;  // Unless the writer was registered for `version`.
  // Another writer may have stored different contents above `version`. Its owner may have returned this write from a
  // read before, so sending it again under a new version could make it take effect twice.
  bool has_conflict = false;
};

// Resolves the writes of earlier epochs, this gateway's and others', before a new epoch serves requests.
class Settlement {
 public:
  // Checks `write` for conflicts in each later epoch, until it is unlinked or destroyed.
  void track_write(SentWrite& write) { sent_writes_.push_back(write); }

  // Carries out plan_settlement() and plan_seals(). A block that is unreadable or does not fit is deferred. On success,
  // every version of an earlier epoch is settled or void. No other request may run meanwhile.
  Task<Status> settle_epochs(OwnershipPtr ownership, const FenceResult& fence);

  // Returns what the last settlement has found or stored above the watermark, if the volume has a control block. Unless
  // that is empty, the watermark waits for Ownership::release_tail(). The extents may overlap.
  ExtentList take_held_tail() { return std::exchange(held_tail_, {}); }

  // For a read that needs another settlement, which stores `blocks` again. Ends the epoch, or waits
  // briefly if a settlement has just failed at that. The caller then repeats its request, unless `deadline` has passed.
  Task<Status> request_settlement(Ownership& ownership, BlockRange blocks, TimePoint deadline);

  // Whether the last settlement has run out of time for overwriting void versions.
  [[nodiscard]] bool is_cleanup_unfinished() const { return is_cleanup_unfinished_; }

 private:
  // A settlement whose members lacked the space for a rewrite.
  struct SpaceShortage {
    uint64_t config_number = 0;
    MemberSet granted;
    TimePoint expiry_time = TimePoint::min();
  };

  Task<Status> replace_void_versions(const OwnershipPtr& ownership, std::vector<BlockRange> ranges);
  // All three append the blocks that they leave out to deferred_ranges_. They start no step after `stop_time`.
  Task<Status> settle_ranges(const OwnershipPtr& ownership, std::vector<BlockRange> ranges, size_t rewrite_count,
                             TimePoint stop_time = TimePoint::max());
  Task<Status> settle_range(const OwnershipPtr& ownership, BlockRange blocks, bool should_rewrite, TimePoint stop_time);
  Task<Status> settle_unreadable_range(const OwnershipPtr& ownership, BlockRange blocks, bool should_rewrite,
                                       TimePoint stop_time);
  [[nodiscard]] bool may_have_other_writer(const SentWrite& write) const {
    return !last_writer_.is_sole_writer(write.writer_id, write.version);
  }
  [[nodiscard]] bool is_overwritten_by_other_owner(const SentWrite& write, const Extent& extent) const;
  [[nodiscard]] bool may_conflict(const Extent& extent) const;
  void mark_conflicts(const BlockContents& contents, const replication::CommitState& commit_state);

  IntrusiveList<SentWrite> sent_writes_;
  std::vector<BlockRange> requested_ranges_;
  std::vector<BlockRange> deferred_ranges_;
  std::vector<BlockRange> stored_ranges_;
  SettlementPlan plan_;
  replication::LastWriter last_writer_;  // As of the fence.
  bool has_control_block_ = false;
  ExtentList held_tail_;
  std::set<uint64_t> own_epochs_;  // Since the oldest tracked write.
  SpaceShortage shortage_;
  bool has_failed_for_space_ = false;
  TimePoint retry_time_ = TimePoint::min();
  TimePoint cleanup_time_ = TimePoint::min();
  bool is_cleanup_unfinished_ = false;
};

}  // namespace fedpool::client

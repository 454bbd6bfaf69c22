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
  // Another owner has stored different contents above `version`. That owner may have returned this write from a read
  // before, so sending it again under a new version could make it take effect twice.
  bool has_conflict = false;
};

// Resolves the writes of earlier epochs, this gateway's and others', before a new epoch serves requests.
class Settlement {
 public:
  // Checks `write` for conflicts in each later epoch, until it is unlinked or destroyed.
  void track_write(SentWrite& write) { sent_writes_.push_back(write); }
  // Makes the next epoch try to store `blocks` again.
  void add_void_range(BlockRange blocks) { void_ranges_.push_back(blocks); }

  // Stores each block with an unsettled version again under the new epoch, and seals the earlier epochs unless every
  // member has reported its tail. Afterwards every version of an earlier epoch is settled or void.
  // No other request may run meanwhile.
  Task<Status> settle_epochs(OwnershipPtr ownership, const FenceResult& fence);

 private:
  // Stores the first `rewrite_count` ranges again, and checks all for conflicts.
  Task<Status> settle_ranges(const OwnershipPtr& ownership, std::vector<BlockRange> ranges, size_t rewrite_count);
  Task<Status> settle_range(const OwnershipPtr& ownership, BlockRange blocks, bool should_rewrite);
  [[nodiscard]] bool is_overwritten_by_other_owner(const SentWrite& write, const Extent& extent) const;
  [[nodiscard]] bool may_conflict(const Extent& extent) const;
  void mark_conflicts(const BlockContents& contents);

  IntrusiveList<SentWrite> sent_writes_;
  std::vector<BlockRange> void_ranges_;
  std::set<uint64_t> own_epochs_;  // Since the oldest tracked write.
};

}  // namespace fedpool::client

#pragma once

#include <array>
#include <memory>

#include "replication/quorum.h"

namespace fedpool::replication {

// A replica has this many fetches of the maximum size pending.
inline constexpr uint64_t kConcurrentFetchCount = 8;

// The next fetch goes to the source with the lowest cost. One that answers sooner than its weight suggests has fewer
// pending fetches.
constexpr double compute_fetch_cost(size_t pending_count, double fetch_weight) {
  return (static_cast<double>(pending_count) + 1) / fetch_weight;
}

// The members that a replica merges in one pass, under one config.
struct SyncSources {
  std::shared_ptr<const ShardQuorum> quorum;
  size_t own_index = 0;
  MemberSet members;                                  // Excludes own_index.
  MemberSet current;                                  // Includes own_index if the replica is current.
  std::array<uint32_t, kMaxMembers> fetch_weights{};  // See proto::StartSyncRequest.
  MemberSet unverified;                               // See Member::is_unverified().

  // Replaces `quorum` with one that records a reboot of that member. Its config must not be sent to any peer.
  void mark_unverified(size_t member_index);

  // Whether merging `members` makes the replica current.
  [[nodiscard]] bool can_recover() const;
  // Whether merging `members` completes the replica's synchronization.
  [[nodiscard]] bool can_sync() const;
  // Returns the members other than the sources and the replica.
  [[nodiscard]] MemberSet get_omitted_members() const { return (quorum->get_all() & ~members).reset(own_index); }
  // Whether those could be a majority that holds a version.
  [[nodiscard]] bool may_omit_majority() const;
  // The remaining replicas may then all have a void version of a block.
  [[nodiscard]] bool is_replica_leaving() const {
    return (quorum->get_replicas() & ~quorum->get_next_replicas()).any();
  }
  // Returns these sources as if only `selected` had answered.
  [[nodiscard]] SyncSources select_members(MemberSet selected) const;
};

}  // namespace fedpool::replication

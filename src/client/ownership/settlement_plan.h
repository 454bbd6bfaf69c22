#pragma once

// The decisions of a settlement, as functions without I/O, clock or state. docs/internals/replication.md has the
// rules.

#include <array>
#include <optional>
#include <vector>

#include "replication/commit_state.h"
#include "replication/quorum.h"

namespace fedpool::client {

// What the members have answered to one fence.
struct FenceReports {
  replication::MemberSet granted;
  replication::MemberSet current;
  std::vector<ExtentList> tails;  // By member index.
  // Whether the tails list every void version, because each member knew every seal.
  bool has_all_void_versions = false;
  std::array<uint64_t, replication::kMaxMembers> owner_start_epochs{};  // See proto::FenceRequest.
};

// Requires that fence.granted is a read quorum, and that `commit_state` includes the states of those members.
struct SettlementInput {
  const replication::ShardQuorum& quorum;
  uint64_t epoch = 0;
  const FenceReports& fence;
  const replication::CommitState& commit_state;
  const std::vector<VersionRange>& committed_versions;  // See OwnerState.
  const Version& last_write_version = kMaxVersion;      // See OwnerState.
};

// Each list is sorted and disjoint.
struct SettlementPlan {
  // The blocks with an unsettled version. Each must be read from a read quorum and stored again, or else deferred.
  std::vector<BlockRange> rewrite_ranges;
  // The trims above store::kMaxTransferBlocks among those. They take effect: a read quorum without their holders would
  // have all their blocks stored again.
  ExtentList long_trims;
  // The long trims that a read-only replica lacks. They must be deferred, because a read would find them undecided.
  std::vector<BlockRange> undecided_ranges;
  // The blocks with a void version, which are stored again only so that the seals can be dropped.
  std::vector<BlockRange> void_ranges;
  // The reads should include these members, whose versions a read quorum could miss and no seal will abort. If the
  // previous contents replaced such a version, its gateway would take those for a competing write.
  replication::MemberSet minority_holders;
  // Versions of earlier epochs among which every settled one has a write quorum.
  VersionRange complete_versions;
};

// How far the owner has carried out a SettlementPlan.
struct RewriteResult {
  uint64_t write_count = 0;
  // The rewrite_ranges and undecided_ranges that are not stored again. Sorted and disjoint.
  std::vector<BlockRange> deferred_ranges;
  bool are_void_versions_replaced = false;
  std::vector<BlockRange> stored_ranges;  // What the write_count writes cover, in any order.
};

SettlementPlan plan_settlement(const SettlementInput& input);

// Returns the commit state that a majority must store before the watermark may pass the earlier epochs, if any.
// input.commit_state must have marked the rewrites without a write quorum as incomplete.
std::optional<replication::CommitState> plan_seals(const SettlementInput& input, const SettlementPlan& plan,
                                                   const RewriteResult& rewrites);

// Returns the writes above the watermark, each rewrite as if it had the first version of the epoch. They may overlap.
ExtentList list_unreleased_extents(const SettlementInput& input, const RewriteResult& rewrites);

// Returns the commit state that a majority must store before a read returns `extents`, if any. It aborts the higher
// deferred versions of their blocks.
std::optional<replication::CommitState> plan_deferred_aborts(const replication::CommitState& commit_state,
                                                             const ExtentList& extents);

// Sorts `ranges`, and joins those that share a block.
std::vector<BlockRange> merge_overlapping_ranges(std::vector<BlockRange> ranges);

}  // namespace fedpool::client

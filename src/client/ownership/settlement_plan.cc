#include "client/ownership/settlement_plan.h"

#include <algorithm>
#include <set>

#include "base/check.h"
#include "base/test_hooks.h"
#include "replication/epoch.h"
#include "replication/version_merge.h"
#include "replication/version_ranges.h"
#include "replication/write_history.h"

namespace fedpool::client {
namespace {

using replication::CommitState;
using replication::MemberIndices;
using replication::MemberSet;

// Far fewer than the rebuild of a pool skips.
constexpr uint64_t kMaxUninterruptedConfigCount = 16;

bool is_fence_complete(const SettlementInput& input) { return input.fence.granted == input.quorum.get_all(); }

// Whether no member has a version between the watermark and the epoch, whoever is absent. That is so if this owner has
// sent none, and every quorum since the watermark includes a member that has had no other owner.
bool is_ownership_uninterrupted(const SettlementInput& input) {
  const Version watermark = input.commit_state.get_watermark();
  const proto::ShardConfig& config = input.quorum.get_config();
  const uint64_t first_number = replication::get_config_number(watermark.epoch);
  // Each quorum has a majority of the present replicas, from the config that converged on. A rebuild may hide configs.
  if (first_number < config.converged_number() || config.number() > first_number + kMaxUninterruptedConfigCount ||
      config.has_lost_majority() || input.quorum.is_read_only()) {
    return false;
  }
  if (input.last_write_version > watermark && !FEDPOOL_PLANTED_BUG("no_seal_after_own_write")) return false;
  MemberSet uninterrupted;
  for (const size_t index : MemberIndices(input.fence.granted & input.fence.current & input.quorum.get_replicas())) {
    const uint64_t start_epoch = input.fence.owner_start_epochs[index];
    uninterrupted[index] =
        start_epoch != 0 && (start_epoch <= watermark.epoch || FEDPOOL_PLANTED_BUG("no_seal_after_other_owner"));
  }
  return 2 * uninterrupted.count() > input.quorum.get_replicas().count();
}

// Whether `version` needs neither a rewrite nor a seal, whoever holds it.
bool is_known_to_be_valid(const SettlementInput& input, Version version) {
  return input.commit_state.is_settled(version) ||
         replication::find_range(input.committed_versions, version) != nullptr;
}

// Returns the members that will keep `version` if they have it. The next convergence discards a standby's versions of
// earlier configs. It covers only those that had a majority before its config, not those that gained one in its
// synchronization.
MemberSet select_lasting_holders(const replication::ShardQuorum& quorum, Version version) {
  const bool is_from_earlier_config = replication::get_config_number(version.epoch) < quorum.get_config().number();
  if (!is_from_earlier_config || FEDPOOL_PLANTED_BUG("count_standby_of_earlier_config")) return quorum.get_all();
  return quorum.get_all() & ~quorum.get_standbys();
}

// Whether a majority will keep at least the version of `extent` in each of its blocks.
bool has_majority(const SettlementInput& input, const CommitState& sealed, const Extent& extent) {
  MemberSet holders = input.fence.granted;
  for (const size_t index : MemberIndices(input.fence.granted)) {
    for (uint64_t block = extent.blocks.begin; block < extent.blocks.end && holders[index];) {
      const Extent stored = replication::find_extent(input.fence.tails[index], block);
      // A member skips an aborted write, and may lack the version below it.
      const bool is_covered = stored.version == extent.version ||
                              (stored.version > extent.version &&
                               !sealed.aborts_any_block({stored.version, stored.blocks.intersect(extent.blocks)}));
      holders[index] = is_covered && select_lasting_holders(input.quorum, stored.version)[index];
      block = stored.blocks.end;
    }
  }
  return input.quorum.is_majority(holders);
}

// Returns the highest version that may have been acknowledged or read, for a range that starts at `block`. Every
// standby counts here, because it may have completed the quorum of a write under an earlier config.
Extent find_majority_extent(const SettlementInput& input, const replication::WriteHistory& history, uint64_t block) {
  const FenceReports& fence = input.fence;
  Extent extent{{block, kAllBlocks.end}};
  absl::InlinedVector<std::pair<Version, size_t>, 4> reports;
  for (const size_t index : MemberIndices(fence.granted)) {
    const Extent stored = replication::find_extent(fence.tails[index], block);
    extent.blocks.end = std::min(extent.blocks.end, stored.blocks.end);
    const bool is_ignored =
        FEDPOOL_PLANTED_BUG("abort_write_of_standby") && !select_lasting_holders(input.quorum, stored.version)[index];
    reports.emplace_back(is_ignored ? Version{} : stored.version, index);
  }
  std::ranges::sort(reports);
  for (MemberSet members; const auto& [version, index] : reports) {
    extent.version = version;
    members.set(index);
    if (input.quorum.is_sync_quorum(members & fence.current) ||
        history.intersects_every_majority(members, fence.current)) {
      break;
    }
  }
  return extent;
}

Version get_last_sealed(const CommitState& state) {
  return state.get_seals().empty() ? Version{} : state.get_seals().back().through;
}

// Returns the input's commit state, with the writes aborted that had no majority. The tails have every version above
// the settled ones. The versions of an earlier seal are left out: one that 0.4.0 has stored lists no aborted writes,
// and the versions below those would then pass as settled.
CommitState abort_minority_writes(const SettlementInput& input, const RewriteResult& rewrites) {
  CommitState sealed = input.commit_state;
  replication::AbortedWrites writes{
      {std::max(sealed.get_watermark(), get_last_sealed(sealed)), replication::get_epoch_start(input.epoch)}};
  writes.has_deferred_blocks = !rewrites.deferred_ranges.empty();
  if (rewrites.write_count > 0) writes.last_rewrite = {input.epoch, rewrites.write_count};
  const replication::WriteHistory history(input.quorum);
  for (uint64_t block = 0; block < kAllBlocks.end;) {
    const Extent extent = find_majority_extent(input, history, block);
    if (extent.version > writes.versions.after) writes.reported.push_back(extent);
    block = extent.blocks.end;
  }
  sealed.add_aborted_writes(std::move(writes));
  return sealed;
}

// Seals the versions in `ranges` that have no majority. Every member has reported its tail, so the others stay valid.
CommitState seal_minority_versions(const SettlementInput& input, const RewriteResult& rewrites,
                                   const std::vector<BlockRange>& ranges) {
  CommitState sealed = abort_minority_writes(input, rewrites);
  std::set<Version> versions;
  for (const ExtentList& tail : input.fence.tails) {
    for (const Extent& extent : tail) {
      const auto range = std::ranges::upper_bound(ranges, extent.blocks.begin, {}, &BlockRange::end);
      if (range != ranges.end() && range->overlaps(extent.blocks) && !is_known_to_be_valid(input, extent.version) &&
          !has_majority(input, sealed, extent)) {
        versions.insert(extent.version);
      }
    }
  }
  if (versions.empty()) return input.commit_state;
  for (const Version version : versions) sealed.add_seal({{version.epoch, version.sequence - 1}, version});
  return sealed;
}

// Seals every unsettled version of the earlier epochs, because an absent member may have any of them.
CommitState seal_unsettled_versions(const SettlementInput& input, const RewriteResult& rewrites) {
  CommitState sealed = abort_minority_writes(input, rewrites);
  Version after = sealed.get_settled_through();
  for (const VersionRange committed : input.committed_versions) {
    sealed.add_seal({after, committed.after});
    after = std::max(after, committed.through);
  }
  sealed.add_seal({after, replication::get_epoch_start(input.epoch)});
  return sealed;
}

VersionRange find_complete_versions(const SettlementInput& input) {
  const Version converged_through = replication::get_config_start(input.quorum.get_config().converged_number());
  VersionRange versions{Version{}, replication::get_epoch_start(input.epoch)};
  if (input.commit_state.may_have_incomplete(converged_through, versions)) {
    versions.after = input.commit_state.get_incomplete_through();
  }
  return versions;
}

replication::VersionReports make_tail_reports(const FenceReports& fence) {
  replication::VersionReports tails;
  for (const size_t index : MemberIndices(fence.granted)) tails.add_report(index, fence.tails[index]);
  return tails;
}

bool has_write_quorum(const SettlementInput& input, const Extent& incomplete) {
  return std::ranges::all_of(
      merge_highest_versions(incomplete.blocks, make_tail_reports(input.fence)),
      [&](const replication::MergedExtent& extent) {
        return extent.version >= incomplete.version && is_known_to_be_valid(input, extent.version) &&
               input.quorum.is_write_quorum(extent.holders & select_lasting_holders(input.quorum, extent.version));
      });
}

// `sealed` is the commit state with the seals of this settlement.
ExtentList list_incomplete_blocks(const SettlementInput& input, const RewriteResult& rewrites,
                                  const CommitState& sealed) {
  const Version epoch_start = replication::get_epoch_start(input.epoch);
  ExtentList remaining;
  std::ranges::remove_copy_if(input.commit_state.get_incomplete_blocks(), std::back_inserter(remaining),
                              [&](const Extent& extent) { return has_write_quorum(input, extent); });
  ExtentList rewritten;
  if (input.commit_state.get_incomplete_through() > epoch_start) {
    for (const BlockRange range : merge_overlapping_ranges(rewrites.stored_ranges))
      rewritten.push_back({range, replication::get_next_version(epoch_start)});
  }
  // After a complete fence, a deferred version with a majority stays valid.
  ExtentList deferred;
  for (const BlockRange range : rewrites.deferred_ranges) {
    for (const Extent& extent : merge_highest_versions(range, make_tail_reports(input.fence))) {
      if (!sealed.is_void(extent.version)) deferred.push_back({extent.blocks, extent.version});
    }
  }
  replication::VersionReports lists;
  lists.add_report(0, remaining);
  lists.add_report(1, rewritten);
  lists.add_report(2, deferred);
  ExtentList extents;
  for (const Extent& extent : merge_highest_versions(kAllBlocks, lists)) {
    if (extent.version != Version{}) extents.push_back(extent);
  }
  return extents;
}

}  // namespace

SettlementPlan plan_settlement(const SettlementInput& input) {
  const replication::ShardQuorum& quorum = input.quorum;
  FEDPOOL_CHECK(quorum.is_read_quorum(input.fence.granted, input.fence.current),
                "granted={:b} current={:b} is no read quorum", input.fence.granted.to_ulong(),
                input.fence.current.to_ulong());
  const bool is_complete = is_fence_complete(input);
  const replication::VersionReports tails = make_tail_reports(input.fence);
  SettlementPlan plan{.complete_versions = find_complete_versions(input)};
  for (const replication::MergedExtent& extent : merge_highest_versions(kAllBlocks, tails)) {
    if (input.commit_state.is_void(extent.version)) {
      if (is_complete) plan.void_ranges.push_back(extent.blocks);
      continue;
    }
    // A complete fence needs no seal, so a version that a write quorum keeps stays valid. A dropped member may return
    // with a seal of that version, which no other member has stored.
    if (is_known_to_be_valid(input, extent.version) ||
        (is_complete && !quorum.get_config().has_dropped_member() &&
         quorum.is_write_quorum(extent.holders & select_lasting_holders(quorum, extent.version)))) {
      continue;
    }
    const bool is_long_trim = extent.is_zero && extent.blocks.size() > store::kMaxTransferBlocks;
    if (is_long_trim && replication::is_missing_on_read_only_replica(extent, quorum)) {
      plan.undecided_ranges.push_back(extent.blocks);
      continue;
    }
    plan.rewrite_ranges.push_back(extent.blocks);
    if (is_complete && quorum.is_majority(~extent.holders)) plan.minority_holders |= extent.holders;
    if (is_long_trim && !input.commit_state.aborts_any_block({extent.version, extent.blocks})) {
      plan.long_trims.push_back(extent);
    }
  }
  return plan;
}

std::optional<CommitState> plan_seals(const SettlementInput& input, const SettlementPlan& plan,
                                      const RewriteResult& rewrites) {
  CommitState sealed = input.commit_state;
  const Version epoch_start = replication::get_epoch_start(input.epoch);
  const bool has_deferred_ranges = !rewrites.deferred_ranges.empty();
  const bool is_clean_handover = sealed.get_watermark() == replication::get_epoch_end(input.epoch - 1) ||
                                 (!has_deferred_ranges && is_ownership_uninterrupted(input));
  if (!is_fence_complete(input)) {
    if (!is_clean_handover && !FEDPOOL_PLANTED_BUG("no_seal")) {
      FEDPOOL_COVER("client.seal_added");
      sealed = seal_unsettled_versions(input, rewrites);
      if (!has_deferred_ranges) sealed.mark_complete(plan.complete_versions);
    }
  } else if (sealed.get_incomplete_through() > epoch_start) {
    // A rewrite has missed a member, whose version must not count as settled if an old disk loses that rewrite.
    std::vector<BlockRange> ranges;
    std::ranges::merge(plan.rewrite_ranges, plan.undecided_ranges, std::back_inserter(ranges));
    sealed = seal_minority_versions(input, rewrites, ranges);
  } else if (has_deferred_ranges) {
    sealed = seal_minority_versions(input, rewrites, rewrites.deferred_ranges);
  } else if (rewrites.are_void_versions_replaced && input.fence.has_all_void_versions && !sealed.get_seals().empty()) {
    FEDPOOL_COVER("client.seals_dropped");
    sealed.drop_seals(epoch_start);
  }
  // Only a majority that lacks a deferred version can then show that it was never acknowledged or read.
  if (has_deferred_ranges) {
    FEDPOOL_COVER("client.blocks_deferred");
    sealed.mark_incomplete(epoch_start);
  }
  if (ExtentList extents = list_incomplete_blocks(input, rewrites, sealed); extents != sealed.get_incomplete_blocks()) {
    sealed.set_incomplete_blocks(input.epoch, std::move(extents));
  }
  // A seal, and a rewrite without a write quorum, must be on record before the watermark passes them.
  if (sealed.has_same_exceptions(input.commit_state) &&
      std::max(get_last_sealed(sealed), sealed.get_incomplete_through()) <= sealed.get_watermark()) {
    return std::nullopt;
  }
  return sealed;
}

ExtentList list_unreleased_extents(const SettlementInput& input, const RewriteResult& rewrites) {
  ExtentList extents;
  for (const Extent& extent : merge_highest_versions(kAllBlocks, make_tail_reports(input.fence))) {
    if (extent.version > input.commit_state.get_watermark() &&
        !FEDPOOL_PLANTED_BUG("snapshot.preserve_only_rewrites")) {
      extents.push_back(extent);
    }
  }
  for (const BlockRange range : rewrites.stored_ranges) {
    if (!FEDPOOL_PLANTED_BUG("snapshot.preserve_no_rewrite")) {
      extents.push_back({range, replication::get_next_version(replication::get_epoch_start(input.epoch))});
    }
  }
  return extents;
}

std::optional<CommitState> plan_deferred_aborts(const CommitState& commit_state, const ExtentList& extents) {
  std::optional<CommitState> sealed;
  for (const Extent& extent : extents) {
    for (replication::AbortedWrites& writes : (sealed ? *sealed : commit_state).find_bypassed_writes(extent)) {
      if (!sealed) sealed = commit_state;
      sealed->add_aborted_writes(std::move(writes));
    }
  }
  return sealed;
}

std::vector<BlockRange> merge_overlapping_ranges(std::vector<BlockRange> ranges) {
  std::ranges::sort(ranges);
  std::vector<BlockRange> merged;
  for (const BlockRange range : ranges) {
    if (merged.empty() || merged.back().end <= range.begin) merged.push_back(range);
    merged.back().end = std::max(merged.back().end, range.end);
  }
  return merged;
}

}  // namespace fedpool::client

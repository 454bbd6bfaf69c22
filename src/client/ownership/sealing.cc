#include "client/ownership/sealing.h"

#include <algorithm>
#include <set>

#include "base/test_hooks.h"
#include "replication/epoch.h"
#include "replication/version_merge.h"
#include "replication/write_history.h"

namespace fedpool::client {
namespace {

using replication::CommitState;

// Whether a majority has at least the version of `extent` in each of its blocks.
bool has_majority(const ShardRoute& route, const FenceResult& fence, const CommitState& sealed, const Extent& extent) {
  MemberSet holders = fence.granted;
  for (const size_t index : MemberIndices(fence.granted)) {
    for (uint64_t block = extent.blocks.begin; block < extent.blocks.end && holders[index];) {
      const Extent stored = replication::find_extent(fence.tails[index], block);
      // A member skips an aborted write, and may lack the version below it.
      holders[index] = stored.version == extent.version ||
                       (stored.version > extent.version &&
                        !sealed.aborts_any_block({stored.version, stored.blocks.intersect(extent.blocks)}));
      block = stored.blocks.end;
    }
  }
  return route.is_majority(holders);
}

Version get_last_sealed(const CommitState& state) {
  return state.get_seals().empty() ? Version{} : state.get_seals().back().through;
}

// Returns the highest version that a majority may have, for a range that starts at `block`.
Extent find_majority_extent(const ShardRoute& route, const replication::WriteHistory& history, const FenceResult& fence,
                            uint64_t block) {
  Extent extent{{block, kAllBlocks.end}};
  absl::InlinedVector<std::pair<Version, size_t>, 4> reports;
  for (const size_t index : MemberIndices(fence.granted)) {
    const Extent stored = replication::find_extent(fence.tails[index], block);
    extent.blocks.end = std::min(extent.blocks.end, stored.blocks.end);
    reports.emplace_back(stored.version, index);
  }
  std::ranges::sort(reports);
  for (MemberSet members; const auto& [version, index] : reports) {
    extent.version = version;
    members.set(index);
    if (route.is_sync_quorum(members & fence.current) || history.intersects_every_majority(members, fence.current))
      break;
  }
  return extent;
}

// Call before adding the seals. The tails have every version above the settled ones. An earlier seal is left out,
// because an older program may have dropped its aborted writes, and those below them would then pass as settled.
void abort_minority_writes(CommitState& sealed, const Ownership& ownership, const FenceResult& fence,
                           const SealPlan& plan) {
  replication::AbortedWrites writes{
      {std::max(sealed.get_watermark(), get_last_sealed(sealed)), replication::get_epoch_start(ownership.get_epoch())}};
  writes.has_deferred_blocks = !plan.deferred_ranges.empty();
  if (ownership.get_write_count() > 0) writes.last_rewrite = {ownership.get_epoch(), ownership.get_write_count()};
  const replication::WriteHistory history(ownership.get_route());
  for (uint64_t block = 0; block < kAllBlocks.end;) {
    const Extent extent = find_majority_extent(ownership.get_route(), history, fence, block);
    if (extent.version > writes.versions.after) writes.reported.push_back(extent);
    block = extent.blocks.end;
  }
  sealed.add_aborted_writes(std::move(writes));
}

// Every member has reported its tail, so the other versions can stay valid.
void seal_minority_versions(CommitState& sealed, const Ownership& ownership, const FenceResult& fence,
                            const SealPlan& plan, const std::vector<BlockRange>& ranges) {
  CommitState with_aborts = sealed;
  abort_minority_writes(with_aborts, ownership, fence, plan);
  std::set<Version> versions;
  for (const ExtentList& tail : fence.tails) {
    for (const Extent& extent : tail) {
      const auto range = std::ranges::upper_bound(ranges, extent.blocks.begin, {}, &BlockRange::end);
      if (range != ranges.end() && range->overlaps(extent.blocks) && !sealed.is_settled(extent.version) &&
          !ownership.get_state().is_committed(extent.version) &&
          !has_majority(ownership.get_route(), fence, with_aborts, extent)) {
        versions.insert(extent.version);
      }
    }
  }
  if (!versions.empty()) sealed = std::move(with_aborts);
  for (const Version version : versions) sealed.add_seal({{version.epoch, version.sequence - 1}, version});
}

void seal_unsettled_versions(CommitState& sealed, const OwnerState& state, Version epoch_start) {
  Version after = sealed.get_settled_through();
  for (const VersionRange committed : state.committed_versions) {
    sealed.add_seal({after, committed.after});
    after = std::max(after, committed.through);
  }
  sealed.add_seal({after, epoch_start});
}

}  // namespace

VersionRange find_complete_versions(const Ownership& ownership) {
  const CommitState& commit_state = ownership.get_state().commit_state;
  const Version converged_through =
      replication::get_config_start(ownership.get_route().get_config().converged_number());
  VersionRange versions{Version{}, replication::get_epoch_start(ownership.get_epoch())};
  if (commit_state.may_have_incomplete(converged_through, versions))
    versions.after = commit_state.get_incomplete_through();
  return versions;
}

Task<Status> update_seals(Ownership& ownership, const FenceResult& fence, const SealPlan& plan) {
  OwnerState& state = ownership.get_state();
  CommitState sealed = state.commit_state;
  const Version epoch_start = replication::get_epoch_start(ownership.get_epoch());
  const bool is_clean_handover = sealed.get_watermark() == replication::get_epoch_end(ownership.get_epoch() - 1);
  const bool has_deferred_ranges = !plan.deferred_ranges.empty();
  if (fence.granted != ownership.get_route().get_all()) {
    if (!is_clean_handover && !FEDPOOL_PLANTED_BUG("no_seal")) {
      FEDPOOL_COVER("client.seal_added");
      abort_minority_writes(sealed, ownership, fence, plan);
      seal_unsettled_versions(sealed, state, epoch_start);
      if (!has_deferred_ranges) sealed.mark_complete(plan.complete_versions);
    }
  } else if (sealed.get_incomplete_through() > epoch_start) {
    // A rewrite has missed a member, whose version must not count as settled if an old disk loses that rewrite.
    seal_minority_versions(sealed, ownership, fence, plan, plan.tail_ranges);
  } else if (has_deferred_ranges) {
    seal_minority_versions(sealed, ownership, fence, plan, plan.deferred_ranges);
  } else if (plan.are_void_versions_replaced && fence.has_all_void_versions && !sealed.get_seals().empty()) {
    FEDPOOL_COVER("client.seals_dropped");
    sealed.drop_seals(epoch_start);
  }
  // Only a majority that lacks a deferred version can then show that it was never acknowledged or read.
  if (has_deferred_ranges) {
    FEDPOOL_COVER("client.blocks_deferred");
    sealed.mark_incomplete(epoch_start);
  }
  // A seal, and a rewrite without a write quorum, must be on record before the watermark passes them.
  if (sealed.get_seals() == state.commit_state.get_seals() &&
      std::max(get_last_sealed(sealed), sealed.get_incomplete_through()) <= sealed.get_watermark()) {
    co_return absl::OkStatus();
  }
  FEDPOOL_CO_RETURN_IF_ERROR(co_await seal_members(ownership, sealed));
  state.commit_state = std::move(sealed);
  co_return absl::OkStatus();
}

Task<Status> abort_deferred_writes(Ownership& ownership, const ExtentList& extents) {
  CommitState& commit_state = ownership.get_state().commit_state;
  std::optional<CommitState> sealed;
  for (const Extent& extent : extents) {
    if (commit_state.is_void(extent.version)) continue;
    for (replication::AbortedWrites& writes : (sealed ? *sealed : commit_state).find_bypassed_writes(extent)) {
      if (!sealed) sealed = commit_state;
      sealed->add_aborted_writes(std::move(writes));
    }
  }
  if (!sealed) co_return absl::OkStatus();
  FEDPOOL_COVER("client.deferred_write_aborted");
  const Status status = co_await seal_members(ownership, *sealed);
  if (!absl::IsResourceExhausted(status)) FEDPOOL_CO_RETURN_IF_ERROR(status);
  commit_state.merge(sealed->to_message());
  co_return absl::OkStatus();
}

}  // namespace fedpool::client

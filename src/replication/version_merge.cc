#include "replication/version_merge.h"

#include <algorithm>

#include "base/test_hooks.h"
#include "replication/epoch.h"
#include "replication/write_history.h"

namespace fedpool::replication {
namespace {

void add_candidate(MergedExtent& highest, const Extent& candidate, size_t member_index) {
  if (highest.holders.none() || candidate.version > highest.version) highest = {candidate};
  if (candidate.version == highest.version) highest.holders.set(member_index);
}

// `can_ignore(highest void version, members without one)` decides whether the non-void reports suffice.
template <typename VoidPredicate, typename IgnorePredicate>
MergedExtents merge_versions(BlockRange blocks, const VersionReports& reports, VoidPredicate is_void,
                             IgnorePredicate can_ignore) {
  MergedExtents merged;
  while (!blocks.empty()) {
    BlockRange piece = blocks;
    MergedExtent highest;
    MergedExtent highest_void;
    MemberSet non_void_members;
    for (const size_t index : MemberIndices(reports.get_members())) {
      const Extent extent = find_extent(reports.get_extents(index), piece.begin);
      piece.end = std::min(piece.end, extent.blocks.end);
      non_void_members[index] = !is_void(extent.version);
      add_candidate(non_void_members[index] ? highest : highest_void, extent, index);
    }
    if (highest_void.version > highest.version) {
      if (!can_ignore(highest_void.version, non_void_members)) highest = highest_void;
      highest.void_holders = highest_void.holders;
    }
    highest.blocks = piece;
    merged.push_back(highest);
    blocks.begin = piece.end;
  }
  return merged;
}

}  // namespace

MergedExtents merge_highest_versions(BlockRange blocks, const VersionReports& reports) {
  const auto return_false = [](auto...) { return false; };
  return merge_versions(blocks, reports, return_false, return_false);
}

MergedExtents resolve_versions(BlockRange blocks, const VersionReports& reports, const CommitState& commit_state,
                               const ShardQuorum& quorum, MemberSet current) {
  const auto can_ignore = [&](Version void_version, MemberSet others) {
    FEDPOOL_COVER("replication.void_version_reported");
    others &= current;
    const Version converged_through = get_config_start(quorum.get_config().converged_number());
    // After convergence, each replica holds whatever a void version from an earlier config has overwritten.
    if (void_version < converged_through && (others & quorum.get_replicas()).any()) return true;
    return quorum.is_sync_quorum(others) || (commit_state.get_incomplete_through() < converged_through &&
                                             !WriteHistory(quorum).may_be_only_holders(~others));
  };
  return merge_versions(blocks, reports, [&](Version version) { return commit_state.is_void(version); }, can_ignore);
}

Extent find_extent(const ExtentList& extents, uint64_t block) {
  const auto* next =
      std::ranges::upper_bound(extents, block, {}, [](const Extent& extent) { return extent.blocks.end; });
  if (next != extents.end() && next->blocks.begin <= block) return *next;
  return {{block, next == extents.end() ? kAllBlocks.end : next->blocks.begin}, {}, true};
}

}  // namespace fedpool::replication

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

MemberSet select_members_at_least(const VersionReports& reports, uint64_t block, Version version) {
  MemberSet members;
  for (const size_t index : MemberIndices(reports.get_members())) {
    members[index] = find_extent(reports.get_extents(index), block).version >= version;
  }
  return members;
}

// kRequired: no report can ever replace the void version.
enum class VoidVerdict { kIgnore, kUndecided, kRequired };

// Returns the highest version below `limit` that a member reports for `block`.
MergedExtent find_highest_below(const VersionReports& reports, uint64_t block, Version limit) {
  MergedExtent highest;
  for (const size_t index : MemberIndices(reports.get_members())) {
    const Extent extent = find_extent(reports.get_extents(index), block);
    if (extent.version < limit) add_candidate(highest, extent, index);
  }
  return highest;
}

// `judge_void(piece, highest void extent, highest other version)` returns a VoidVerdict. It may shorten the piece, and
// select a lower void extent.
template <typename VoidPredicate, typename VerdictFunction>
MergedExtents merge_versions(BlockRange blocks, const VersionReports& reports, VoidPredicate is_void,
                             VerdictFunction judge_void) {
  MergedExtents merged;
  while (!blocks.empty()) {
    BlockRange piece = blocks;
    MergedExtent highest;
    MergedExtent highest_void;
    MemberSet void_members;
    for (const size_t index : MemberIndices(reports.get_members())) {
      const Extent extent = find_extent(reports.get_extents(index), piece.begin);
      piece.end = std::min(piece.end, extent.blocks.end);
      void_members[index] = is_void(extent.version);
      add_candidate(void_members[index] ? highest_void : highest, extent, index);
    }
    if (highest_void.version > highest.version) {
      // A lower void version has overwritten nothing that `highest` does not supersede.
      const MemberSet hiding_members = select_members_at_least(reports, piece.begin, highest.version) & void_members;
      const VoidVerdict verdict = judge_void(piece, highest_void, highest.version);
      if (verdict != VoidVerdict::kIgnore) highest = highest_void;
      highest.is_undecided = verdict == VoidVerdict::kUndecided;
      highest.void_holders = verdict == VoidVerdict::kRequired ? highest_void.holders : hiding_members;
    }
    highest.blocks = piece;
    merged.push_back(highest);
    blocks.begin = piece.end;
  }
  return merged;
}

// Whether `members`, whose highest version is `reported_version`, hold whatever `void_version` has overwritten on other
// members.
bool has_previous_contents(Version void_version, Version reported_version, MemberSet members, MemberSet current,
                           const CommitState& commit_state, const ShardQuorum& quorum) {
  const MemberSet trusted = members & current;
  const Version converged_through = get_config_start(quorum.get_config().converged_number());
  if (void_version < converged_through && (trusted & quorum.get_replicas()).any()) return true;
  // A version overwrites only lower ones, which the quorums of a later move have not acknowledged.
  const WriteHistory history(quorum, get_config_number(void_version.epoch));
  const bool may_hide_incomplete =
      commit_state.may_have_incomplete(converged_through, {reported_version, void_version});
  return quorum.is_sync_quorum(trusted) || history.is_recovery_quorum(members, current) ||
         (!may_hide_incomplete && history.intersects_every_write_quorum(members, current));
}

}  // namespace

MergedExtents merge_highest_versions(BlockRange blocks, const VersionReports& reports) {
  return merge_versions(blocks, reports, [](Version) { return false; }, [](auto&...) { return VoidVerdict::kIgnore; });
}

MergedExtents resolve_versions(BlockRange blocks, const VersionReports& reports, const CommitState& commit_state,
                               const ShardQuorum& quorum, MemberSet current, MemberSet unreadable) {
  // A void version hides only lower ones, so each range between two void versions has its own possible holders. A
  // further report therefore cannot reverse a result of true.
  const auto can_ignore_void_versions = [&](uint64_t block, Version after, MemberSet members,
                                            MemberSet current_members) {
    absl::InlinedVector<Version, 4> versions;
    for (const size_t index : MemberIndices(reports.get_members())) {
      versions.push_back(find_extent(reports.get_extents(index), block).version);
    }
    std::ranges::sort(versions);
    for (const Version version : versions) {
      if (version <= after) continue;
      const MemberSet others = members & ~select_members_at_least(reports, block, version);
      if (!has_previous_contents(version, after, others, current_members, commit_state, quorum)) return false;
      after = version;
    }
    return true;
  };
  const auto judge_version = [&](uint64_t block, Version version, Version reported_version) {
    FEDPOOL_COVER("replication.void_version_reported");
    if (can_ignore_void_versions(block, reported_version, reports.get_members(), current)) return VoidVerdict::kIgnore;
    const MemberSet absent = quorum.get_all() & ~reports.get_members() & ~unreadable &
                             ~quorum.select_by_disk_state(proto::ShardMember::REMOVED) &
                             ~quorum.select_members(&proto::ShardMember::is_replaced);
    // A restarted replica catches up by itself, but other members only with the convergence that this verdict delays.
    const MemberSet later_current = current | absent | quorum.get_replicas();
    // An absent member may report any version that is not void. Lower void versions then hide nothing.
    const Version later_version =
        absent.any() ? std::max(commit_state.skip_void_versions(version), reported_version) : reported_version;
    const bool can_decide_later =
        can_ignore_void_versions(block, later_version, reports.get_members() | absent, later_current);
    return can_decide_later && !FEDPOOL_PLANTED_BUG("accept_void_version") ? VoidVerdict::kUndecided
                                                                           : VoidVerdict::kRequired;
  };
  // A lower void version may be the required one. An aborted version above it must then not replace it.
  const auto judge_void = [&](BlockRange& piece, MergedExtent& selected, Version reported_version) {
    const VoidVerdict verdict = judge_version(piece.begin, selected.version, reported_version);
    while (verdict == VoidVerdict::kRequired && commit_state.aborts_any_block({selected.version, piece})) {
      const MergedExtent lower = find_highest_below(reports, piece.begin, selected.version);
      if (lower.version <= reported_version) break;
      piece = commit_state.find_uniform_prefix(piece);
      if (!commit_state.aborts_any_block({selected.version, piece})) break;
      const VoidVerdict upper_verdict = judge_version(piece.begin, selected.version, lower.version);
      if (upper_verdict != VoidVerdict::kIgnore) return upper_verdict;
      selected = lower;
    }
    return verdict;
  };
  MergedExtents merged =
      merge_versions(blocks, reports, [&](Version version) { return commit_state.is_void(version); }, judge_void);
  for (MergedExtent& extent : merged) {
    extent.is_undecided |= is_missing_on_read_only_replica(extent, quorum) && !commit_state.is_settled(extent.version);
    extent.is_lost = (extent.holders & extent.void_holders).any() && !extent.is_undecided &&
                     commit_state.aborts_any_block({extent.version, extent.blocks}) &&
                     !FEDPOOL_PLANTED_BUG("accept_void_version");
  }
  return merged;
}

Extent find_extent(const ExtentList& extents, uint64_t block) {
  const auto* next =
      std::ranges::upper_bound(extents, block, {}, [](const Extent& extent) { return extent.blocks.end; });
  if (next != extents.end() && next->blocks.begin <= block) return *next;
  return {{block, next == extents.end() ? kAllBlocks.end : next->blocks.begin}, {}, true};
}

}  // namespace fedpool::replication

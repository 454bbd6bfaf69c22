#pragma once

#include "replication/extent_copier.h"

namespace fedpool::replication {

// Raises each block of one volume on a replica to the version that the sources define. It compares digests of ever
// smaller ranges until the sources can list their extents, so its cost follows the difference.
class VolumeSync {
 public:
  // `sources` must outlive this object. `first_skipped` selects the VolumeView of the replica and of the sources.
  VolumeSync(Member& member, const SyncSources& sources, VolumeId volume_id, Version first_skipped = kMaxVersion);

  // Leaves out the blocks that must wait for an unreachable member. get_postponed_status() then describes one of them.
  Task<Status> sync_range(BlockRange blocks);
  // Call after sync_range(). Copies what the replica must have if any of its reversible writes is aborted.
  Task<Status> sync_prior_versions();
  [[nodiscard]] const Status& get_postponed_status() const { return postponed_status_; }

 private:
  // The answers of the sources for one range.
  struct Comparison {
    MemberSet equal;                  // Has the same digest as the replica.
    MemberSet listed;                 // Has another digest, and few enough extents to list them.
    std::vector<ExtentList> extents;  // By member index.

    [[nodiscard]] VersionReports make_reports() const;
    // Includes the replica and the equal sources.
    [[nodiscard]] VersionReports make_reports(size_t own_index, const ExtentList& local_extents) const;
  };

  [[nodiscard]] bool may_release_previous_contents() const;
  Task<Status> sync_below_write(VersionedRange write);
  Task<Result<bool>> try_sync_whole_range(BlockRange blocks);
  Task<Result<bool>> try_resolve_whole_range(BlockRange blocks);
  Task<Result<Comparison>> compare_range(BlockRange blocks, MemberSet members);
  Task<Result<MergedExtents>> select_newer_extents(BlockRange blocks, const Comparison& comparison);
  Task<Result<MergedExtents>> resolve_missing_extents(BlockRange blocks, MemberSet members);
  Task<Status> copy_extents(MergedExtents extents);
  Task<Status> copy_single_block(uint64_t block);
  [[nodiscard]] bool can_mark_lost(const Extent& extent) const;
  Task<bool> is_overwritten_on_majority(BlockRange block);
  Task<Status> handle_lost_block(MergedExtent extent);

  Member& member_;
  const SyncSources& sources_;
  VolumeId volume_id_;
  VolumeView view_;
  const CommitState& commit_state_;
  std::set<VersionedRange> synced_writes_;  // The replica has what the sources have below these.
  PeerMembers peers_;
  ExtentCopier copier_;
  Status postponed_status_;
};

}  // namespace fedpool::replication

#pragma once

#include <set>

#include "replication/sync_requests.h"
#include "replication/version_merge.h"

namespace fedpool::replication {

// The members that a replica merges in one pass, under one config.
struct SyncSources {
  std::shared_ptr<const ShardQuorum> quorum;
  size_t own_index = 0;
  MemberSet members;                                  // Excludes own_index.
  MemberSet current;                                  // Includes own_index if the replica is current.
  std::array<uint32_t, kMaxMembers> fetch_weights{};  // See proto::StartSyncRequest.

  // Whether merging `members` makes the replica current.
  [[nodiscard]] bool can_recover() const;
  // Whether merging `members` completes the replica's synchronization.
  [[nodiscard]] bool can_sync() const;
};

// Raises each block of one volume on a replica to the version that the sources define. Cost follows the difference.
class VolumeSync {
 public:
  VolumeSync(Member& member, const SyncSources& sources, VolumeId volume_id);

  // Finds the regions below `end_block` in which a source has a higher version, and returns the bytes to copy.
  Task<Result<uint64_t>> find_differences(uint64_t end_block);
  Task<Status> copy_differences();

 private:
  Task<Status> compare_range(size_t source_index, BlockRange blocks, uint64_t& missing_bytes);
  void record_missing_blocks(const Extent& remote, uint64_t& missing_bytes);
  Task<Status> copy_range(BlockRange blocks, SyncSources sources);
  Task<Result<MergedExtents>> list_missing_extents(BlockRange blocks, const SyncSources& sources);
  Task<Status> copy_batch(MergedExtents batch, SyncSources sources);
  Task<Status> copy_corrupt_batch(const MergedExtents& batch, SyncSources sources);
  Task<Status> mark_block_lost(const MergedExtent& extent);
  Task<Status> store_batch(const MergedExtents& batch, const store::BlockData& data);
  Task<Status> write_batch(const MergedExtents& batch, const store::BlockData& data);

  Member& member_;
  store::BlockStore& store_;
  SyncSources sources_;
  PeerMembers peers_;
  store::ObjectId object_id_;
  Status postponed_status_;  // The failure of a block that the other blocks do not wait for.
  std::set<uint64_t> differing_regions_;
  std::array<size_t, kMaxMembers> pending_fetch_counts_{};  // By member index.
};

}  // namespace fedpool::replication

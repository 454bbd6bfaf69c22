#pragma once

#include <set>

#include "replication/sync_requests.h"
#include "replication/sync_sources.h"
#include "replication/version_merge.h"

namespace fedpool::replication {

// Copies extents of one volume from their holders to a replica. Fails with kAborted once the config has changed.
class ExtentCopier {
 public:
  // `sources` must outlive this object. `first_skipped` selects their VolumeView.
  ExtentCopier(Member& member, const SyncSources& sources, VolumeId volume_id, Version first_skipped);

  // The copies of these versions are reversible too.
  void add_reversible_versions(std::span<const Version> versions) {
    reversible_versions_.insert(versions.begin(), versions.end());
  }

  // Returns the extents that it has left out, because each holder has a corrupt block in or near them.
  Task<Result<MergedExtents>> copy_extents(MergedExtents extents);
  // Stores the marker of lost_block.h for an extent of one block.
  Task<Status> store_lost_block(MergedExtent extent);

 private:
  // Fails with kDataLoss if each holder has a corrupt block within the batch.
  Task<Status> copy_batch(const MergedExtents& batch);
  [[nodiscard]] std::vector<size_t> rank_holders(MemberSet holders) const;
  Task<Status> store_batch(const MergedExtents& batch, const store::BlockData& data);
  Task<Status> write_batch(const MergedExtents& batch, const store::BlockData& data, shaper::Permit permit);

  Member& member_;
  const SyncSources& sources_;
  PeerMembers peers_;
  store::ObjectId object_id_;
  Version first_skipped_;
  std::set<Version> reversible_versions_;
  std::array<size_t, kMaxMembers> pending_fetch_counts_{};  // By member index.
  std::array<size_t, kMaxMembers> failed_fetch_counts_{};   // Likewise. Corrupt blocks do not count.
};

}  // namespace fedpool::replication

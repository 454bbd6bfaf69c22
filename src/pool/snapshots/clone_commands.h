#pragma once

// The records of clones, as pure functions.
// Invariant: a snapshot that a clone needs is not deleted, and only a recovery expires it.

#include <map>
#include <set>
#include <string>
#include <vector>

#include "pool/snapshots/snapshots.pb.h"
#include "pool/state/replicated_state.h"

namespace fedpool::pool {

// The most sources that one read may pass through.
inline constexpr int kMaxCloneDepth = 4;

// Per volume.
inline constexpr int kMaxForeignCloneCount = 1000;

// The names of the clones, also in other pools, that need each snapshot, by its volume and snapshot_id.
using CloneSources = std::map<std::pair<VolumeId, uint64_t>, std::vector<std::string>>;

// A clone needs its source until it is flattened, and has no snapshot from before that. After a recovery, it may need
// it again.
bool needs_source(const ReplicatedState& state, const proto::VolumeLayout& volume);
CloneSources list_clone_sources(const ReplicatedState& state);
// Fails with kFailedPrecondition if a clone needs that READY snapshot of `volume`, or without `snapshot_id` any of
// them.
Status check_no_clone(const ReplicatedState& state, const proto::VolumeLayout& volume,
                      std::optional<uint64_t> snapshot_id = std::nullopt);
// Whether the live blocks of `volume` need a snapshot of this pool that is damaged or gone, directly or through other
// clones, or a flattening has found lost blocks.
bool is_source_incomplete(const ReplicatedState& state, const proto::VolumeLayout& volume);
// Fails with kFailedPrecondition if the snapshot is damaged, or needs one of this pool that is damaged or gone.
Status check_complete(const ReplicatedState& state, const proto::VolumeLayout& volume,
                      const proto::VolumeSnapshot& snapshot);

// Fails with kFailedPrecondition if a clone would inherit ciphertext.
Status check_not_encrypted(const std::string& pool_name, const proto::VolumeLayout& volume,
                           const std::string& snapshot_name);
// Returns the source record for a new clone of `size_bytes`, given that of its CreateVolumeRequest.
Result<proto::VolumeSource> resolve_source(const ReplicatedState& state, const proto::VolumeSource& requested,
                                           uint64_t size_bytes);
// These return an empty command if the change has already taken effect.
Result<proto::PoolCommand> make_flatten_command(const ReplicatedState& state,
                                                const proto::FlattenVolumeRequest& request);
Result<proto::PoolCommand> make_foreign_clone_command(const ReplicatedState& state,
                                                      const proto::SetSnapshotHoldRequest& request);
// Removes the records of those clones in the pool `clone_pool_id` from the next volume that has one.
proto::PoolCommand make_clone_release_command(const ReplicatedState& state, PoolId clone_pool_id,
                                              const std::set<uint32_t>& clone_volume_ids);
// Records that a FLATTEN task has copied all blocks, or all that a recovery has left.
proto::PoolCommand make_flattened_command(const ReplicatedState& state, VolumeId volume_id, bool has_lost_blocks);
// Records that a FLATTEN task has stopped at an unreadable block.
proto::PoolCommand make_lost_blocks_command(const ReplicatedState& state, VolumeId volume_id);

}  // namespace fedpool::pool

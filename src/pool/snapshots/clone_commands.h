#pragma once

// The records of clones, as pure functions.
// Invariant: a snapshot that a clone needs is not deleted, and only a recovery expires it.

#include <map>
#include <string>
#include <vector>

#include "pool/snapshots/snapshots.pb.h"
#include "pool/state/replicated_state.h"

namespace fedpool::pool {

// The most sources that one read may pass through.
inline constexpr int kMaxCloneDepth = 4;

// The names of the clones that need each snapshot, by its volume and snapshot_id.
using CloneSources = std::map<std::pair<VolumeId, uint64_t>, std::vector<std::string>>;

// A clone needs its source until it is flattened, and has no snapshot from before that.
CloneSources list_clone_sources(const ReplicatedState& state);
// Fails with kFailedPrecondition if a clone needs that READY snapshot of `volume`, or without `snapshot_id` any of
// them.
Status check_no_clone(const ReplicatedState& state, const proto::VolumeLayout& volume,
                      std::optional<uint64_t> snapshot_id = std::nullopt);
// Whether the live blocks of `volume` need a snapshot that has expired or is gone, directly or through other clones.
bool is_source_lost(const ReplicatedState& state, const proto::VolumeLayout& volume);

// Returns the source record for a new clone of `size_bytes`, given that of its CreateVolumeRequest.
Result<proto::VolumeSource> resolve_source(const ReplicatedState& state, const proto::VolumeSource& requested,
                                           uint64_t size_bytes);
// Both return an empty command if the change has already taken effect.
Result<proto::PoolCommand> make_flatten_command(const ReplicatedState& state,
                                                const proto::FlattenVolumeRequest& request);
// Records the success of a FLATTEN task.
proto::PoolCommand make_flattened_command(const ReplicatedState& state, VolumeId volume_id);

}  // namespace fedpool::pool

#pragma once

// The changes of snapshot records, as pure functions. A command has only the volumes that it changes, and is empty if
// the change has already taken effect.

#include <set>

#include "pool/snapshots/snapshots.pb.h"
#include "pool/state/replicated_state.h"

namespace fedpool::pool {

// Per volume, in any state.
inline constexpr int kMaxSnapshotCount = 256;
inline constexpr int kMaxSnapshotTargetCount = 64;

using VolumeIds = std::set<VolumeId>;

// Returns a task of the present revision, without volumes.
proto::SnapshotTask make_snapshot_task(const ReplicatedState& state, proto::SnapshotTask::Kind kind);

// Checks the names and the volumes of `request`, and sets each volume_id.
Result<VolumeIds> resolve_targets(const ReplicatedState& state, proto::CreateSnapshotRequest& request);
// Returns the snapshot_id with which an earlier copy of `request` has succeeded.
std::optional<uint64_t> find_created_snapshot(const ReplicatedState& state,
                                              const proto::CreateSnapshotRequest& request);

// Adds PENDING records, whose snapshot_id is the next revision. They replace any earlier PENDING records.
Result<proto::PoolCommand> make_begin_command(const ReplicatedState& state, proto::CreateSnapshotRequest request,
                                              uint64_t unix_time_ms);
// Makes the records of all `volume_ids` READY. Fails with kAborted if one is gone, or its volume has grown.
Result<proto::PoolCommand> make_complete_command(const ReplicatedState& state, const VolumeIds& volume_ids,
                                                 uint64_t snapshot_id);
// Removes the PENDING records.
proto::PoolCommand make_abort_command(const ReplicatedState& state, const VolumeIds& volume_ids);
Result<proto::PoolCommand> make_delete_command(const ReplicatedState& state,
                                               const proto::DeleteSnapshotRequest& request);
Result<proto::PoolCommand> make_hold_command(const ReplicatedState& state,
                                             const proto::SetSnapshotHoldRequest& request);
// The snapshot must be READY.
proto::PoolCommand make_expiry_command(const ReplicatedState& state, VolumeId volume_id, uint64_t snapshot_id,
                                       std::string_view cause);
// Records the success of a CLEANUP task with `task_revision`.
proto::PoolCommand make_cleanup_command(const ReplicatedState& state, VolumeId volume_id, uint64_t task_revision);

// Fails with kFailedPrecondition if the snapshot is held, or a clone or a rollback needs it.
Status check_deletable(const ReplicatedState& state, const proto::VolumeLayout& volume,
                       const proto::VolumeSnapshot& snapshot);
// Fails with kFailedPrecondition if a snapshot of the volume is held, or has a clone in another pool.
Status check_no_hold(const ReplicatedState& state, const proto::VolumeLayout& volume);
bool has_pending_snapshot(const proto::VolumeLayout& volume);
// Whether a shard may have a cut without a record: after a removal, and after a recovery.
bool needs_cleanup(const ReplicatedState& state, const proto::VolumeLayout& volume);
// Keeps the live blocks of `resized_volume` below its slots, which move if they are empty. Fails with
// kFailedPrecondition if the blocks would reach a slot that is in use, or the control block.
Status fit_live_range(const ReplicatedState& state, proto::VolumeLayout& resized_volume);

}  // namespace fedpool::pool

#pragma once

// The records of rollbacks, as pure functions. See proto::VolumeRollback.
// Invariant: while one is in progress, the volume's size stays, it gets no snapshot, and only a recovery removes the
// snapshot that it restores.

#include "pool/snapshots/snapshots.pb.h"
#include "pool/state/replicated_state.h"

namespace fedpool::pool {

// Fails with kFailedPrecondition while a rollback of `volume` is in progress.
Status check_no_rollback(const std::string& pool_name, const proto::VolumeLayout& volume);
// Whether a rollback in progress restores the snapshot.
bool is_rollback_target(const proto::VolumeLayout& volume, uint64_t snapshot_id);
// Whether no recovery has removed, expired or damaged the snapshot of the volume's rollback.
bool is_rollback_target_intact(const ReplicatedState& state, const proto::VolumeLayout& volume);

// Has exactly one volume. For a request whose rollback is in progress, it only discards the newer snapshots, and may be
// empty.
Result<proto::PoolCommand> make_rollback_command(const ReplicatedState& state,
                                                 const proto::RollBackVolumeRequest& request);
// Is empty unless that rollback is COPYING.
proto::PoolCommand make_rollback_abort_command(const ReplicatedState& state, VolumeId volume_id, uint64_t rollback_id);
// Moves the volume's rollback from `finished` to the next state, which is ABORTED if a recovery has damaged the result.
// Is empty if the record has changed.
proto::PoolCommand make_rollback_step_command(const ReplicatedState& state, VolumeId volume_id,
                                              const proto::VolumeRollback& finished);

}  // namespace fedpool::pool

#pragma once

// What a recovery has taken from snapshots and clones, as pure functions of the replicated state.
//
// A recovery that gives up writes of a shard sets its loss_revision, which damages every earlier snapshot with blocks
// in it. The rebuild of a pool's group may also continue from members that have missed a move, which no config shows.
// After either, each volume is therefore verified against the contents of its shards.

#include <ranges>
#include <vector>

#include "pool/snapshots/task_runner.h"
#include "pool/state/replicated_state.h"

namespace fedpool::pool {

using VolumeRange = std::ranges::subrange<google::protobuf::RepeatedPtrField<proto::VolumeLayout>::const_iterator>;

// Returns the first revision after the latest recovery of `config`'s shard, or 0.
uint64_t get_recovery_revision(const proto::ShardConfig& config);
// The same for any shard of the volume.
uint64_t get_recovery_revision(const ReplicatedState& state, const proto::VolumeLayout& volume);

// Whether a recovery has given up the snapshot's blocks in a shard, which fail their reads.
bool is_snapshot_damaged(const ReplicatedState& state, const proto::VolumeLayout& volume,
                         const proto::VolumeSnapshot& snapshot);
// Fails with kFailedPrecondition if it has.
Status check_not_damaged(const ReplicatedState& state, const proto::VolumeLayout& volume,
                         const proto::VolumeSnapshot& snapshot);

// Expires the damaged snapshots of the next volume that has one, or is empty. The source of a clone stays, because the
// clone needs its blocks in the other shards. It gets is_damaged if `may_mark`.
proto::PoolCommand make_loss_command(const ReplicatedState& state, bool may_mark);
// Returns VOLUME@SNAPSHOT for each damaged snapshot that has not expired.
std::vector<std::string> list_damaged_snapshots(const ReplicatedState& state, VolumeRange volumes);
inline std::vector<std::string> list_damaged_snapshots(const ReplicatedState& state) {
  return list_damaged_snapshots(state, state.get_snapshot().volumes());
}

// Whether a recovery may have given up writes of the volume's flattening. The volume's next cleanup ends this.
bool is_flattening_unverified(const ReplicatedState& state, const proto::VolumeLayout& volume);
// Whether that is so, or a shard may lack the cut of a READY snapshot.
bool needs_verification(const ReplicatedState& state, const proto::VolumeLayout& volume);
// Takes the inspection of `inspected`, which was the volume's record before that began. Treats each snapshot without a
// cut as make_loss_command() does, and returns a clone that inherits blocks to FLATTENING.
proto::PoolCommand make_verification_command(const ReplicatedState& state, const proto::VolumeLayout& inspected,
                                             const VolumeInspection& inspection, bool may_mark);

}  // namespace fedpool::pool

#pragma once

// The space of snapshots, as pure functions. A shard's allowance is a part of each replica's grant, and follows the
// size of the shard's slots. See journal/snapshot-space.md.

#include <optional>

#include "pool/reconciler/observations.h"
#include "pool/state/replicated_state.h"

namespace fedpool::pool {

inline uint64_t get_snapshot_limit(const proto::PoolTarget& target) {
  return target.snapshot_limit_bytes() != 0 ? target.snapshot_limit_bytes() : target.capacity_bytes();
}

// Returns the value that shard.snapshot_bytes should have.
uint64_t choose_allowance(const ReplicatedState& state, const Observations& observations,
                          const proto::ShardRecord& shard);
// Whether each reachable replica that stays in the shard has snapshot space left.
bool has_snapshot_space(const Observations& observations, const proto::ShardRecord& shard);
// Whether the server of such a replica has refused the allowance.
bool is_allowance_refused(const Observations& observations, const proto::ShardRecord& shard);
// Whether, in addition, no other server has taken the replica.
bool is_allowance_blocked(const Observations& observations, const proto::ShardRecord& shard);

// Returns a size that the shard's slots are known to have. A replica that has missed a cleanup reports more, so
// allowances follow the largest report, but nothing expires or is refused because of it.
uint64_t count_confirmed_slot_bytes(const Observations& observations, const proto::ShardRecord& shard);
// Returns its sum over all shards.
uint64_t sum_slot_bytes(const ReplicatedState& state, const Observations& observations);
bool is_snapshot_limit_reached(const ReplicatedState& state, const Observations& observations);

struct SnapshotRef {
  VolumeId volume_id{};
  uint64_t snapshot_id = 0;
};

// Returns the oldest snapshot that may expire, among the volumes with blocks in the shard, or among all. It is
// expendable, not held, and the first of its volume: the removal of a later one frees only a part of its slot.
std::optional<SnapshotRef> find_expendable_snapshot(const ReplicatedState& state,
                                                    std::optional<uint32_t> shard_index = std::nullopt);
// Returns the snapshot that must expire now, because a shard needs space that no server can grant.
std::optional<SnapshotRef> choose_blocking_snapshot(const ReplicatedState& state, const Observations& observations);
// The same, or because of the limit.
std::optional<SnapshotRef> choose_expiring_snapshot(const ReplicatedState& state, const Observations& observations);

}  // namespace fedpool::pool

#pragma once

#include "replication/member.h"

namespace fedpool::replication {

// Frees the blocks of deleted volumes, and those that a standby has handed off. Never returns.
Task<> run_space_reclaim(Member& member);

// Discards the versions up to `through`, and deletes the object if it is then empty, which frees its index space.
Task<Status> discard_standby_blocks(Member& member, VolumeId volume_id, Version through);

}  // namespace fedpool::replication

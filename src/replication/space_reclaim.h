#pragma once

#include "replication/member.h"

namespace fedpool::replication {

// Frees the blocks of deleted volumes, and those that a standby has handed off. Never returns.
Task<> run_space_reclaim(Member& member);

}  // namespace fedpool::replication

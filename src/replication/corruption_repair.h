#pragma once

#include "replication/member.h"

namespace fedpool::replication {

// Replaces each corrupt block among the member's suspect blocks with a peer's copy, and reports those that remain in
// the member's status. Never returns.
Task<> run_corruption_repair(Member& member);

// Reads every block of an active member from `cursor` on, which it advances, and repairs the corrupt ones. Fails if one
// stays corrupt although a member of `sources` may have an intact copy.
Task<Status> verify_stored_blocks(Member& member, MemberSet sources, SuspectBlocks::BlockId& cursor);

}  // namespace fedpool::replication

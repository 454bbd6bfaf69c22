#pragma once

#include "replication/member.h"

namespace fedpool::replication {

// Reads every block of `member` once, at the lowest priority and with pauses, so that corrupt blocks become suspect.
Task<> scrub_member(Member& member);

// Replaces each corrupt block among the member's suspect blocks with a peer's copy. Never returns.
Task<> run_corruption_repair(Member& member);

}  // namespace fedpool::replication

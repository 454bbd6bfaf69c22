#pragma once

#include "replication/member.h"

namespace fedpool::replication {

// Replaces each corrupt block among the member's suspect blocks with a peer's copy, and reports those that remain in
// the member's status. Never returns.
Task<> run_corruption_repair(Member& member);

}  // namespace fedpool::replication

#pragma once

#include "replication/member.h"
#include "runtime/mutex.h"

namespace fedpool::replication {

// Synchronizes a replica with the other members under each new config. Backfill, catch-up, the merge after a restart
// and the hand-off from a standby are all this. Never returns.
Task<> run_replica_sync(Member& member);

}  // namespace fedpool::replication

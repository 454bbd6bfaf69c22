#pragma once

// A session is a period in which a replica is known to have forgotten nothing. Its number is higher than that of every
// earlier session of the same server that a voter knows. Each replica stores the highest number that it has seen per
// server, and sends this vector with every message. So a quorum that contains a voter which has seen a new session
// cannot also count a vote or acknowledgment of an older one: neither a delayed message that a rolled-back disk has
// forgotten, nor one from a clone that still runs.

#include "base/random.h"
#include "consensus/raft_config.h"

namespace fedpool::consensus {

using SessionVector = google::protobuf::RepeatedPtrField<proto::RaftSession>;

// Returns 0 if `sessions` has no entry for `server_id`.
uint64_t get_session(const SessionVector& sessions, ServerId server_id);

// Returns whether `number` was higher than the stored one.
bool raise_session(SessionVector& sessions, ServerId server_id, uint64_t number);

// Returns a number above `previous_number` that differs from the one that a clone draws.
uint64_t draw_next_session(uint64_t previous_number, Random& random);

// Bounds the size of `sessions` by dropping the oldest entries that are not required.
void prune_sessions(SessionVector& sessions, ServerPredicate is_required);

}  // namespace fedpool::consensus

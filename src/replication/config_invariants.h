#pragma once

#include "replication/layout.pb.h"

namespace fedpool::replication {

// Aborts the process unless `next` may follow `previous` in a pool that asks for `target_copies`:
//
// 1. The config is valid, and neither its number nor its convergence decreases.
// 2. The write quorum loses racks only down to the target.
// 3. A member leaves only with a convergence, after its removal, or with has_dropped_member.
// 4. A voter is no former member.
void check_transition(const proto::ShardConfig& previous, const proto::ShardConfig& next, size_t target_copies);

}  // namespace fedpool::replication

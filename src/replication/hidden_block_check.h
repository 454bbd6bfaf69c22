#pragma once

#include "replication/member.h"

namespace fedpool::replication {

// Keeps reporting blocks whose reads wait, because this member has a void version of them and the reachable members
// cannot show what it has overwritten. Changes no data. Must be cancelled when the config of `member` changes.
Task<> run_hidden_block_check(Member& member);

}  // namespace fedpool::replication

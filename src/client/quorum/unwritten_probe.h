#pragma once

#include "client/ownership/ownership.h"

namespace fedpool::client {

// Returns true if every member of the shard reports promptly that it has no version of `blocks`. A read quorum would
// not do, because a tombstone also overwrites the failed writes that only a minority holds.
Task<bool> probe_unwritten_blocks(Ownership& ownership, BlockRange blocks, RequestOptions options);

}  // namespace fedpool::client

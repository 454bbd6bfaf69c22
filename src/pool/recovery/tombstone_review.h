#pragma once

#include "pool/server_context.h"

namespace fedpool::pool {

// The tombstone of a deleted pool stays while an absent server may hold a part of that pool, because a recovery would
// otherwise offer to restore it. This asks the absent servers of a few tombstones, and lets those expire that no server
// needs. Call it after each new such tombstone, which bounds their number by the grants that absent servers hold.
Task<> review_tombstones(const ServerContext& server);

}  // namespace fedpool::pool

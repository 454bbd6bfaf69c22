#pragma once

#include "market/space_budget.h"

namespace fedpool::replication {

// Reserves the space for `write`, and stores it. If it is reversible and the undo space is short, each block whose
// bytes the object has or retains at the same index becomes a link. The attempts to settle a tail then take no more
// space than the first. A failure with kResourceExhausted may leave some of the blocks stored.
Task<Status> store_rewrite(store::BlockStore& store, market::SpaceBudget& space, store::BlockWrite write);

}  // namespace fedpool::replication

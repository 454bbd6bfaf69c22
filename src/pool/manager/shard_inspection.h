#pragma once

#include "pool/server_context.h"

namespace fedpool::pool {

// Asks the members which shards can serve reads and writes, and adds that to `status`. For a pool whose manager is
// absent or cannot act. `layout` may be outdated. Returns within half a second.
Task<> inspect_shards(const ServerContext& server, proto::PoolLayout layout, proto::PoolStatus& status);

}  // namespace fedpool::pool

#pragma once

#include "pool/member.pb.h"
#include "pool/server_context.h"

namespace fedpool::pool {

// Delegates the creation to a random server, so that the join addresses do not manage every pool.
ResponseTask<proto::CreatePoolRequest> create_pool(const ServerContext& server, proto::CreatePoolRequest request);

// Plans the placement, creates the pool's group on this server with that plan as its intents, and waits for the
// outcome.
ResponseTask<proto::StartPoolRequest> start_pool(const ServerContext& server, proto::StartPoolRequest start,
                                                 int attempt_count = 1);

}  // namespace fedpool::pool

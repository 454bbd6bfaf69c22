#pragma once

#include <vector>

#include "pool/pool.pb.h"
#include "pool/pool_client.h"
#include "rpc/endpoint.h"
#include "runtime/runtime.h"

namespace fedpool::pool {

// Returns the status of each of `pools`, in order. A pool whose voters are all silent is unavailable, with the values
// of its PoolRef. A long list is sent in batches to servers, which share the cost of connecting to every manager.
Task<std::vector<proto::PoolStatus>> fetch_pool_statuses(Runtime& runtime, rpc::Endpoint& endpoint,
                                                         std::vector<proto::PoolRef> pools, StatusOptions options = {});

[[nodiscard]] rpc::Registration serve_status_relay(Runtime& runtime, rpc::Endpoint& endpoint);

}  // namespace fedpool::pool

#pragma once

#include "pool/pool.pb.h"
#include "rpc/endpoint.h"
#include "runtime/runtime.h"

namespace fedpool::pool {

// Returns the manager's status of the pool, or that of another voter if the manager does not answer. Returns within a
// second; fails with kUnavailable if no voter answers. See GetPoolStatusRequest for `requests_confirmation`.
Task<Result<proto::PoolStatus>> fetch_pool_status(Runtime& runtime, rpc::Endpoint& endpoint, proto::PoolRef pool,
                                                  bool requests_confirmation);

}  // namespace fedpool::pool

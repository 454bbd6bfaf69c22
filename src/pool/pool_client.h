#pragma once

#include <optional>

#include "pool/pool.pb.h"
#include "rpc/endpoint.h"
#include "runtime/runtime.h"

namespace fedpool::pool {

struct StatusOptions {
  bool requests_confirmation = false;
  // Permits statuses without members, standbys, voters and volumes, which are most of their bytes.
  bool omits_lists = false;
  bool omits_volumes = false;  // The same for the volumes alone.
  // Waits up to 8 s for the manager, for as long as another voter finds it responsive. Not sent to relays.
  bool waits_for_late_manager = false;
  std::optional<proto::PlannedOutage> planned_outage;
  // See proto::GetPoolStatusRequest. fetch_pool_statuses() sets it.
  std::optional<uint64_t> max_catalog_bytes;
};

// Returns the manager's status of the pool. If the manager does not answer, returns that of another voter, which asks
// the members. Returns within 1.5 s, or 1.1 s if that voter is prompt. Fails with kUnavailable if no voter answers.
Task<Result<proto::PoolStatus>> fetch_pool_status(Runtime& runtime, rpc::Endpoint& endpoint, proto::PoolRef pool,
                                                  const StatusOptions& options);

}  // namespace fedpool::pool

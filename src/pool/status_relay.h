#pragma once

#include <span>
#include <vector>

#include "directory/directory_client.h"
#include "membership/fleet_client.h"
#include "pool/pool.pb.h"
#include "pool/pool_client.h"
#include "rpc/endpoint.h"
#include "runtime/runtime.h"

namespace fedpool::pool {

// Returns the status of each of `pools`, in order. A pool whose voters are all silent is unavailable, with the values
// of its PoolRef. A long list is sent in batches to servers, which share the cost of connecting to every manager.
Task<std::vector<proto::PoolStatus>> fetch_pool_statuses(Runtime& runtime, rpc::Endpoint& endpoint,
                                                         std::vector<proto::PoolRef> pools, StatusOptions options = {});

[[nodiscard]] bool has_only_silent_voters(const proto::PoolStatus& status);

// Asks the members of those pools whose voters are all silent what they can serve, and corrects their statuses. Returns
// within 6 s.
Task<> inspect_pools_without_voters(Runtime& runtime, rpc::Endpoint& endpoint, directory::DirectoryClient& directory,
                                    membership::FleetClient& fleet, std::span<proto::PoolStatus> statuses);

[[nodiscard]] rpc::Registration serve_status_relay(Runtime& runtime, rpc::Endpoint& endpoint);

}  // namespace fedpool::pool

#pragma once

#include <memory>

#include "client/volume.h"
#include "client/volume/pool_budget.h"
#include "directory/directory_client.h"
#include "rpc/endpoint.h"
#include "runtime/runtime.h"

namespace fedpool::client {

// Below the request timeout of the Linux NBD driver.
inline constexpr Duration kDefaultRequestTimeout = 25s;

// Returns a gateway's access to the cluster's volumes. It becomes the frame handler of `endpoint`. A request fails if
// it has no quorum for `request_timeout`. The catalogs of one gateway get copies of the same `budgets`.
// The referenced objects must outlive the result.
std::unique_ptr<VolumeCatalog> make_volume_catalog(Runtime& runtime, rpc::Endpoint& endpoint,
                                                   directory::DirectoryClient& directory, BudgetRegistry budgets = {},
                                                   Duration request_timeout = kDefaultRequestTimeout);

}  // namespace fedpool::client

#pragma once

#include <memory>

#include "client/volume.h"
#include "directory/directory_client.h"
#include "encryption/key_service.h"
#include "pool/snapshots/task_runner.h"
#include "rpc/endpoint.h"
#include "runtime/runtime.h"
#include "traffic/pool_budget.h"
#include "traffic/stage_totals.h"

namespace fedpool::client {

// Below the request timeout of the Linux NBD driver.
inline constexpr Duration kDefaultRequestTimeout = 25s;

struct CatalogOptions {
  traffic::BudgetRegistry budgets;                    // The catalogs of one gateway get copies of the same registry.
  Duration request_timeout = kDefaultRequestTimeout;  // A request fails if it has no quorum for this long.
  // An ExportName without a unique_id fails with kInvalidArgument, and volumes are listed as "VOLUME/ID". Off because
  // clients that follow the manual use POOL/VOLUME. Turn it on where volume names are reused, and clients reconnect by
  // themselves (journal/deletion-and-names.md).
  bool requires_volume_id = false;
  traffic::GatewayStages stages;                  // Receives the stage times of each pool about once a second.
  encryption::KeyService* key_service = nullptr;  // Without it, no encrypted volume opens. Must outlive the catalog.
  uint64_t persistent_id = 0;                     // Tells gateways of one name apart across restarts. 0 if unknown.
};

// Returns a gateway's access to the cluster's volumes. It becomes the frame handler of `endpoint`. The referenced
// objects must outlive the result.
std::unique_ptr<VolumeCatalog> make_volume_catalog(Runtime& runtime, rpc::Endpoint& endpoint,
                                                   directory::DirectoryClient& directory, CatalogOptions options = {});

// As make_volume_catalog(), for a process that runs the tasks of snapshots and serves no tenant.
std::unique_ptr<pool::TaskRunner> make_task_runner(Runtime& runtime, rpc::Endpoint& endpoint,
                                                   directory::DirectoryClient& directory);

}  // namespace fedpool::client

#pragma once

#include <memory>

#include "replication/replica_host.h"
#include "rpc/endpoint.h"
#include "runtime/runtime.h"
#include "shaper/shaper.h"
#include "store/block_store.h"
#include "store/metadata_store.h"

namespace fedpool::replication {

// Returns the host that serves gateways and peers from `store`. It becomes the frame handler of `endpoint`.
// The referenced objects must outlive it.
std::unique_ptr<ReplicaHost> make_replica_host(Runtime& runtime, rpc::Endpoint& endpoint, store::BlockStore& store,
                                               store::MetadataStore& metadata, shaper::Shaper& shaper,
                                               Incarnation incarnation);

}  // namespace fedpool::replication

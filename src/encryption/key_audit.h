#pragma once

#include "directory/directory_client.h"
#include "encryption/key_service.h"
#include "membership/fleet_client.h"

namespace fedpool::encryption {

struct KeyInfo {
  enum class State : uint8_t {
    kUnknown,    // Of another cluster, or its pool does not answer.
    kInUse,      // Also by a retained volume.
    kLeftover,   // The deletion of its volume or pool is confirmed.
    kDestroyed,  // Was a leftover.
  };

  std::string key_id;
  State state = State::kUnknown;
  std::string pool_name;  // Empty unless the pool exists.
  std::string reason;     // Why the state is unknown, or why a leftover was not destroyed.
};

// Compares the keys of `keys` with the cluster's volumes, and with `destroys_leftovers` destroys those whose deletion
// no tolerated fault can undo, unless the cluster may be a restored copy. The result is sorted by key_id.
Task<Result<std::vector<KeyInfo>>> audit_keys(Runtime& runtime, rpc::Endpoint& endpoint, membership::FleetClient& fleet,
                                              directory::DirectoryClient& directory, KeyService& keys,
                                              bool destroys_leftovers);

}  // namespace fedpool::encryption

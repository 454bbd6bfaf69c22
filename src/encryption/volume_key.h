#pragma once

#include "directory/directory_client.h"
#include "encryption/block_cipher.h"
#include "encryption/key_service.h"
#include "replication/layout.pb.h"
#include "rpc/endpoint.h"
#include "runtime/runtime.h"

namespace fedpool::encryption {

// Returns the cipher of the encrypted `volume`. Creates the key only if the pool's manager confirms that the volume has
// never had one, and then waits up to `timeout` for each of its answers. Fails with kFailedPrecondition if `keys` is
// null, has another key than the volume, or is empty although the cluster has keys. `pool` needs only its ID, name and
// voters, and is used before the first suspension.
Task<Result<std::unique_ptr<BlockCipher>>> open_cipher(Runtime& runtime, rpc::Endpoint& endpoint,
                                                       directory::DirectoryClient& directory, KeyService* keys,
                                                       const proto::PoolLayout& pool, const proto::VolumeLayout& volume,
                                                       Duration timeout);

}  // namespace fedpool::encryption

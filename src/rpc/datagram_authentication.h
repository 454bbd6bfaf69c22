#pragma once

#include <optional>
#include <string>

#include "rpc/cluster_secret.h"

// Authenticates datagrams. It neither encrypts them nor detects replays.

namespace fedpool::rpc {

inline constexpr size_t kDatagramOverheadBytes = 17;

// Returns `payload` with the wire version and a message authentication code.
std::string sign_datagram(const ClusterSecret& secret, ByteSpan payload);

// Returns the payload within `datagram`, or nullopt if its wire version or authentication code is wrong.
std::optional<ByteSpan> verify_datagram(const ClusterSecret& secret, ByteSpan datagram);

}  // namespace fedpool::rpc

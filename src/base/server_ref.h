#pragma once

#include "base/ids.h"
#include "base/types.pb.h"

namespace fedpool {

// Returns the identity of the server's disk, which is independent of its name and address.
inline ServerId get_server_id(const proto::ServerRef& server) { return ServerId{server.server_id()}; }

}  // namespace fedpool

#pragma once

#include <map>
#include <vector>

#include "client/transport/shard_locator.h"

namespace fedpool::client {

// Returns the servers of a pool that this gateway cannot reach, or that exceed the target `p99` far more often than its
// other servers do. A delay in the gateway or on its own link affects all servers alike, and so selects none.
std::vector<ServerId> find_late_servers(const std::map<uint32_t, ShardLocator>& locators, Duration p99, TimePoint now);

}  // namespace fedpool::client

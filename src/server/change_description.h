#pragma once

#include <functional>
#include <optional>
#include <string>

#include "base/buffer.h"
#include "base/ids.h"

namespace fedpool::server {

// Returns the command that corresponds to a serialized request, or nullopt unless it is an administrative change.
std::optional<std::string> describe_change(uint32_t method_id, ByteSpan body,
                                           const std::function<std::string(PoolId)>& get_pool_name);

}  // namespace fedpool::server

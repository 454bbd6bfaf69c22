#pragma once

#include <filesystem>
#include <string>

#include "base/file_descriptor.h"
#include "base/status.h"

namespace fedpool::cli {

// Tells a gateway from the others of its name, and stays the same when it restarts.
struct GatewayIdentity {
  uint64_t persistent_id = 0;
  FileDescriptor lock;  // While it is open, no other gateway gets this identifier.
};

// Uses a file in `state_directory`, which it creates at the first start.
Result<GatewayIdentity> load_gateway_identity(const std::filesystem::path& state_directory, const std::string& name);

}  // namespace fedpool::cli

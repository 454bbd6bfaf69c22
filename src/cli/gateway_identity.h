#pragma once

#include <filesystem>
#include <string>

#include "base/file_descriptor.h"
#include "base/status.h"
#include "nbd/short_name_table.h"

namespace fedpool::cli {

// Tells a gateway from the others of its name, and stays the same when it restarts.
struct GatewayIdentity {
  uint64_t persistent_id = 0;
  FileDescriptor lock;  // While it is open, no other gateway gets this identifier.
};

// Uses a file in `state_directory`, which it creates at the first start.
Result<GatewayIdentity> load_gateway_identity(const std::filesystem::path& state_directory, const std::string& name);
// Maps the table that follows the identifier in that file, and drops the entries of processes that have ended.
Result<std::shared_ptr<nbd::ShortNameTable>> load_short_names(const GatewayIdentity& identity);

}  // namespace fedpool::cli

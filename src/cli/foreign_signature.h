#pragma once

#include <optional>
#include <string>

#include "base/status.h"

namespace fedpool::cli {

// Fails with kFailedPrecondition if the file or block device at `path` has the signature of a file system, a RAID or
// volume manager, an encrypted volume or a partition table. Some of these are at the end of the device.
// With `end_offset`, only the signatures before it count.
Status check_no_foreign_signature(const std::string& path, std::optional<uint64_t> end_offset = std::nullopt);

}  // namespace fedpool::cli

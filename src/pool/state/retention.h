#pragma once

// Deleted volumes that can still be restored. See proto::VolumeRetention.

#include <string>

#include "base/status.h"
#include "replication/layout.pb.h"

namespace fedpool::pool {

Status validate_retention(uint64_t retention_ms);
// Returns, for example, "6d 23h 50min".
std::string format_retention(uint64_t retention_ms);
// Fails with kFailedPrecondition if `volume` is retained.
Status check_not_retained(const std::string& pool_name, const proto::VolumeLayout& volume);
// Whether `status` is from check_not_retained().
bool is_retention_error(const Status& status);

}  // namespace fedpool::pool

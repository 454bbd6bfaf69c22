#pragma once

#include "client/volume/striped_volume.h"

namespace fedpool::client {

// Stores the contents of each block that the clone `volume` inherits: data as data, and zeros as zero extents. It
// yields to tenants, never replaces one of their writes, and may run twice or be cancelled. It skips the blocks that a
// recovery has given up, and then fails with pool::make_lost_blocks_error().
Task<Status> flatten_volume(StripedVolume& volume);

}  // namespace fedpool::client

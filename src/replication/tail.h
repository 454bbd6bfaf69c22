#pragma once

// The tail of a volume on a member: its extents whose versions are not settled, and those of the incomplete blocks.

#include "replication/member.h"

namespace fedpool::replication {

// Returns the first kMaxListedExtents extents of the tail from `first_block` on, by the commit state at the call. The
// cost follows the writes above the watermark, and those since each seal that is not known to be empty.
Task<Result<ExtentList>> read_tail(Member& member, VolumeId volume_id, uint64_t first_block);

}  // namespace fedpool::replication

#pragma once

// The two encodings of the shards of a proto::VolumeSegment.

#include <optional>
#include <vector>

#include "replication/layout.pb.h"

namespace fedpool::replication {

std::vector<uint32_t> list_shard_indices(const proto::VolumeSegment& segment);
// Returns the shards in which the volume has a stripe. Sorted.
std::vector<uint32_t> list_volume_shards(const proto::VolumeLayout& volume);

// Release 0.5.0 let a volume exceed the block addresses of a shard, and its gateways refused such a layout as a whole.
// Returns the longest prefix of `volume` that has addresses, or nullopt if that is all of it. The rest was never
// written.
std::optional<proto::VolumeLayout> find_addressable_prefix(const proto::VolumeLayout& volume);

bool has_unexpired_snapshot(const proto::VolumeLayout& volume);

// Uses shard_bitmap wherever that is smaller.
void compact_volume(proto::VolumeLayout& volume);

inline bool is_in_progress(const proto::VolumeRollback& rollback) {
  return rollback.state() == proto::VolumeRollback::COPYING || rollback.state() == proto::VolumeRollback::FINISHING ||
         rollback.state() == proto::VolumeRollback::ABORTING;
}

}  // namespace fedpool::replication

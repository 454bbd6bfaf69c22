#pragma once

// The two encodings of the shards of a proto::VolumeSegment.

#include <vector>

#include "replication/layout.pb.h"

namespace fedpool::replication {

std::vector<uint32_t> list_shard_indices(const proto::VolumeSegment& segment);

// Uses shard_bitmap wherever that is smaller.
void compact_volume(proto::VolumeLayout& volume);
// Uses only shard_indices, for a reader that may run version 0.3.0.
void expand_volumes(google::protobuf::RepeatedPtrField<proto::VolumeLayout>& volumes);

}  // namespace fedpool::replication

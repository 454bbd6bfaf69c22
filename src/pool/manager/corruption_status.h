#pragma once

#include <string>
#include <vector>

#include "pool/manager/pool_status.h"

namespace fedpool::pool {

struct CorruptionReason {
  proto::PoolState state{};
  std::string text;
};

// Describes the corrupt blocks that the reachable members report, by volume name and byte offset.
std::vector<CorruptionReason> list_corruption_reasons(const ReplicatedState& state, const Observations& observations);

using VolumeField = google::protobuf::RepeatedPtrField<proto::VolumeLayout>;

// Describes the blocks whose reads fail because a failed write hides them. Returns an empty string if there are none.
std::string describe_hidden_blocks(const VolumeField& volumes, const Observations& observations);

// The same for corrupt blocks, if there is no manager to call list_corruption_reasons().
std::string describe_corrupt_blocks(const proto::PoolLayout& layout, const Observations& observations);

// Returns the index within the volume of the block that the shard stores at `shard_block`.
std::optional<uint64_t> find_volume_block(const proto::VolumeLayout& volume, uint32_t shard_index,
                                          uint64_t shard_block);

}  // namespace fedpool::pool

#pragma once

#include "pool/state.pb.h"

namespace fedpool::pool {

inline constexpr int kMaxBatchVolumeCount = 1000;

// Returns the sequence of the session's last recorded batch, or 0.
uint64_t get_recorded_sequence(const proto::PoolUsage& usage, uint64_t session_id);
const proto::VolumeUsage* find_usage(const proto::PoolUsage& usage, uint32_t volume_id);

// Adds the batches of `command` to `snapshot`, and erases the usage of the volumes that it deletes.
void apply_usage(proto::PoolSnapshot& snapshot, const proto::PoolCommand& command);

}  // namespace fedpool::pool

#pragma once

// The changes of an exclusive volume's holder. Each make_command() returns an empty command if nothing changes.

#include "base/status.h"
#include "pool/state/replicated_state.h"
#include "pool/writers.pb.h"

namespace fedpool::pool {

inline constexpr int kMaxReleasedGatewayCount = 64;

// Keeps the holder of a volume that is exclusive already.
void set_exclusive(const ReplicatedState& state, proto::VolumeLayout& volume, bool is_exclusive);

// A claim of a volume without a holder requires that its former holder can no longer write. See Manager.
Result<proto::PoolCommand> make_command(const ReplicatedState& state, const proto::ChangeWriterRequest& request);
Result<proto::PoolCommand> make_command(const ReplicatedState& state, const proto::ReleaseVolumeRequest& request);

}  // namespace fedpool::pool

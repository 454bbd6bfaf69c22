#pragma once

// The changes of who may write a volume. Each make_command() returns an empty command if nothing changes.

#include <map>

#include "base/status.h"
#include "pool/state/replicated_state.h"
#include "pool/writers.pb.h"

namespace fedpool::pool {

inline constexpr int kMaxReleasedGatewayCount = 64;

// Keeps the holder of a volume that is exclusive already.
void set_exclusive(const ReplicatedState& state, proto::VolumeLayout& volume, bool is_exclusive);

// A claim of a volume without a holder requires that its former holder can no longer write. See Manager. A claim that
// takes the volume from a stopped guest only removes that holder, and must be repeated.
Result<proto::PoolCommand> make_command(const ReplicatedState& state, const proto::ChangeWriterRequest& request);
Result<proto::PoolCommand> make_command(const ReplicatedState& state, const proto::ReleaseVolumeRequest& request);

// By volume and gateway name: whether the gateway belongs in proto::VolumeLayout.interrupted_gateways.
using Interruptions = std::map<std::pair<VolumeId, std::string>, bool>;

// Removes the entries that `state` has or does not need, and returns a small command for some of the others.
proto::PoolCommand make_interruption_command(const ReplicatedState& state, Interruptions& interruptions);

}  // namespace fedpool::pool

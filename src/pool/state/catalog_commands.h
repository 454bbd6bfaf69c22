#pragma once

// Translates the requests of administration tools into commands, as pure functions. An empty command means that the
// request has already taken effect.

#include <functional>
#include <map>
#include <optional>

#include "pool/pool.pb.h"
#include "pool/state/replicated_state.h"
#include "pool/state/shard_selection.h"

namespace fedpool::pool {

inline constexpr int kMaxVolumeCount = 20'000;
inline constexpr int kMaxCredentialCount = 20'000;

// Returns, for example, "at most 500 IOPS and 20 MiB/s", or "no limits".
std::string format_limits(uint64_t max_iops, uint64_t max_bandwidth);
// Returns the target with the changes of `request`, not yet validated.
proto::PoolTarget merge_target(proto::PoolTarget target, const proto::SetPoolTargetRequest& request);
Result<proto::PoolCommand> make_target_command(const ReplicatedState& state, const proto::PoolTarget& target,
                                               uint32_t ideal_shard_count);
Result<proto::PoolCommand> make_credential_command(const ReplicatedState& state,
                                                   const proto::PoolCredential& credential);
// Enters the DELETING phase. `failure` is the error of a failed creation, or OK.
proto::PoolCommand make_deletion_command(const ReplicatedState& state, const Status& failure);

Result<proto::PoolCommand> make_command(const ReplicatedState& state, const proto::SetPoolTargetRequest& request,
                                        const std::function<uint32_t(const proto::PoolTarget&)>& choose_shard_count);
// If the free space is in fragments smaller than a stripe, these two plan more capacity for some shards than they hold.
// Unless `can_raise_grants`, a new volume gets smaller stripes instead, and a resize fails with kResourceExhausted.
// Both then also fail if a grant lacks the capacity for a further object; see compute_object_capacity().
Result<proto::PoolCommand> make_command(const ReplicatedState& state, const proto::CreateVolumeRequest& request,
                                        bool can_raise_grants = true, const DeviceIops& device_iops = {});
Result<proto::PoolCommand> make_command(const ReplicatedState& state, const proto::ResizeVolumeRequest& request,
                                        bool can_raise_grants = true, const DeviceIops& device_iops = {});
Result<proto::PoolCommand> make_command(const ReplicatedState& state, const proto::SetVolumeRequest& request);
Result<proto::PoolCommand> make_command(const ReplicatedState& state, const proto::DeleteVolumeRequest& request,
                                        uint64_t unix_time_ms = 0);
Result<proto::PoolCommand> make_command(const ReplicatedState& state, const proto::RestoreVolumeRequest& request);
Result<proto::PoolCommand> make_command(const ReplicatedState& state, const proto::RevokeCredentialRequest& request);

// Returns, by shard_index, how far the shards on which the volumes of `command` grow would exceed their grants.
std::map<uint32_t, uint64_t> compute_excess_bytes(const ReplicatedState& state, const proto::PoolCommand& command);

// Returns nullptr if the request names a volume that does not exist, or a predecessor of the present one.
const proto::VolumeLayout* find_requested_volume(const ReplicatedState& state, const auto& request) {
  const proto::VolumeLayout* volume = state.find_volume(request.name());
  return volume != nullptr && (!request.has_volume_id() || request.volume_id() == volume->volume_id()) ? volume
                                                                                                       : nullptr;
}

// The header remembers the latest requests. record_request() requires a `command` that has the header.
bool is_request_applied(const ReplicatedState& state, uint64_t request_id);
void record_request(proto::PoolCommand& command, uint64_t request_id);

Status make_missing_volume_error(const ReplicatedState& state, const std::string& name);

}  // namespace fedpool::pool

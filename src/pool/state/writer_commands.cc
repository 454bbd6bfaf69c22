#include "pool/state/writer_commands.h"

#include <fmt/core.h>

#include <algorithm>

#include "base/names.h"
#include "base/test_hooks.h"
#include "pool/state/catalog_commands.h"

namespace fedpool::pool {
namespace {

std::string format_volume_name(const ReplicatedState& state, const proto::VolumeLayout& volume) {
  return state.get_header().name() + "/" + volume.name();
}

bool is_released(const proto::VolumeLayout& volume, const std::string& gateway_name) {
  return std::ranges::count(volume.exclusive().released_gateways(), gateway_name) > 0;
}

// Returns the state of the copy of `volume` in `command`.
proto::ExclusiveState& add_volume_change(const ReplicatedState& state, const proto::VolumeLayout& volume,
                                         proto::PoolCommand& command) {
  proto::ExclusiveState& exclusive = *(*command.add_volumes() = volume).mutable_exclusive();
  exclusive.set_revision(state.get_snapshot().revision() + 1);
  return exclusive;
}

Result<proto::PoolCommand> make_claim_command(const ReplicatedState& state, const proto::VolumeLayout& volume,
                                              const std::string& gateway_name) {
  FEDPOOL_RETURN_IF_ERROR(validate_name(gateway_name));
  const std::string& holder = volume.exclusive().holder();
  if (is_released(volume, gateway_name) && !FEDPOOL_PLANTED_BUG("exclusive.claim_after_release")) {
    return absl::PermissionDeniedError(fmt::format(
        "the exclusive volume {0} was released from gateway {1}{2}; stop its clients on {1}, and run `fedpool volume "
        "release {0} --gateway {1} --cancel`",
        format_volume_name(state, volume), gateway_name, holder.empty() ? "" : ", and is held by gateway " + holder));
  }
  if (!holder.empty() && holder != gateway_name) {
    return absl::AlreadyExistsError(fmt::format(
        "the exclusive volume {0} is held by gateway {1}; stop its client or, if that host is dead, run `fedpool "
        "volume release {0} --gateway {1}`",
        format_volume_name(state, volume), holder));
  }
  // A repeated claim gets a new revision too, which voids a delayed YIELD.
  proto::PoolCommand command;
  proto::ExclusiveState& exclusive = add_volume_change(state, volume, command);
  exclusive.set_holder(gateway_name);
  exclusive.clear_needs_fence();
  if (holder.empty())
    add_event(command, "volume_claimed", fmt::format("gateway {} holds volume {}", gateway_name, volume.name()));
  return command;
}

}  // namespace

void set_exclusive(const ReplicatedState& state, proto::VolumeLayout& volume, bool is_exclusive) {
  if (!is_exclusive) return volume.clear_exclusive();
  if (volume.has_exclusive()) return;
  volume.mutable_exclusive()->set_revision(state.get_snapshot().revision() + 1);
  volume.mutable_exclusive()->set_needs_fence(!volume.segments().empty());
}

Result<proto::PoolCommand> make_command(const ReplicatedState& state, const proto::ChangeWriterRequest& request) {
  const proto::VolumeLayout* volume = state.find_volume(VolumeId{request.volume_id()});
  if (volume == nullptr) return absl::NotFoundError("the volume is deleted");
  if (volume->has_retention() && request.action() == proto::ChangeWriterRequest::CLAIM)
    return absl::NotFoundError("the volume is deleted and retained");
  proto::PoolCommand command;
  if (!volume->has_exclusive()) return command;
  if (request.action() == proto::ChangeWriterRequest::CLAIM)
    return make_claim_command(state, *volume, request.gateway_name());
  if (request.action() == proto::ChangeWriterRequest::YIELD && !request.gateway_name().empty() &&
      volume->exclusive().holder() == request.gateway_name() &&
      volume->exclusive().revision() <= request.known_revision()) {
    add_volume_change(state, *volume, command).clear_holder();
    add_event(command, "volume_yielded",
              fmt::format("gateway {} has no writer of volume {} left", request.gateway_name(), volume->name()));
  }
  return command;
}

Result<proto::PoolCommand> make_command(const ReplicatedState& state, const proto::ReleaseVolumeRequest& request) {
  const std::string& gateway_name = request.gateway_name();
  FEDPOOL_RETURN_IF_ERROR(validate_name(gateway_name));
  const proto::VolumeLayout* volume = find_requested_volume(state, request);
  if (volume == nullptr) return make_missing_volume_error(state, request.name());
  const std::string volume_name = format_volume_name(state, *volume);
  if (!volume->has_exclusive()) return absl::FailedPreconditionError("volume " + volume_name + " is not exclusive");
  proto::PoolCommand command;
  if (is_released(*volume, gateway_name) != request.is_cancelled()) return command;
  proto::ExclusiveState& exclusive = add_volume_change(state, *volume, command);
  auto& released = *exclusive.mutable_released_gateways();
  if (request.is_cancelled()) {
    released.erase(std::ranges::find(released, gateway_name));
    add_event(command, "volume_release_cancelled",
              fmt::format("gateway {} may write volume {} again", gateway_name, volume->name()));
    return command;
  }
  if (!exclusive.holder().empty() && exclusive.holder() != gateway_name) {
    return absl::FailedPreconditionError(
        fmt::format("volume {} is held by gateway {}, not by {}", volume_name, exclusive.holder(), gateway_name));
  }
  if (released.size() >= kMaxReleasedGatewayCount) {
    return absl::ResourceExhaustedError(fmt::format("volume {} has the maximum of {} released gateways; --cancel one",
                                                    volume_name, kMaxReleasedGatewayCount));
  }
  exclusive.add_released_gateways(gateway_name);
  exclusive.clear_holder();
  exclusive.set_needs_fence(true);
  add_event(command, "volume_released",
            fmt::format("released volume {} from gateway {}", volume->name(), gateway_name));
  return command;
}

}  // namespace fedpool::pool

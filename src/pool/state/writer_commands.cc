#include "pool/state/writer_commands.h"

#include <fmt/core.h>

#include <algorithm>

#include "base/names.h"
#include "base/test_hooks.h"
#include "base/units.h"
#include "pool/state/catalog_commands.h"
#include "replication/writer_record.h"

namespace fedpool::pool {
namespace {

using proto::ExclusiveState;
using replication::is_nbd_claimant;
using replication::kNbdClaimantId;
using Request = proto::ChangeWriterRequest;

constexpr size_t kMaxInterruptionCommandBytes = 4 * kKiB;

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

// A guest keeps its claim if its gateway has lost its state directory.
bool is_holding_gateway(const ExclusiveState& exclusive, const Request& request) {
  const uint64_t claimant_id = request.identity().claimant_id();
  return !exclusive.holder().empty() && exclusive.holder() == request.gateway_name() &&
         (replication::may_be_same_gateway(exclusive.identity(), request.identity().persistent_id()) ||
          (claimant_id != 0 && !is_nbd_claimant(claimant_id) && claimant_id == exclusive.identity().claimant_id()));
}

// A gateway of 0.5.0 does not tell whether its guest has migrated.
bool may_follow_guest(const ExclusiveState& exclusive, const Request& request) {
  if (!request.has_identity()) return exclusive.activity() == ExclusiveState::MIGRATING;
  return request.has_migrated() && exclusive.activity() != ExclusiveState::RUNNING;
}

Result<proto::PoolCommand> make_claim_command(const ReplicatedState& state, const proto::VolumeLayout& volume,
                                              const Request& request) {
  const std::string& gateway_name = request.gateway_name();
  if (const Status status = validate_name(gateway_name); !status.ok())
    return absl::PermissionDeniedError("the gateway's name is invalid: " + get_message(status));
  const ExclusiveState& stored = volume.exclusive();
  const std::string& holder = stored.holder();
  if (is_released(volume, gateway_name) && !FEDPOOL_PLANTED_BUG("exclusive.claim_after_release")) {
    return absl::PermissionDeniedError(fmt::format(
        "the exclusive volume {0} was released from gateway {1}{2}; stop its clients on {1}, and run `fedpool volume "
        "release {0} --gateway {1} --cancel`",
        format_volume_name(state, volume), gateway_name, holder.empty() ? "" : ", and is held by gateway " + holder));
  }
  const uint64_t holder_id = stored.identity().claimant_id();
  if (request.has_written() && holder_id != 0 && holder_id != request.identity().claimant_id()) {
    return absl::PermissionDeniedError(
        fmt::format("the guest has lost the exclusive volume {}; restart it", format_volume_name(state, volume)));
  }
  proto::PoolCommand command;
  const bool has_other_holder = !holder.empty() && !is_holding_gateway(stored, request);
  if (has_other_holder && !may_follow_guest(stored, request)) {
    return absl::AlreadyExistsError(fmt::format(
        "the exclusive volume {0} is held by gateway {1}{2}; stop its client or, if that host is dead, run `fedpool "
        "volume release {0} --gateway {1}`",
        format_volume_name(state, volume), holder,
        holder == gateway_name ? ", which has this gateway's name but another host or --state-dir" : ""));
  }
  // The gateway has decided between its clients on an outdated record, or its client has finished since.
  if (request.has_identity() && stored.revision() > request.known_revision()) return command;
  // A repeated claim gets a new revision too, which voids a delayed YIELD.
  ExclusiveState& exclusive = add_volume_change(state, volume, command);
  if (has_other_holder) {
    exclusive.clear_holder();
    exclusive.set_needs_fence(true);
    add_event(command, "volume_yielded",
              fmt::format("the guest of volume {} has migrated from gateway {}", volume.name(), holder));
    return command;
  }
  exclusive.set_holder(gateway_name);
  exclusive.clear_needs_fence();
  exclusive.clear_activity();
  exclusive.clear_identity();
  if (request.has_identity()) *exclusive.mutable_identity() = request.identity();
  if (holder.empty())
    add_event(command, "volume_claimed", fmt::format("gateway {} holds volume {}", gateway_name, volume.name()));
  return command;
}

// Also names the guest that writes under a claim of 0.5.0, and the NBD client that has followed another one.
proto::PoolCommand make_activity_command(const ReplicatedState& state, const proto::VolumeLayout& volume,
                                         const Request& request) {
  const ExclusiveState& stored = volume.exclusive();
  const uint64_t holder_id = stored.identity().claimant_id();
  const uint64_t claimant_id = request.identity().claimant_id();
  const bool is_other_client = holder_id != 0 && holder_id != claimant_id;
  const bool adds_identity = is_other_client ? is_nbd_claimant(holder_id) && is_nbd_claimant(claimant_id)
                                             : holder_id == 0 && request.has_written();
  proto::PoolCommand command;
  if (!request.has_identity() || (!adds_identity && (is_other_client || stored.activity() == request.activity())))
    return command;
  ExclusiveState& exclusive = add_volume_change(state, volume, command);
  exclusive.set_activity(request.activity());
  if (adds_identity) *exclusive.mutable_identity() = request.identity();
  return command;
}

bool erase_name(google::protobuf::RepeatedPtrField<std::string>& names, const std::string& name) {
  const auto position = std::ranges::find(names, name);
  if (position == names.end()) return false;
  names.erase(position);
  return true;
}

proto::PoolCommand make_admission_command(const ReplicatedState& state, const proto::VolumeLayout& volume,
                                          const std::string& gateway_name) {
  proto::PoolCommand command;
  proto::VolumeLayout& changed = *command.add_volumes() = volume;
  if (is_released(volume, gateway_name)) {
    erase_name(*changed.mutable_exclusive()->mutable_released_gateways(), gateway_name);
    changed.mutable_exclusive()->set_revision(state.get_snapshot().revision() + 1);
  }
  const bool was_refused =
      volume.has_rollback() && erase_name(*changed.mutable_rollback()->mutable_refused_gateways(), gateway_name);
  const bool was_interrupted = erase_name(*changed.mutable_interrupted_gateways(), gateway_name);
  if (!is_released(volume, gateway_name) && !was_refused && !was_interrupted) return {};
  add_event(command, "volume_release_cancelled",
            fmt::format("gateway {} may write volume {} again", gateway_name, volume.name()));
  return command;
}

Result<proto::PoolCommand> make_release_command(const ReplicatedState& state,
                                                const proto::ReleaseVolumeRequest& request) {
  const std::string& gateway_name = request.gateway_name();
  FEDPOOL_RETURN_IF_ERROR(validate_name(gateway_name));
  const proto::VolumeLayout* volume = find_requested_volume(state, request);
  if (volume == nullptr) return make_missing_volume_error(state, request.name());
  const std::string volume_name = format_volume_name(state, *volume);
  if (request.is_cancelled()) return make_admission_command(state, *volume, gateway_name);
  if (!volume->has_exclusive()) return absl::FailedPreconditionError("volume " + volume_name + " is not exclusive");
  proto::PoolCommand command;
  if (is_released(*volume, gateway_name)) return command;
  proto::ExclusiveState& exclusive = add_volume_change(state, *volume, command);
  const auto& released = exclusive.released_gateways();
  if (!exclusive.holder().empty() && exclusive.holder() != gateway_name) {
    return absl::FailedPreconditionError(
        fmt::format("volume {} is held by gateway {}, not by {}", volume_name, exclusive.holder(), gateway_name));
  }
  if (released.size() >= kMaxReleasedGatewayCount) {
    return absl::ResourceExhaustedError(fmt::format("volume {} has the maximum of {} released gateways; --cancel one",
                                                    volume_name, kMaxReleasedGatewayCount));
  }
  exclusive.add_released_gateways(gateway_name);
  if (exclusive.has_identity()) exclusive.mutable_identity()->set_claimant_id(kNbdClaimantId);
  exclusive.clear_holder();
  exclusive.set_needs_fence(true);
  add_event(command, "volume_released",
            fmt::format("released volume {} from gateway {}", volume->name(), gateway_name));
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
  if (request.action() == Request::CLAIM) return make_claim_command(state, *volume, request);
  const bool is_yield =
      request.action() == Request::YIELD && volume->exclusive().revision() <= request.known_revision();
  // The new revision voids a delayed CLAIM.
  if (is_yield && request.has_identity() && volume->exclusive().holder().empty())
    add_volume_change(state, *volume, command);
  if (!is_holding_gateway(volume->exclusive(), request)) return command;
  if (request.action() == Request::SET_ACTIVITY) return make_activity_command(state, *volume, request);
  if (is_yield) {
    add_volume_change(state, *volume, command).clear_holder();
    add_event(command, "volume_yielded",
              fmt::format("gateway {} has no writer of volume {} left", request.gateway_name(), volume->name()));
  }
  return command;
}

// The request is recorded in any case, so that a late copy of it cannot undo a later release or cancellation.
Result<proto::PoolCommand> make_command(const ReplicatedState& state, const proto::ReleaseVolumeRequest& request) {
  if (is_request_applied(state, request.request_id())) return proto::PoolCommand();
  Result<proto::PoolCommand> command = make_release_command(state, request);
  if (!command.ok() || request.request_id() == 0) return command;
  *command->mutable_header() = state.get_header();
  record_request(*command, request.request_id());
  return command;
}

proto::PoolCommand make_interruption_command(const ReplicatedState& state, Interruptions& interruptions) {
  std::erase_if(interruptions, [&](const auto& entry) {
    const auto& [volume_id, gateway_name] = entry.first;
    const proto::VolumeLayout* volume = state.find_volume(volume_id);
    // A later snapshot has the contents that the client has left.
    if (volume == nullptr || (entry.second && volume->snapshots().empty())) return true;
    return (std::ranges::count(volume->interrupted_gateways(), gateway_name) > 0) == entry.second;
  });
  proto::PoolCommand command;
  size_t byte_count = 0;
  for (const auto& [key, is_interrupted] : interruptions) {
    const auto& [volume_id, gateway_name] = key;
    if (command.volumes().empty() || VolumeId{command.volumes().rbegin()->volume_id()} != volume_id) {
      byte_count += state.find_volume(volume_id)->ByteSizeLong();
      if (!command.volumes().empty() && byte_count > kMaxInterruptionCommandBytes) break;
      *command.add_volumes() = *state.find_volume(volume_id);
    }
    auto& names = *command.mutable_volumes()->rbegin()->mutable_interrupted_gateways();
    if (!erase_name(names, gateway_name)) *names.Add() = gateway_name;
  }
  return command;
}

}  // namespace fedpool::pool

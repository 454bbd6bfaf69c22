// Moves exclusive volumes between gateways. A volume has no holder in between, and the next one is committed only once
// every majority of every shard refuses the former one. A gateway may therefore trust any record that names it.

#include "base/test_hooks.h"
#include "pool/manager/manager.h"
#include "pool/snapshots/snapshots.pb.h"
#include "pool/state/writer_commands.h"
#include "replication/writer_record.h"

namespace fedpool::pool {

Task<Status> Manager::fence_volume(const proto::VolumeLayout& volume) {
  if (context_.server.task_runner == nullptr || FEDPOOL_PLANTED_BUG("exclusive.release_without_fence"))
    co_return absl::OkStatus();
  proto::SnapshotTask task;
  task.set_kind(proto::SnapshotTask::FENCE);
  task.set_pool_id(context_.state.get_header().pool_id());
  task.set_pool_name(context_.state.get_header().name());
  *task.add_volumes() = volume;
  const Status status = co_await context_.server.task_runner->run_task(task);
  if (status.ok()) co_return status;
  co_return absl::UnknownError("the change is recorded, but a shard of the volume is not fenced: " +
                               get_message(status));
}

ResponseTask<proto::ChangeWriterRequest> Manager::handle_request(proto::ChangeWriterRequest request) {
  const ReplicatedState& state = context_.state;
  const VolumeId volume_id{request.volume_id()};
  if (!context_.server.endpoint.is_version_gate_open()) request.clear_identity();
  std::optional<uint64_t> confirmed_revision;
  while (true) {
    std::optional<proto::VolumeLayout> unconfirmed;
    bool has_removed_holder = false;
    FEDPOOL_CO_RETURN_IF_ERROR(co_await commit_change([&]() -> Result<proto::PoolCommand> {
      Result<proto::PoolCommand> command = make_command(state, request);
      if (!command.ok() || command->volumes().empty()) return command;
      if (request.action() != proto::ChangeWriterRequest::CLAIM) return command;
      has_removed_holder = command->volumes(0).exclusive().holder().empty();
      const proto::VolumeLayout& volume = *state.find_volume(volume_id);
      if (!volume.exclusive().holder().empty() || volume.exclusive().revision() == confirmed_revision) return command;
      unconfirmed = volume;
      return proto::PoolCommand();
    }));
    if (has_removed_holder) {
      request.set_known_revision(state.get_snapshot().revision());
      continue;
    }
    if (!unconfirmed) break;
    FEDPOOL_CO_RETURN_IF_ERROR((co_await confirm_catalog(context_)).status());
    if (unconfirmed->exclusive().needs_fence()) FEDPOOL_CO_RETURN_IF_ERROR(co_await fence_volume(*unconfirmed));
    confirmed_revision = unconfirmed->exclusive().revision();
  }
  const proto::VolumeLayout* volume = state.find_volume(volume_id);
  if (volume == nullptr) co_return absl::NotFoundError("the volume is deleted");
  proto::ChangeWriterRequest::Response response;
  *response.mutable_writer() = replication::make_writer_record(state.get_snapshot().revision(), *volume);
  co_return response;
}

ResponseTask<proto::ReleaseVolumeRequest> Manager::handle_request(proto::ReleaseVolumeRequest request) {
  // The loss of a release would silently readmit the gateway.
  const Confirmation confirmation =
      co_await change_catalog([&] { return make_command(context_.state, request); },
                              request.is_cancelled() ? RackRequirement::kReachableCopies : RackRequirement::kCopies);
  const proto::VolumeLayout* volume = find_requested_volume(context_.state, request);
  if (confirmation.ok() && volume != nullptr && volume->exclusive().needs_fence() && !request.is_cancelled())
    FEDPOOL_CO_RETURN_IF_ERROR(co_await fence_volume(*volume));
  co_return make_response<proto::ReleaseVolumeRequest>(confirmation);
}

}  // namespace fedpool::pool

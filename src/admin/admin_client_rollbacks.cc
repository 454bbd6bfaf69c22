#include <absl/strings/ascii.h>
#include <fmt/core.h>

#include "admin/admin_client.h"
#include "base/log.h"
#include "pool/snapshots/snapshots.pb.h"
#include "replication/volume_layout.h"

namespace fedpool::admin {

std::string format_rollback_state(const proto::VolumeRollback& rollback) {
  return absl::AsciiStrToLower(proto::VolumeRollback::State_Name(rollback.state()));
}

Task<Result<proto::VolumeRollback>> AdminClient::roll_back_volume(ExportName name, RollbackOptions options,
                                                                  std::string* warning) {
  const Result<VolumeInfo> volume = co_await get_volume(name.pool_name, name.volume_name);
  if (!volume.ok()) co_return volume.status();
  proto::VolumeRollback rollback = volume->rollback.value_or(proto::VolumeRollback());
  const bool is_joining =
      (replication::is_in_progress(rollback) || options.aborts) && rollback.snapshot_name() == name.snapshot_name;
  if (options.aborts && !is_joining)
    co_return absl::FailedPreconditionError(fmt::format("no rollback to {} is in progress", name.to_short_string()));
  const Result<SnapshotInfo> snapshot = co_await get_snapshot(name);
  // A rebuild of the pool may have lost the record of the snapshot.
  if (!snapshot.ok() && !options.aborts) co_return snapshot.status();
  proto::RollBackVolumeRequest request;
  request.set_name(volume->export_name.substr(name.pool_name.size() + 1));
  request.set_snapshot_id(snapshot.ok() ? snapshot->name.snapshot_id : 0);
  request.set_request_id(is_joining ? rollback.request_id() : runtime_.get_random().draw_id<uint64_t>());
  request.set_previous_rollback_id(rollback.rollback_id());
  request.set_discards_newer(options.discards_newer);
  request.set_aborts(options.aborts);
  if (options.discards_newer) {
    const Result<std::vector<SnapshotInfo>> snapshots = co_await list_snapshots(name.pool_name, name.volume_name);
    if (!snapshots.ok()) co_return snapshots.status();
    request.set_newest_snapshot_id(snapshots->empty() ? 0 : snapshots->back().name.snapshot_id);
  }
  std::string obstacle;
  for (bool has_started = is_joining;;) {
    const auto response = co_await call_manager(name.pool_name, request, warning);
    // The next manager continues.
    if (has_started && options.waits && absl::IsUnavailable(response.status())) {
      log_warning("{}", get_message(response.status()));
      co_await sleep_for(runtime_, 1s);
      continue;
    }
    if (!response.ok()) co_return response.status();
    if (!response->has_rollback()) continue;
    has_started = true;
    rollback = response->rollback();
    if (!options.waits || !replication::is_in_progress(rollback)) break;
    if (std::exchange(obstacle, response->obstacle()) != response->obstacle() && !obstacle.empty())
      log_warning("the rollback waits: {}", obstacle);
  }
  if (rollback.state() == proto::VolumeRollback::ABORTED && !options.aborts)
    co_return absl::FailedPreconditionError("another command or a recovery has aborted the rollback");
  co_return rollback;
}

}  // namespace fedpool::admin

#include <absl/strings/ascii.h>
#include <fmt/core.h>

#include "admin/admin_client.h"
#include "base/backoff.h"
#include "pool/snapshots/clone_commands.h"
#include "pool/snapshots/snapshots.pb.h"
#include "pool/snapshots/task_runner.h"

namespace fedpool::admin {
namespace {

constexpr Duration kMinPollInterval = 20ms;
constexpr Duration kMaxPollInterval = 2s;

}  // namespace

std::string format_source_name(const VolumeInfo& volume) {
  const proto::VolumeSource source = volume.source.value_or(proto::VolumeSource());
  return fmt::format("{}/{}@{}", source.pool_id() != 0 ? source.pool_name() : volume.pool_name, source.volume_name(),
                     source.snapshot_name());
}

std::string format_source_state(const VolumeInfo& volume) {
  return absl::AsciiStrToLower(proto::VolumeSource::State_Name(volume.source.value_or(proto::VolumeSource()).state()));
}

Task<Result<std::pair<CreateOutcome, uint64_t>>> AdminClient::clone_volume(
    ExportName snapshot_name, std::string pool_name, std::string volume_name, std::optional<uint64_t> size_bytes,
    std::string* warning, proto::VolumeSettings settings) {
  const Result<SnapshotInfo> snapshot = co_await get_snapshot(snapshot_name);
  if (!snapshot.ok()) co_return snapshot.status();
  if (snapshot->record.state() != proto::VolumeSnapshot::READY) {
    co_return absl::FailedPreconditionError(
        fmt::format("snapshot {} {}", snapshot_name.to_short_string(),
                    snapshot->record.state() == proto::VolumeSnapshot::EXPIRED ? "has expired" : "is being created"));
  }
  proto::VolumeSource source;
  source.set_volume_name(snapshot_name.volume_name);
  source.set_snapshot_id(snapshot->name.snapshot_id);
  const bool is_foreign = snapshot_name.pool_name != pool_name;
  if (is_foreign) {
    const Result<proto::PoolLayout> layout = co_await fetch_volume_layout(
        snapshot_name.pool_name, snapshot_name.volume_name + "/" + snapshot->name.unique_id);
    if (!layout.ok()) co_return layout.status();
    FEDPOOL_CO_RETURN_IF_ERROR(
        pool::check_not_encrypted(layout->name(), layout->volumes(0), snapshot_name.snapshot_name));
    source.set_pool_id(layout->pool_id());
    source.set_pool_name(snapshot_name.pool_name);
    source.set_volume_id(layout->volumes(0).volume_id());
    source.set_snapshot_name(snapshot_name.snapshot_name);
    source.set_size_bytes(snapshot->record.size_bytes());
  }
  const uint64_t clone_bytes = size_bytes.value_or(snapshot->record.size_bytes());
  const Result<CreateOutcome> outcome =
      co_await create_volume(pool_name, volume_name, clone_bytes, warning, std::move(settings), source);
  if (!outcome.ok()) co_return outcome.status();
  if (is_foreign && !endpoint_.is_version_gate_open())
    FEDPOOL_CO_RETURN_IF_ERROR(co_await hold_foreign_source(pool_name, volume_name, source, *outcome, warning));
  co_return std::pair(*outcome, clone_bytes);
}

// A manager of 0.5.0 creates a clone without a hold.
Task<Status> AdminClient::hold_foreign_source(std::string pool_name, std::string volume_name,
                                              proto::VolumeSource source, CreateOutcome outcome, std::string* warning) {
  const auto make_unconfirmed_error = [&](const Status& status) {
    return absl::UnavailableError(fmt::format(
        "volume {}/{} is created, but its snapshot may not be protected; repeat the command before you use it: {}",
        pool_name, volume_name, get_message(status)));
  };
  const Result<proto::PoolLayout> layout = co_await fetch_volume_layout(pool_name, volume_name);
  if (!layout.ok()) co_return make_unconfirmed_error(layout.status());
  const proto::VolumeLayout& clone = layout->volumes(0);
  if (clone.source().pool_id() != source.pool_id() || clone.source().snapshot_id() != source.snapshot_id() ||
      clone.source().volume_id() != source.volume_id())
    co_return absl::AbortedError(fmt::format("another request has replaced volume {}/{}", pool_name, volume_name));
  proto::SetSnapshotHoldRequest request;
  request.set_volume_name(source.volume_name());
  request.set_snapshot_id(source.snapshot_id());
  request.set_source_pool_id(source.pool_id());
  request.mutable_clone()->set_pool_id(layout->pool_id());
  request.mutable_clone()->set_volume_id(clone.volume_id());
  request.mutable_clone()->set_name(pool_name + "/" + volume_name);
  const Status status = (co_await call_manager(source.pool_name(), std::move(request), warning)).status();
  if (status.ok()) co_return status;
  const bool is_refused =
      absl::IsNotFound(status) || absl::IsFailedPrecondition(status) || absl::IsResourceExhausted(status);
  if (!is_refused || outcome != CreateOutcome::kCreated) co_return make_unconfirmed_error(status);
  const std::string unique_id = make_unique_volume_id(PoolId{layout->pool_id()}, VolumeId{clone.volume_id()});
  const Status deletion = co_await delete_volume(pool_name, volume_name + "/" + unique_id);
  co_return deletion.ok() ? status : make_unconfirmed_error(status);
}

Task<Status> AdminClient::flatten_volume(std::string pool_name, std::string volume_name, bool waits,
                                         std::string* warning) {
  const Result<VolumeInfo> volume = co_await get_volume(pool_name, volume_name);
  if (!volume.ok()) co_return volume.status();
  // With its ID, so that no repetition acts on a later volume of that name.
  proto::FlattenVolumeRequest request;
  request.set_name(volume->export_name.substr(pool_name.size() + 1));
  FEDPOOL_CO_RETURN_IF_ERROR((co_await call_manager(pool_name, request, warning)).status());
  if (!waits) co_return absl::OkStatus();
  for (int poll_count = 0;; ++poll_count) {
    if (poll_count > 0)
      co_await sleep_for(runtime_, compute_backoff(kMinPollInterval, kMaxPollInterval, poll_count - 1));
    const Result<VolumeInfo> current = co_await get_volume(pool_name, request.name());
    if (current.ok() && current->source && current->source->state() == proto::VolumeSource::FLATTENED)
      co_return current->source->has_lost_blocks() ? pool::make_lost_blocks_error() : absl::OkStatus();
    // The manager refuses this once the volume is deleted.
    const auto response = co_await call_manager(pool_name, request);
    if (absl::IsNotFound(response.status()) || absl::IsFailedPrecondition(response.status()))
      co_return response.status();
    if (response.ok() && !response->data_loss().empty()) {
      co_return absl::DataLossError("the flattening continues once this block is readable or overwritten: " +
                                    response->data_loss());
    }
  }
}

}  // namespace fedpool::admin

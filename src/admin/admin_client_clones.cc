#include <absl/strings/ascii.h>
#include <fmt/core.h>

#include "admin/admin_client.h"
#include "base/backoff.h"
#include "pool/snapshots/snapshots.pb.h"

namespace fedpool::admin {
namespace {

constexpr Duration kMinPollInterval = 20ms;
constexpr Duration kMaxPollInterval = 2s;

}  // namespace

std::string format_source_name(const VolumeInfo& volume) {
  const proto::VolumeSource source = volume.source.value_or(proto::VolumeSource());
  return fmt::format("{}/{}@{}", volume.pool_name, source.volume_name(), source.snapshot_name());
}

std::string format_source_state(const VolumeInfo& volume) {
  return absl::AsciiStrToLower(proto::VolumeSource::State_Name(volume.source.value_or(proto::VolumeSource()).state()));
}

Task<Result<std::pair<CreateOutcome, uint64_t>>> AdminClient::clone_volume(
    ExportName snapshot_name, std::string pool_name, std::string volume_name, std::optional<uint64_t> size_bytes,
    std::string* warning, proto::VolumeSettings settings) {
  if (snapshot_name.pool_name != pool_name) {
    co_return absl::InvalidArgumentError(
        fmt::format("a clone must be in the pool of its snapshot, {}, not in {}; copy the snapshot's export instead",
                    snapshot_name.pool_name, pool_name));
  }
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
  const uint64_t clone_bytes = size_bytes.value_or(snapshot->record.size_bytes());
  const Result<CreateOutcome> outcome =
      co_await create_volume(pool_name, volume_name, clone_bytes, warning, std::move(settings), source);
  if (!outcome.ok()) co_return outcome.status();
  co_return std::pair(*outcome, clone_bytes);
}

Task<Status> AdminClient::flatten_volume(std::string pool_name, std::string volume_name, bool waits,
                                         std::string* warning) {
  const Result<VolumeInfo> volume = co_await get_volume(pool_name, volume_name);
  if (!volume.ok()) co_return volume.status();
  // With its ID, so that no repetition acts on a later volume of that name.
  proto::FlattenVolumeRequest request;
  request.set_name(volume->export_name.substr(pool_name.size() + 1));
  FEDPOOL_CO_RETURN_IF_ERROR((co_await call_manager(pool_name, request, warning)).status());
  for (int poll_count = 0; waits; ++poll_count) {
    const Result<VolumeInfo> current = co_await get_volume(pool_name, request.name());
    if (current.ok() && current->source && current->source->state() == proto::VolumeSource::FLATTENED) break;
    co_await sleep_for(runtime_, compute_backoff(kMinPollInterval, kMaxPollInterval, poll_count));
    // The manager refuses this once the volume is deleted, or its source is lost.
    Status status = (co_await call_manager(pool_name, request)).status();
    if (absl::IsNotFound(status) || absl::IsFailedPrecondition(status)) co_return status;
  }
  co_return absl::OkStatus();
}

}  // namespace fedpool::admin

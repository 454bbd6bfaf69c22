#include <fmt/core.h>

#include <algorithm>

#include "admin/admin_client.h"
#include "pool/snapshots/snapshots.pb.h"

namespace fedpool::admin {
namespace {

SnapshotInfo make_snapshot_info(const proto::PoolLayout& pool, const proto::VolumeLayout& volume,
                                const proto::VolumeSnapshot& record) {
  return {{pool.name(), volume.name(), make_unique_volume_id(PoolId{pool.pool_id()}, VolumeId{volume.volume_id()}),
           record.name(), record.snapshot_id()},
          record};
}

std::vector<SnapshotInfo> make_snapshot_infos(const proto::PoolLayout& pool) {
  std::vector<SnapshotInfo> infos;
  for (const proto::VolumeLayout& volume : pool.volumes()) {
    for (const proto::VolumeSnapshot& record : volume.snapshots())
      infos.push_back(make_snapshot_info(pool, volume, record));
  }
  std::ranges::sort(infos, {},
                    [](const SnapshotInfo& info) { return std::tie(info.name.volume_name, info.name.snapshot_id); });
  return infos;
}

}  // namespace

Task<Result<std::vector<SnapshotInfo>>> AdminClient::create_snapshots(std::vector<ExportName> names, bool is_expendable,
                                                                      std::string* warning) {
  if (names.empty()) co_return absl::InvalidArgumentError("the request names no snapshot");
  const std::string& pool_name = names.front().pool_name;
  proto::CreateSnapshotRequest request;
  request.set_request_id(runtime_.get_random().draw_id<uint64_t>());
  request.set_is_expendable(is_expendable);
  proto::LayoutSelection selection;
  selection.set_omits_shards(true);
  for (const ExportName& name : names) {
    if (name.pool_name != pool_name) {
      co_return absl::InvalidArgumentError(
          fmt::format("the snapshots of one instant must be in one pool, not in {} and {}", pool_name, name.pool_name));
    }
    if (!name.unique_id.empty())
      co_return absl::InvalidArgumentError(fmt::format("the new snapshot {} cannot have an ID yet", name.to_string()));
    proto::CreateSnapshotRequest::Target& target = *request.add_targets();
    target.set_volume_name(name.volume_name);
    target.set_snapshot_name(name.snapshot_name);
    selection.add_volume_names(name.volume_name);
  }
  const auto response = co_await call_manager(pool_name, std::move(request), warning);
  if (!response.ok()) co_return response.status();
  const Result<proto::PoolLayout> layout = co_await fetch_current_layout(pool_name, std::move(selection));
  if (!layout.ok())
    co_return absl::UnavailableError("the snapshots were taken, but cannot be listed: " + get_message(layout.status()));
  std::vector<SnapshotInfo> infos = make_snapshot_infos(*layout);
  std::erase_if(infos, [&](const SnapshotInfo& info) { return info.name.snapshot_id != response->snapshot_id(); });
  co_return infos;
}

Task<Result<SnapshotInfo>> AdminClient::get_snapshot(ExportName name) {
  const Result<std::vector<SnapshotInfo>> snapshots = co_await list_snapshots(name.pool_name, name.volume_name);
  if (!snapshots.ok()) co_return snapshots.status();
  for (const SnapshotInfo& snapshot : *snapshots) {
    if (snapshot.name.snapshot_name == name.snapshot_name &&
        (name.unique_id.empty() || snapshot.name.to_string() == name.to_string()))
      co_return snapshot;
  }
  co_return absl::NotFoundError(fmt::format("snapshot {} does not exist", name.to_string()));
}

Task<Result<std::vector<SnapshotInfo>>> AdminClient::list_snapshots(std::string pool_name, std::string volume_name) {
  proto::LayoutSelection selection;
  selection.set_has_all_volumes(true);
  selection.set_omits_shards(true);
  Task<Result<proto::PoolLayout>> query =
      volume_name.empty() ? fetch_current_layout(pool_name, selection) : fetch_volume_layout(pool_name, volume_name);
  const Result<proto::PoolLayout> layout = co_await query;
  if (!layout.ok()) co_return layout.status();
  co_return make_snapshot_infos(*layout);
}

Task<Status> AdminClient::delete_snapshot(ExportName name, std::string* warning, bool is_forced) {
  const Result<SnapshotInfo> snapshot = co_await get_snapshot(name);
  if (!snapshot.ok()) co_return snapshot.status();
  proto::DeleteSnapshotRequest request;
  request.set_is_forced(is_forced);
  request.set_volume_name(name.volume_name);
  request.set_snapshot_id(snapshot->name.snapshot_id);
  co_return (co_await call_manager(name.pool_name, std::move(request), warning)).status();
}

Task<Status> AdminClient::set_snapshot_hold(ExportName name, bool is_held, std::string* warning) {
  const Result<SnapshotInfo> snapshot = co_await get_snapshot(name);
  if (!snapshot.ok()) co_return snapshot.status();
  proto::SetSnapshotHoldRequest request;
  request.set_volume_name(name.volume_name);
  request.set_snapshot_id(snapshot->name.snapshot_id);
  request.set_is_held(is_held);
  request.set_request_id(runtime_.get_random().draw_id<uint64_t>());
  co_return (co_await call_manager(name.pool_name, std::move(request), warning)).status();
}

}  // namespace fedpool::admin

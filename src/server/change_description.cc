#include "server/change_description.h"

#include <fmt/format.h>

#include "base/names.h"
#include "directory/directory.pb.h"
#include "membership/gateway_access.h"
#include "pool/keys.pb.h"
#include "pool/recovery.pb.h"
#include "pool/snapshots/snapshots.pb.h"
#include "pool/writers.pb.h"
#include "rpc/endpoint.h"
#include "server/rollback_detector.pb.h"
#include "server/server.pb.h"

namespace fedpool::server {
namespace {

using Description = std::optional<std::string>;
using PoolNameLookup = std::function<std::string(PoolId)>;

Description describe_request(const proto::CreateDirectoryRequest& /*request*/) { return "cluster init"; }

Description describe_request(const proto::SetDrainRequest& request) {
  return request.is_draining() ? "server drain" : "server drain cancel=true";
}

Description describe_request(const proto::ConfirmDiskRequest& /*request*/) { return "server confirm"; }

Description describe_request(const proto::ClaimKeyOwnershipRequest& /*request*/) { return "key adopt"; }

Description describe_request(const proto::SetMaintenanceRequest& request) {
  if (request.rack().empty() && request.server_ids().empty()) return std::nullopt;
  return fmt::format("server maintenance rack={} ids={:016x} duration_ms={}", request.rack(),
                     fmt::join(request.server_ids(), ","), request.duration_ms());
}

Description describe_request(const proto::ForgetServersRequest& request) {
  return fmt::format("{} ids={:016x}", request.should_fence() ? "cluster recover" : "server remove",
                     fmt::join(request.server_ids(), ","));
}

Description describe_request(const proto::SetGatewayGenerationRequest& request) {
  if (request.generation() == 0 && !request.is_for_credential()) return std::nullopt;
  return fmt::format("gateway {} name={}",
                     membership::is_revoked_generation(request.generation()) ? "revoke" : "credential", request.name());
}

Description describe_request(const proto::CreatePoolRequest& request) {
  return request.is_dry_run() ? Description() : "pool create pool=" + request.name();
}

std::string describe_settings(const auto& change) {
  std::string labels;
  for (const proto::Label& label : change.labels()) labels += " label=" + quote_text(label.key() + "=" + label.value());
  return labels + (change.has_max_iops() ? fmt::format(" max_iops={}", change.max_iops()) : "") +
         (change.has_max_bandwidth() ? fmt::format(" max_bandwidth={}", change.max_bandwidth()) : "");
}

Description describe_request(const proto::SetPoolTargetRequest& request) {
  std::string fields;
  if (request.has_capacity_bytes()) fields += fmt::format(" capacity_bytes={}", request.capacity_bytes());
  if (request.has_iops()) fields += fmt::format(" iops={}", request.iops());
  if (request.has_p99_us()) fields += fmt::format(" p99_us={}", request.p99_us());
  if (request.has_copies()) fields += fmt::format(" copies={}", request.copies());
  if (request.has_write_percent()) fields += fmt::format(" write_percent={}", request.write_percent());
  if (request.has_request_bytes()) fields += fmt::format(" request_bytes={}", request.request_bytes());
  fields += describe_settings(request);
  if (request.has_snapshot_limit_bytes())
    fields += fmt::format(" snapshot_limit_bytes={}", request.snapshot_limit_bytes());
  return fields.empty() || request.is_dry_run() ? Description() : "pool set" + fields;
}

Description describe_request(const proto::RecoverPoolRequest& /*request*/) { return "cluster recover"; }

Description describe_request(const proto::DeletePoolRequest& request) {
  return fmt::format("pool delete force={}", request.is_forced());
}

std::string describe_volume_settings(const proto::VolumeSettings& settings) {
  return describe_settings(settings) +
         (settings.has_is_exclusive() ? fmt::format(" exclusive={}", settings.is_exclusive()) : "");
}

Description describe_request(const proto::ReleaseVolumeRequest& request) {
  return fmt::format("volume release cancel={} volume={} gateway={}", request.is_cancelled(), request.name(),
                     request.gateway_name());
}

Description describe_request(const proto::CreateVolumeRequest& request) {
  const std::string action = request.has_source()
                                 ? fmt::format("clone source={} snapshot_id={}", request.source().volume_name(),
                                               request.source().snapshot_id())
                                 : "create";
  return fmt::format("volume {} volume={} size_bytes={}{}", action, request.name(), request.size_bytes(),
                     describe_volume_settings(request.settings()));
}

Description describe_request(const proto::SetVolumeRequest& request) {
  return fmt::format("volume set volume={}{}", request.name(), describe_volume_settings(request.settings()));
}

Description describe_request(const proto::ResizeVolumeRequest& request) {
  return fmt::format("volume resize volume={} size_bytes={}", request.name(), request.size_bytes());
}

Description describe_request(const proto::DeleteVolumeRequest& request) {
  return fmt::format("volume delete force={} volume={}{}", request.is_forced(), request.name(),
                     request.retention_ms() == 0 ? "" : fmt::format(" retention_ms={}", request.retention_ms()));
}

Description describe_request(const proto::RestoreVolumeRequest& request) {
  return "volume restore volume=" + request.name();
}

Description describe_request(const proto::CreateSnapshotRequest& request) {
  std::string description = fmt::format("snapshot create expendable={}", request.is_expendable());
  for (const proto::CreateSnapshotRequest::Target& target : request.targets())
    description += fmt::format(" snapshot={}@{}", target.volume_name(), target.snapshot_name());
  return description;
}

Description describe_request(const proto::DeleteSnapshotRequest& request) {
  return fmt::format("snapshot delete {}volume={} {}", request.is_forced() ? "force=true " : "", request.volume_name(),
                     request.has_snapshot_id() ? fmt::format("snapshot_id={}", request.snapshot_id())
                                               : "snapshot=" + request.snapshot_name());
}

Description describe_request(const proto::SetSnapshotHoldRequest& request) {
  if (request.has_clone()) {
    return fmt::format("snapshot hold volume={} snapshot_id={} clone={}", request.volume_name(), request.snapshot_id(),
                       request.clone().name());
  }
  return fmt::format("snapshot {} volume={} snapshot_id={}", request.is_held() ? "hold" : "release",
                     request.volume_name(), request.snapshot_id());
}

Description describe_request(const proto::RollBackVolumeRequest& request) {
  return fmt::format("volume rollback abort={} discard_newer={} volume={} snapshot_id={}", request.aborts(),
                     request.discards_newer(), request.name(), request.snapshot_id());
}

Description describe_request(const proto::FlattenVolumeRequest& request) {
  return "volume flatten volume=" + request.name();
}

Description describe_request(const proto::IssueCredentialRequest& request) {
  return "credential issue identity=" + request.identity();
}

Description describe_request(const proto::RevokeCredentialRequest& request) {
  return "credential revoke identity=" + request.identity();
}

template <typename Request>
Description describe_body(ByteSpan body, const PoolNameLookup& get_pool_name) {
  Request request;
  if (!request.ParseFromArray(body.data(), static_cast<int>(body.size()))) return std::nullopt;
  Description description = describe_request(request);
  if constexpr (requires { request.pool_id(); }) {
    if (description) *description += " pool=" + get_pool_name(PoolId{request.pool_id()});
  }
  return description;
}

template <typename... Requests>
auto make_describers() {
  return std::map{std::pair(rpc::get_method_id<Requests>(), &describe_body<Requests>)...};
}

}  // namespace

Description describe_change(uint32_t method_id, ByteSpan body, const PoolNameLookup& get_pool_name) {
  static const auto kDescribers =
      make_describers<proto::CreateSnapshotRequest, proto::DeleteSnapshotRequest, proto::SetSnapshotHoldRequest,
                      proto::CreateDirectoryRequest, proto::SetDrainRequest, proto::ForgetServersRequest,
                      proto::SetGatewayGenerationRequest, proto::CreatePoolRequest, proto::SetPoolTargetRequest,
                      proto::DeletePoolRequest, proto::CreateVolumeRequest, proto::ResizeVolumeRequest,
                      proto::SetVolumeRequest, proto::DeleteVolumeRequest, proto::IssueCredentialRequest,
                      proto::RevokeCredentialRequest, proto::ConfirmDiskRequest, proto::RecoverPoolRequest,
                      proto::SetMaintenanceRequest, proto::ReleaseVolumeRequest, proto::RestoreVolumeRequest,
                      proto::FlattenVolumeRequest, proto::RollBackVolumeRequest, proto::ClaimKeyOwnershipRequest>();
  const auto describer = kDescribers.find(method_id);
  return describer == kDescribers.end() ? std::nullopt : describer->second(body, get_pool_name);
}

}  // namespace fedpool::server

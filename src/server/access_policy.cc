#include "server/access_policy.h"

#include "base/log.h"
#include "consensus/consensus.pb.h"
#include "directory/directory.pb.h"
#include "membership/gateway_access.h"
#include "pool/keys.pb.h"
#include "pool/snapshots/snapshots.pb.h"
#include "pool/writers.pb.h"
#include "replication/replication.pb.h"
#include "replication/stored_bytes.pb.h"
#include "server/change_description.h"
#include "server/server.pb.h"

namespace fedpool::server {
namespace {

template <typename... Requests>
bool is_one_of(uint32_t method_id) {
  return ((method_id == rpc::get_method_id<Requests>()) || ...);
}

bool is_gateway_method(uint32_t method_id) {
  const bool is_data_path =
      is_one_of<proto::FenceRequest, proto::TurnRequest, proto::SealRequest, proto::ExchangeConfigRequest,
                proto::ReportTrafficRequest, proto::ChangeWriterRequest, proto::RegisterKeyRequest>(method_id);
  const bool is_lookup = is_one_of<proto::GetPoolLayoutRequest, proto::FindPoolRequest, proto::ListDirectoryRequest,
                                   proto::FindLeaderRequest, proto::GetClusterRecordRequest, proto::GetRacksRequest,
                                   proto::ListRackRequest>(method_id);
  const bool is_monitoring =
      is_one_of<proto::GetPoolStatusRequest, proto::RelayPoolStatusRequest, proto::ListPoolEventsRequest,
                proto::GetDrainStatusRequest, proto::GetPoolSloRequest, proto::ListAttachmentsRequest,
                proto::GetUsageRequest, proto::GetStoredBytesRequest, proto::ListGatewaysRequest,
                proto::ClassifyVolumesRequest, proto::GetKeyOwnershipRequest>(method_id);
  const bool is_task_runner = is_one_of<proto::PollTasksRequest, proto::FinishTaskRequest>(method_id);
  return is_data_path || is_task_runner || is_lookup || is_monitoring;
}

// A gateway or command of 0.5.0 starts each destruction of keys with this query, and then requires no proof.
bool is_unproven_key_audit(const rpc::Link& link, uint32_t method_id, ByteSpan body) {
  proto::FindPoolRequest request;
  return link.get_version().protocol_version < rpc::kGatedProtocolVersion && !link.get_peer_identity().name.empty() &&
         is_one_of<proto::FindPoolRequest>(method_id) &&
         request.ParseFromArray(body.data(), static_cast<int>(body.size())) && request.pool_id() != 0 &&
         !request.is_stale_allowed();
}

}  // namespace

Status ServerAccessPolicy::admit_peer(const rpc::PeerIdentity& peer) const {
  if (!peer.is_gateway && !peer.is_gateway_api) return absl::OkStatus();
  const uint32_t generation = get_generation_(peer.name);
  const bool is_revoked = peer.credential_generation ? *peer.credential_generation < generation
                                                     : membership::is_revoked_generation(generation);
  return is_revoked ? membership::make_revocation_error(peer.name) : Status();
}

Status ServerAccessPolicy::admit_request(const rpc::LinkPtr& link, uint32_t method_id, ByteSpan body) const {
  const rpc::PeerIdentity& peer = link->get_peer_identity();
  FEDPOOL_RETURN_IF_ERROR(admit_peer(peer));
  if (peer.is_gateway && !is_gateway_method(method_id)) {
    return absl::PermissionDeniedError("a gateway may not make this request, which needs the cluster secret");
  }
  if (is_unproven_key_audit(*link, method_id, body))
    return absl::FailedPreconditionError("only fedpool 0.6.0 or later may destroy keys; upgrade this program");
  if (peer.is_gateway && observe_contact_ && is_one_of<proto::GetClusterRecordRequest>(method_id))
    observe_contact_(*link);
  if (const std::optional<std::string> change = describe_change(method_id, body, get_pool_name_)) {
    log_info("audit: caller={} address={} requests: {}", peer.name.empty() ? "unnamed" : peer.name,
             link->get_peer_address(), *change);
  }
  return absl::OkStatus();
}

}  // namespace fedpool::server

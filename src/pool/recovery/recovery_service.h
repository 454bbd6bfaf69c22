#pragma once

#include "pool/pool_service.h"
#include "pool/recovery.pb.h"

namespace fedpool::pool {

// Serves the methods of pool/recovery.proto on one server. The references must outlive the service.
class RecoveryService {
 public:
  RecoveryService(const ServerContext& server, const MemberAgent& agent, const PoolService& pools,
                  store::MetadataStore& metadata);

 private:
  ResponseTask<proto::InspectServerRequest> handle_request(proto::InspectServerRequest request);
  ResponseTask<proto::FindRemovedServersRequest> handle_request(proto::FindRemovedServersRequest request);
  ResponseTask<proto::InspectPoolRequest> handle_request(proto::InspectPoolRequest request);
  ResponseTask<proto::SaveRecoveryPlanRequest> handle_request(proto::SaveRecoveryPlanRequest request);
  ResponseTask<proto::RecoverPoolRequest> handle_request(proto::RecoverPoolRequest request);

  const ServerContext& server_;
  const MemberAgent& agent_;
  const PoolService& pools_;
  store::MetadataStore& metadata_;
  std::vector<rpc::Registration> registrations_;
};

}  // namespace fedpool::pool

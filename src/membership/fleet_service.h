#pragma once

#include "membership/failure_detector.h"
#include "membership/rack_mirror.h"
#include "membership/view_storage.h"
#include "rpc/method_set.h"

namespace fedpool::membership {

// Serves the methods of membership.proto, which FleetClient calls.
class FleetService {
 public:
  FleetService(Runtime& runtime, rpc::Endpoint& endpoint, FleetView& view, FailureDetector& detector,
               const RackMirror& mirror, ViewStorage& storage);

 private:
  rpc::ResponseTask<proto::GetClusterRecordRequest> handle_request(proto::GetClusterRecordRequest request);
  rpc::ResponseTask<proto::GetRacksRequest> handle_request(proto::GetRacksRequest request);
  rpc::ResponseTask<proto::ListRackRequest> handle_request(proto::ListRackRequest request);
  rpc::ResponseTask<proto::ForgetServersRequest> handle_request(proto::ForgetServersRequest request);
  rpc::ResponseTask<proto::SetMaintenanceRequest> handle_request(proto::SetMaintenanceRequest request);

  Runtime& runtime_;
  FleetView& view_;
  FailureDetector& detector_;
  const RackMirror& mirror_;
  ViewStorage& storage_;
  std::vector<rpc::Registration> registrations_;
};

}  // namespace fedpool::membership

#pragma once

#include "membership/failure_detector.h"
#include "membership/rack_mirror.h"

namespace fedpool::membership {

// Serves the methods of membership.proto, which FleetClient calls.
class FleetService {
 public:
  FleetService(Runtime& runtime, rpc::Endpoint& endpoint, FleetView& view, FailureDetector& detector,
               const RackMirror& mirror);

 private:
  template <typename Request>
  using Reply = Task<Result<typename Request::Response>>;

  template <typename Request>
  void serve_method(rpc::Endpoint& endpoint);

  Reply<proto::GetClusterRecordRequest> handle_request(proto::GetClusterRecordRequest request);
  Reply<proto::GetRacksRequest> handle_request(proto::GetRacksRequest request);
  Reply<proto::ListRackRequest> handle_request(proto::ListRackRequest request);
  Reply<proto::ForgetServersRequest> handle_request(proto::ForgetServersRequest request);

  Runtime& runtime_;
  FleetView& view_;
  FailureDetector& detector_;
  const RackMirror& mirror_;
  std::vector<rpc::Registration> registrations_;
};

}  // namespace fedpool::membership

#pragma once

// A member's handling of the requests of gateways.

#include "replication/member.h"
#include "replication/replication.pb.h"
#include "replication/wire.h"

namespace fedpool::replication {

// Serves a write, read, probe or release frame and sends the reply.
Task<> serve_frame(MemberPtr member, rpc::LinkPtr link, Request request);

Task<Result<proto::FenceRequest::Response>> serve_fence(Member& member, proto::FenceRequest request, rpc::LinkPtr link);
Task<Result<proto::TurnRequest::Response>> serve_turn(Member& member, proto::TurnRequest request);
Task<Result<proto::SealRequest::Response>> serve_seal(Member& member, proto::SealRequest request);
Task<Result<proto::ExchangeConfigRequest::Response>> serve_exchange_config(Member& member,
                                                                           proto::ExchangeConfigRequest request);

// Stores the member's config in `response` if it is newer than `config`, and returns whether it is.
template <typename Response>
bool attach_newer_config(const Member& member, const proto::ShardConfig& config, Response& response) {
  if (member.get_quorum() && member.get_config().number() > config.number()) {
    *response.mutable_newer_config() = member.get_config();
  }
  return response.has_newer_config();
}

Status make_inactive_error(GrantId grant_id);

}  // namespace fedpool::replication

#pragma once

#include "replication/layout.pb.h"
#include "rpc/endpoint.h"

// Gateways relay configs, so that I/O continues without a manager. They may not create or change one.
namespace fedpool::replication {

class Member;

// Call on each config that is sent to a gateway.
void sign_config(const rpc::Endpoint& endpoint, proto::ShardConfig& config);

// Applies `config` if a server has signed it with a present secret. Otherwise fetches the configs of the servers that
// it names, because the signature may precede a rotation.
Task<> apply_relayed_config(Member& member, proto::ShardConfig config);

}  // namespace fedpool::replication

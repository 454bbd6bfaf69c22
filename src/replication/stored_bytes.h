#pragma once

#include <functional>

#include "replication/member.h"
#include "replication/stored_bytes.pb.h"
#include "rpc/method_set.h"

namespace fedpool::replication {

// `find_member` returns null for an unknown grant.
rpc::ResponseTask<proto::GetStoredBytesRequest> serve_stored_bytes(std::function<MemberPtr(GrantId)> find_member,
                                                                   proto::GetStoredBytesRequest request);

}  // namespace fedpool::replication

#pragma once

// How a rebooted member resumes under its old config if no manager readmits it. See docs/internals/recovery.md.

#include "replication/member.h"
#include "replication/replication.pb.h"

namespace fedpool::replication {

// Runs until it is cancelled.
Task<> run_resumption(Member& member);

Task<Result<proto::ExchangeEpochRequest::Response>> serve_exchange_epoch(Member& member,
                                                                         proto::ExchangeEpochRequest request);

}  // namespace fedpool::replication

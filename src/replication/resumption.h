#pragma once

// How a rebooted member resumes under its old config if no manager readmits it. See docs/internals/replication.md.

#include "replication/epoch.h"
#include "replication/member.h"
#include "replication/replication.pb.h"

namespace fedpool::replication {

// Runs until it is cancelled.
Task<> run_resumption(Member& member);

Task<Result<proto::ExchangeEpochRequest::Response>> serve_exchange_epoch(Member& member,
                                                                         proto::ExchangeEpochRequest request);

// Whether `member` is unverified, and a gateway may count it in a read-only fence.
[[nodiscard]] inline bool grants_read_only_epochs(Member& member) {
  return (member.is_read_only() || (member.is_standby() && member.is_unverified())) &&
         is_below_read_only_limit(get_next_generation(member.get_epoch_record().load_epoch()));
}

}  // namespace fedpool::replication

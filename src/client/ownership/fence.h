#pragma once

#include <vector>

#include "client/ownership/ownership.h"
#include "client/ownership/settlement_plan.h"

namespace fedpool::client {

struct FenceOptions {
  Duration retry_delay;    // From then on the round continues only while a majority needs a member that is slow.
  bool is_forced = false;  // Depose a connected owner instead of waiting for its handover.
};

struct FenceResult : FenceReports {
  bool has_quorum = false;
  bool has_control_block = false;  // On any member.
  // A member waits for the owner of a lower epoch to hand over.
  bool is_blocked = false;
  uint64_t owner_gateway_id = 0;  // Of a connected owner that a refusal has named.
};

// Asks every member once to grant the epoch of `ownership`, and merges their commit states into the owner's.
Task<FenceResult> fence_members(Ownership& ownership, FenceOptions options);

// Returns whether the member has merged the owner's commit state, in memory.
Task<bool> send_commit_state(Ownership& ownership, size_t member_index);

// Stores `commit_state` durably on a majority, and on the other members if they respond, and then merges it into the
// owner's. Fails with kResourceExhausted if only space is lacking. See proto::SealRequest for `first_released_block`.
Task<Status> seal_members(Ownership& ownership, const replication::CommitState& commit_state,
                          uint64_t first_released_block = 0);

// Stores `record` durably on a write quorum. Fails as a QuorumWrite with `deadline`.
Task<Status> store_last_writer(Ownership& ownership, const replication::LastWriter& record, TimePoint deadline);

// Stores the owner's commit state on each uninformed member that replies, until the epoch ends.
Task<> inform_members(Ownership& ownership);

}  // namespace fedpool::client

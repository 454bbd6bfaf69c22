#pragma once

// A member that leaves a config may have the only intact copy of a block that is corrupt on the replicas. It stays a
// salvage source, and keeps its grant, until each replica has repaired its blocks or has found that it cannot help.
// A corrupt or unreadable copy may still help, because disk faults can end. A removed server may return, so only a
// recovery gives a source up.

#include "pool/reconciler/observations.h"

namespace fedpool::pool {

// The required_converged_number of a salvage source.
inline constexpr uint64_t kSalvageConvergedNumber = UINT64_MAX;

bool is_salvage_source(const proto::ShardRecord& shard, const Observations& observations,
                       const proto::GrantRecord& record);

// Whether `record` is a salvage source that can repair no block at present.
bool is_searched_salvage_source(const proto::ShardRecord& shard, const Observations& observations,
                                const proto::GrantRecord& record);

// Call with a new config, while the records of the members that it omits are still ACTIVE.
void update_salvage_sources(proto::ShardRecord& shard, const Observations& observations,
                            const replication::ShardQuorum& quorum);

// Whether a salvage source of the config has another address, is none any more, or is REMOVED, as 0.5.0 marked it after
// `server remove`. An owner waits for each.
bool are_salvage_sources_outdated(const proto::ShardRecord& shard, const Observations& observations);

}  // namespace fedpool::pool

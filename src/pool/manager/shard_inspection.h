#pragma once

#include "pool/member.pb.h"
#include "pool/reconciler/observations.h"
#include "pool/server_context.h"

namespace fedpool::pool {

// Makes `observations` show the members of `quorum` as `reports` do. Call it before each shard is evaluated.
void add_member_views(Observations& observations, const replication::ShardQuorum& quorum,
                      const std::map<ServerId, proto::MemberReport>& reports);

// Asks the members which shards can serve reads and writes, and adds that to `status`. For a pool whose manager is
// absent or cannot act. `layout` may be outdated, and needs no volumes. Returns within half a second.
Task<> inspect_shards(const ServerContext& server, proto::PoolLayout layout,
                      std::function<const proto::VolumeLayout*(VolumeId)> find_volume, proto::PoolStatus& status);

// The same for a pool without a reachable voter, from the `part` that this member stores. The result has only the
// state, the reasons and the shard counts.
Task<Result<proto::PoolStatus>> inspect_shards_as_member(const ServerContext& server, proto::LayoutPart part);

}  // namespace fedpool::pool

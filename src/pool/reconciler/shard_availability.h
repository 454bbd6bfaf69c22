#pragma once

#include "pool/reconciler/observations.h"

namespace fedpool::pool {

// What a shard can serve, from best to worst.
enum class ShardAvailability {
  kWritable,
  kReadOnly,
  // Serves again once enough members are reachable and have caught up.
  kNoQuorum,
  // Enough members run, but an old disk on a rebooted one could hide an acknowledged write. Serves again after
  // `server confirm`, or once the other holders of such a write return.
  kUnconfirmed,
  // Acknowledged writes may have existed only on REMOVED members and old disks. Serves again after `cluster recover`.
  kLost,
};

ShardAvailability get_shard_availability(const replication::ShardQuorum& quorum, const Observations& observations);

// Whether the shard stays unreadable even if every member returns that is not REMOVED.
bool needs_loss_acceptance(const replication::ShardQuorum& quorum, const Observations& observations);

// Whether an acknowledged write may exist only on REMOVED members, old disks and `lost`.
bool may_lack_writes(const replication::ShardQuorum& quorum, replication::MemberSet lost = {});

// Returns `config` as it is once a manager has readmitted the restarted members, and has recorded their disk states.
proto::ShardConfig predict_config(proto::ShardConfig config, const Observations& observations);

}  // namespace fedpool::pool

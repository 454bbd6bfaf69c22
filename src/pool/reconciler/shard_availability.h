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
  // Acknowledged writes may have existed only on removed servers and old disks. Serves again after `pool accept-loss`.
  kLost,
};

ShardAvailability get_shard_availability(const replication::ShardQuorum& quorum, const Observations& observations);

// Whether the shard stays unreadable even if every server returns that is not removed.
bool needs_operator(const replication::ShardQuorum& quorum, const Observations& observations);

// Whether removed servers that still run complete a majority, from which a repair gets every write.
bool has_removed_sources(const replication::ShardQuorum& quorum, const Observations& observations);
// Whether `pool accept-loss` applies to the shard.
bool has_loss_to_accept(const replication::ShardQuorum& quorum, const Observations& observations);

}  // namespace fedpool::pool

#pragma once

// The rules that reconcile_pool() applies to each shard, in this order.

#include "pool/shard_editor.h"

namespace fedpool::pool {

// Drops the intents that a ledger rejected or whose server fell silent, and the records of finished releases.
void settle_intents(ShardEditor& editor);
// For a shard without a config: demands its first grants, and makes its first config once they are held.
void place_shard(ShardEditor& editor);
// Rejoins restarted servers, drops removed ones that block the others, and starts a sync after a silence.
void admit_members(ShardEditor& editor);
// Completes the pending sync or move, or cancels a move that cannot complete or is no longer needed.
void finish_move(ShardEditor& editor);
// Starts a move with the held intents, and demands replicas for those that are missing or must leave.
void update_replicas(ShardEditor& editor);
// Keeps one standby in a further rack or, without such a rack, one beside each replica.
void update_standbys(ShardEditor& editor);
// Awards, resizes and releases grants until each ledger agrees with the shard's records and the plan.
void update_ledgers(ShardEditor& editor);

}  // namespace fedpool::pool

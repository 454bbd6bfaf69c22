#pragma once

// The rules that reconcile_shards() applies to each shard, in this order.

#include "pool/reconciler/shard_editor.h"

namespace fedpool::pool {

// Leaves room in a config for the replicas of a move, and for former members.
inline constexpr size_t kMaxStandbyCount = 2 * replication::kMaxCopies;

// Drops the intents that a ledger rejected or whose server fell silent, and the records of finished releases.
void prune_grant_records(ShardEditor& editor);
// For a shard without a config: demands its first grants, and makes its first config once they are held.
void place_shard(ShardEditor& editor);
// Rejoins restarted servers, and starts a sync after a silence.
void admit_members(ShardEditor& editor);
// Records in the config which disks are removed, old or confirmed.
void record_disk_states(ShardEditor& editor);
// Continues without a removed majority, and without the writes whose loss the operator has accepted.
void handle_losses(ShardEditor& editor);
// Completes the pending sync or move, or cancels a move that cannot complete or is no longer needed.
void finish_move(ShardEditor& editor);
// Returns whether the replacement of a silent member waits on contended hosts: for its auction, or for its config.
bool defer_replacement(ShardEditor& editor);
// Starts a move with the held intents, and demands replicas for those that are missing or must leave.
void update_replicas(ShardEditor& editor);
// Keeps one standby in a further rack or, without such a rack, one beside each replica.
void update_standbys(ShardEditor& editor);
// Lets a new config converge on the digests of the replicas, if those are probably equal.
void request_comparison(ShardEditor& editor);
// Gives a share of the reads to the replica that has acquired its IOPS, and keeps the sum of the shares at 0.
void update_read_shares(ShardEditor& editor);
// Records how much snapshot space the replicas need.
void update_snapshot_allowance(ShardEditor& editor);
// Awards, resizes and releases grants until each ledger agrees with the shard's records and the plan.
void update_ledgers(ShardEditor& editor);
// While the header has a previous target: records whether the shard meets the new one, and its provisional amounts.
void measure_target_progress(const ShardEditor& editor);

// Returns `config` with the present incarnation of the server of `view`.
proto::ShardConfig readmit_server(proto::ShardConfig config, const MemberView& view);
// Returns the disk states that the observations show, and `config` does not.
std::map<GrantId, proto::ShardMember::DiskState> list_disk_changes(const proto::ShardConfig& config,
                                                                   const Observations& observations);
// Returns one candidate in a further rack or, if there is none, the first one beside each replica.
RecordList select_standbys(const RecordList& candidates, const RecordList& replicas);
// Returns the replica that should acquire the IOPS for a further share of the reads, or nullptr.
const proto::GrantRecord* find_read_share_receiver(const ShardEditor& editor);

}  // namespace fedpool::pool

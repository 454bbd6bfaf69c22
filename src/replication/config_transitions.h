#pragma once

// The safe changes of a shard's config, as pure functions. Each returns the successor of `config`, with a higher
// number. The manager must commit a successor only if `config` is still the shard's latest config, and then send it to
// every member. Calls may be chained within one commit. Under each new config, every replica synchronizes by itself
// and then reports ReplicaStatus::synced_number. A new config delays the shard's I/O by a few device operations.

#include <functional>
#include <vector>

#include "base/ids.h"
#include "base/status.h"
#include "replication/layout.pb.h"

namespace fedpool::replication {

// The caller sets grant_id, server and incarnation. For a grant that is already in the config, only grant_id is read.
using MemberList = std::vector<proto::ShardMember>;
// Returns the last reported ReplicaStatus::synced_number of a grant, or 0.
using SyncedNumberLookup = std::function<uint64_t(GrantId)>;

// `replicas` must be in distinct racks. A standby is useless with one copy. One standby in a further rack covers
// every replica; a standby in the rack of a replica covers only that replica.
proto::ShardConfig make_initial_config(PoolId pool_id, uint32_t shard_index, const MemberList& replicas,
                                       const MemberList& standbys);

// Changes only the number, so that the replicas synchronize: after a member was silent, or reports needs_sync.
// After a pool group is rebuilt from a minority, `increment` must exceed the number of changes that may be lost.
proto::ShardConfig renew_config(proto::ShardConfig config, uint64_t increment = 1);

// Admits a restarted server, possibly at a new address. It answers nothing for the shard until it has this config.
proto::ShardConfig rejoin_server(proto::ShardConfig config, const proto::ServerRef& server, Incarnation incarnation);

// Lets the manager compare the digests of the members, so that equal replicas need no connections to each other. Does
// not change the number, so `config` must not be committed yet. If the digests differ, renew_config() ends the
// comparison.
proto::ShardConfig request_comparison(proto::ShardConfig config);
bool is_comparing(const proto::ShardConfig& config);

// Replaces the standbys. A dropped standby's writes have one copy less until the shard converges, and the first standby
// of an even replica set is a voter. So drop a responsive or voting standby only while all replicas are responsive.
// With two replicas, one copy less is a single copy: call hand_over_vote() or, if there is no successor,
// demote_standby() and drop it together with the next complete_sync(). A change of the first two standbys cancels a
// hand-over.
proto::ShardConfig set_standbys(proto::ShardConfig config, const MemberList& standbys);

// Replaces the first standby with the second, at the next complete_sync(). Until then a majority is needed with each of
// them, as in a move, so two replicas tolerate one failure throughout.
proto::ShardConfig hand_over_vote(proto::ShardConfig config);

// Takes the vote from the first standby until the next complete_sync(), so that no write relies on it for a majority.
proto::ShardConfig demote_standby(proto::ShardConfig config);

// Starts a move to `next_replicas`: retained and new replicas in distinct racks, as many as the new copy count. A new
// replica needs a new grant, also on the server of a standby. Requires that no move is in progress.
proto::ShardConfig begin_move(proto::ShardConfig config, const MemberList& next_replicas);

// Drops the new replicas of the move in progress. Always safe; to keep the copy count of recent writes, first wait
// until each of config.replicas has synchronized under a config issued after it returned.
proto::ShardConfig cancel_move(proto::ShardConfig config);

// Whether the config has changed since the last complete_sync(). True during a move.
bool is_sync_pending(const proto::ShardConfig& config);
// Whether a sync is pending and every replica (during a move, every next replica) has synchronized under `config`.
bool can_complete_sync(const proto::ShardConfig& config, const SyncedNumberLookup& get_synced_number);
// Records convergence, which lets standbys free their data, and finishes the move in progress. Requires
// can_complete_sync(), or a comparison that found nothing to merge. Once this is committed, release the grants that are
// no longer in the config.
proto::ShardConfig complete_sync(proto::ShardConfig config);

// Drops servers that the operator has declared permanently gone, when the remaining members cannot synchronize without
// them. The survivors merge their blocks; a move then restores the copy count. Fails with kDataLoss if no replica
// survives.
Result<proto::ShardConfig> remove_lost_servers(proto::ShardConfig config, const std::vector<ServerId>& server_ids);

}  // namespace fedpool::replication

#pragma once

// The safe changes of a shard's config, as pure functions. Each returns the successor of `config`, with a higher
// number. The manager must commit a successor only if `config` is still the shard's latest config, and then send it to
// every member. Calls may be chained within one commit. Under each new config, every replica synchronizes by itself
// and then reports ReplicaStatus::synced_number. A new config delays the shard's I/O by a few device operations.

#include <functional>
#include <optional>
#include <vector>

#include "base/ids.h"
#include "replication/layout.pb.h"
#include "replication/quorum.h"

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

// Admits a restarted server, possibly at a new address or in a new rack. It answers nothing for the shard until it has
// this config. If `has_writes_of` the incarnation that `config` names, the restart counts as a pause. Otherwise the
// server's members must catch up, and only a later change of `evidence` makes them intact: see verifies_member().
proto::ShardConfig rejoin_server(proto::ShardConfig config, const proto::ServerRef& server, Incarnation incarnation,
                                 const std::function<bool(const proto::ShardMember&)>& has_writes_of = nullptr,
                                 const proto::DiskEvidence& evidence = proto::DiskEvidence::default_instance());

// Lets no process act as the server's members until rejoin_server(). Their joined_number becomes the new number.
// `evidence` is that of the possible clone: see is_confirmed_since_suspension().
proto::ShardConfig suspend_server(proto::ShardConfig config, const proto::ServerRef& server,
                                  const proto::DiskEvidence& evidence);

// Whether the member needs no synchronization if its disk has every write that it has acknowledged.
[[nodiscard]] bool is_complete_if_intact(const proto::ShardConfig& config, GrantId grant_id);
// Records what has become known about the disk of the incarnation that `config` names.
proto::ShardConfig record_disk_state(proto::ShardConfig config, GrantId grant_id, proto::ShardMember::DiskState state);
// Sets ShardMember.is_replaced.
proto::ShardConfig record_replacement(proto::ShardConfig config, GrantId grant_id, bool is_replaced);

// Marks an intact disk as unverified. Does not change the number, so the result is only for local decisions.
proto::ShardConfig assume_reboot(proto::ShardConfig config, GrantId grant_id);

// Lets the manager compare the digests of the members, so that equal replicas need no connections to each other. Does
// not change the number, so `config` must not be committed yet. If the digests differ, renew_config() ends the
// comparison.
proto::ShardConfig request_comparison(proto::ShardConfig config);
bool is_comparing(const proto::ShardConfig& config);
// As request_comparison(), for the next replicas. It has no effect unless their equal digests show that they would copy
// nothing: the retained ones must be a majority that has not restarted since the convergence. A hand-over always
// synchronizes.
proto::ShardConfig request_replica_comparison(proto::ShardConfig config);
bool is_comparing_replicas(const proto::ShardConfig& config);
// Returns the members whose digests either comparison needs. Learners always synchronize.
MemberSet select_compared_members(const ShardQuorum& quorum);

// Replaces the standbys. Those that leave become former members, and a former standby may return. The first standby of
// an even replica set is a voter, whose vote only hand_over_vote() passes on without a gap. A change of the first two
// standbys cancels a hand-over.
proto::ShardConfig set_standbys(proto::ShardConfig config, const MemberList& standbys);

// Replaces the first standby with the second, at the next complete_sync(). Until then a majority is needed with each of
// them, as in a move, so two replicas tolerate one failure throughout.
proto::ShardConfig hand_over_vote(proto::ShardConfig config);

// Starts a move to `next_replicas`, in place of any move in progress: retained and new replicas in distinct racks. A
// new replica is the destination of an earlier move or has a new grant, also on the server of a standby. From now on a
// write needs as many racks as there are next replicas, and at least `min_copies`.
proto::ShardConfig begin_move(proto::ShardConfig config, const MemberList& next_replicas, size_t min_copies = 0);

// Lets a move that has just begun serve reads with any majority of the present replicas while it copies. Does not
// change the number, so `config` must not be committed yet.
proto::ShardConfig make_learners(proto::ShardConfig config);
// Must precede complete_sync(). The replicas synchronize once more, by which a majority learns that the move may end.
proto::ShardConfig promote_learners(proto::ShardConfig config);

// Makes the new replicas of the move in progress former members.
proto::ShardConfig cancel_move(proto::ShardConfig config);

// Whether the config has changed since the last complete_sync(). True during a move.
bool is_sync_pending(const proto::ShardConfig& config);
// False if the shard is short of replicas, and a convergence would free the copies of a member in a further rack, or,
// unless it adds a replica, on a further server. Also false if two next replicas share a rack, and another member is
// not REMOVED.
bool keeps_copies_after_sync(const proto::ShardConfig& config);
// Whether a sync is pending, every replica (during a move, every next replica) has synchronized under `config`, and
// keeps_copies_after_sync().
bool can_complete_sync(const proto::ShardConfig& config, const SyncedNumberLookup& get_synced_number);
// Records convergence, which lets standbys free their data, drops the former members and finishes the move in progress.
// Requires can_complete_sync(), or a comparison that found nothing to merge. Once this is committed, release the grants
// that are no longer in the config.
proto::ShardConfig complete_sync(proto::ShardConfig config);

// Continues with the replicas that are not REMOVED, when these are no majority. The survivors serve again once they
// have merged a recovery quorum, and the write quorum keeps its racks. Requires a survivor.
proto::ShardConfig drop_removed_replicas(proto::ShardConfig config);

// Gives up the acknowledged writes that the remaining disks lack: each block becomes its highest version among them. If
// every replica is REMOVED, the new replicas of the move in progress take their place. Returns nullopt if there is
// none.
std::optional<proto::ShardConfig> accept_loss(proto::ShardConfig config);

}  // namespace fedpool::replication

#pragma once

// Executes the part of a confirmed recovery plan that concerns one pool. Each step can be repeated.

#include "pool/manager/layout_collection.h"
#include "pool/manager/manager_context.h"
#include "pool/member.pb.h"
#include "pool/recovery.pb.h"
#include "pool/server_context.h"
#include "pool/state/replicated_state.h"

namespace fedpool::pool {

// Returns the layout of a rebuilt group, such that the members' layout overrides the last command. A manager proposes
// one command at a time, so only that one can have been discarded by the lost majority.
proto::PoolLayout make_trusted_layout(const ReplicatedState& state);

// Returns the command that adopts whatever `collected` has that is newer than `state`, and raises every revision,
// config number and volume identifier above those that the lost commits may have used.
proto::PoolCommand make_recovery_command(const ReplicatedState& state, const proto::PoolLayout& collected,
                                         const std::map<ServerId, proto::MemberReport>& reports = {});

// Returns the layout that `holders` store, and all servers that their parts name. `state` is that of a voter, or empty.
// The result has each config of `state` that no server has a newer one of.
Task<CollectedLayout> collect_pool_layout(const ServerContext& server, PoolId pool_id, const ReplicatedState& state,
                                          const google::protobuf::RepeatedPtrField<proto::ServerRef>& holders);

// Creates the pool's group on this server, from the layout that the servers store. Fails if a server has a replica of
// the group, or if another member has a lower identifier.
Task<Status> recreate_group(const ServerContext& server, proto::RecoverPoolRequest request);

// Ends ManagerContext::needs_recovery(), by committing whatever the members store that is newer than the state.
Task<Status> merge_member_layouts(ManagerContext& context, proto::PoolRecovery recovery);

// In the shards of `recovery`, records the members on `lost_ids` as REMOVED, so that the reconciler continues from the
// others. Only a shard with may_lack_known_writes gives up writes, and gets its loss_revision in the same command.
Task<Status> commit_lost_members(ManagerContext& context, proto::PoolRecovery recovery, std::set<ServerId> lost_ids);

// For a pool that the directory does not know, because it has lost commits. If a server that `part` names has a
// tombstone of the pool, gives the directory one too, and returns true.
Task<bool> restore_tombstone(const ServerContext& server, proto::LayoutPart part);

}  // namespace fedpool::pool

#pragma once

// Recovers the state of a pool whose group has lost a majority of its voters, or all of them, for good.

#include "pool/manager/layout_collection.h"
#include "pool/member.pb.h"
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

// Creates the pool's group anew on this server if the operator has removed half of its last known voters, every other
// server answers, none has a replica, and this server has the lowest identifier among the members.
// `part` is this server's, and `registered` is the result of DirectoryClient::find_pool_by_id().
Task<> maybe_recreate_group(const ServerContext& server, proto::LayoutPart part, Result<proto::PoolRef> registered);

// Call before make_recovery_command(). Gives each shard of `state` or of a volume a config, which reports a loss if its
// writes may exist only under configs that were lost. `registered` is the result of DirectoryClient::find_pool_by_id().
void account_for_lost_configs(const ServerContext& server, const ReplicatedState& state,
                              const Result<proto::PoolRef>& registered, CollectedLayout& collected);

// For a pool that the directory does not know, because it has lost commits. If a server that `part` names has a
// tombstone of the pool, gives the directory one too, and returns true.
Task<bool> restore_tombstone(const ServerContext& server, proto::LayoutPart part);

// Frees the name. Surviving members release their grants when the directory tells them that the pool is deleted.
ResponseTask<proto::DeleteVoterlessPoolRequest> delete_voterless_pool(const ServerContext& server,
                                                                      proto::DeleteVoterlessPoolRequest request);

}  // namespace fedpool::pool

#include "pool/manager/change_confirmation.h"

#include <fmt/format.h>

#include <set>

#include "base/name_list.h"
#include "base/test_hooks.h"
#include "replication/write_history.h"
#include "runtime/parallel.h"

namespace fedpool::pool {
namespace {

// A member that has been silent for less may be restarting, or is about to be replaced.
constexpr Duration kMemberTimeout = 8s;
constexpr size_t kMaxListedNameCount = 8;

using ServerIds = std::set<ServerId>;
using ServerNames = std::set<std::string>;

// Returns the servers outside `answered_ids` that form a majority of a shard.
ServerNames find_missing_majorities(const ManagerContext& context, const ServerIds& answered_ids) {
  ServerNames names;
  const auto has_answered = [&](const auto& entry) { return answered_ids.contains(entry.first); };
  if (std::ranges::all_of(context.observations.members, has_answered)) return names;
  for (const proto::ShardRecord& shard : context.state.get_shards()) {
    if (!shard.has_config()) continue;
    const replication::ShardQuorum quorum(shard.config());
    const replication::MemberSet missing = quorum.select_members([&](const proto::ShardMember& member) {
      const ServerId server_id = get_server_id(member.server());
      return !answered_ids.contains(server_id) && !context.server.membership.is_removed(server_id);
    });
    if (!replication::WriteHistory(quorum).may_be_majority(missing)) continue;
    // A majority of empty disks is outside the fault model, and must not keep a lost pool from being deleted.
    const replication::MemberSet replaced = quorum.select_members([&](const proto::ShardMember& member) {
      const auto view = context.observations.members.find(get_server_id(member.server()));
      return view != context.observations.members.end() && view->second.peer.is_replaced;
    });
    if ((missing & ~replaced).none()) continue;
    for (const size_t index : replication::MemberIndices(missing)) {
      names.insert(quorum.get_members()[index]->server().name());
    }
  }
  return names;
}

// Calls the members until the others are no majority of a shard, or stay silent. Returns those of such majorities.
Task<ServerNames> poll_members(ManagerContext& context, uint64_t awaited_revision) {
  const TimePoint deadline = context.get_time() + kMemberTimeout;
  ServerIds answered_ids;
  for (rpc::RetryPolicy retry = context.server.make_retry_policy(rpc::Priority::kForeground);;
       co_await retry.wait(deadline)) {
    std::vector<proto::ServerRef> members;
    for (const auto& [server_id, member] : context.observations.members) {
      if (!member.is_silent() && !answered_ids.contains(server_id)) members.push_back(member.peer.server);
    }
    co_await run_in_parallel(context.server.runtime, members.size(), members.size(), [&](size_t index) -> Task<> {
      proto::GetLayoutPartRequest request;
      request.set_pool_id(context.state.get_header().pool_id());
      request.set_server_id(members[index].server_id());
      request.set_known_revision(UINT64_MAX);
      request.set_awaited_revision(awaited_revision);
      const auto response = co_await context.server.endpoint.call(members[index].address(), request);
      if (response.ok()) answered_ids.insert(get_server_id(members[index]));
    });
    const auto may_answer = [&](const auto& entry) {
      const health::PeerState& peer = entry.second.peer;
      return !answered_ids.contains(entry.first) &&
             (peer.is_responsive || context.get_time() < peer.silent_since + kMemberTimeout);
    };
    ServerNames names = find_missing_majorities(context, answered_ids);
    if (names.empty() || context.get_time() >= deadline ||
        std::ranges::none_of(context.observations.members, may_answer)) {
      co_return names;
    }
  }
}

}  // namespace

Task<Status> confirm_catalog(ManagerContext& context) {
  if (FEDPOOL_PLANTED_BUG("pool.write_before_layout")) co_return absl::OkStatus();
  const ServerNames names = co_await poll_members(context, context.state.get_snapshot().catalog_revision());
  if (names.empty()) co_return absl::OkStatus();
  co_return absl::UnknownError(
      fmt::format("the change of pool {} is recorded but not confirmed, because a majority of a shard has not stored "
                  "it; restart or remove {}",
                  context.state.get_header().name(), format_name_list(names, kMaxListedNameCount)));
}

Task<Status> check_deletion_quorum(ManagerContext& context) {
  const ServerNames names = co_await poll_members(context, /*awaited_revision=*/0);
  if (names.empty()) co_return absl::OkStatus();
  co_return absl::FailedPreconditionError(
      fmt::format("a majority of a shard of pool {} does not answer, and could serve the deleted volume; restart or "
                  "remove {}, or delete with --force",
                  context.state.get_header().name(), format_name_list(names, kMaxListedNameCount)));
}

bool has_silent_majority(const ManagerContext& context) {
  ServerIds responsive_ids;
  for (const auto& [server_id, member] : context.observations.members) {
    if (!member.is_silent()) responsive_ids.insert(server_id);
  }
  return !find_missing_majorities(context, responsive_ids).empty();
}

}  // namespace fedpool::pool

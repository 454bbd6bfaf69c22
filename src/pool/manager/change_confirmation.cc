#include "pool/manager/change_confirmation.h"

#include <fmt/format.h>

#include <set>

#include "base/name_list.h"
#include "base/test_hooks.h"
#include "pool/manager/pool_status.h"
#include "replication/write_history.h"
#include "runtime/parallel.h"

namespace fedpool::pool {
namespace {

// A member that has been silent for less may be restarting, or is about to be replaced.
constexpr Duration kMemberTimeout = 8s;
constexpr Duration kReleasePollInterval = 100ms;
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
      return !answered_ids.contains(server_id) && !context.server.membership.is_fenced(server_id);
    });
    if (!replication::WriteHistory(quorum).may_be_majority(missing)) continue;
    for (const size_t index : replication::MemberIndices(missing)) {
      names.insert(quorum.get_members()[index]->server().name());
    }
  }
  return names;
}

Status make_unconfirmed_error(const ManagerContext& context, std::string_view reason) {
  return absl::UnknownError(fmt::format("the change of pool {} is recorded but not confirmed, because {}",
                                        context.state.get_header().name(), reason));
}

// A raised copy count applies only once a shard has it.
size_t get_effective_copies(const ReplicatedState& state) {
  uint32_t copies = 0;
  for (const proto::ShardRecord& shard : state.get_shards()) copies = std::max(copies, shard.config().copies());
  return std::min(copies, state.get_target().copies());
}

// `stored_ids` have made the change durable, and `pending_ids` are responsive and can still do so.
Confirmation check_racks(const ManagerContext& context, const ServerIds& stored_ids, const ServerIds& pending_ids,
                         RackRequirement requirement) {
  const auto& members = context.observations.members;
  std::set<std::string> racks;
  for (const ServerId server_id : stored_ids) racks.insert(members.at(server_id).peer.server.rack());
  const size_t copies = get_effective_copies(context.state);
  if (racks.size() >= copies) return "";
  const std::string shortfall = fmt::format("members in only {} of {} racks have stored it", racks.size(), copies);
  for (const ServerId server_id : pending_ids) {
    const proto::ServerRef& server = members.at(server_id).peer.server;
    if (!racks.contains(server.rack())) return make_unconfirmed_error(context, shortfall + "; check " + server.name());
  }
  if (requirement == RackRequirement::kCopies) {
    return make_unconfirmed_error(context, shortfall + "; restore or add a rack, or lower --copies");
  }
  return fmt::format(
      "the change of pool {} is in effect, but {}; it can be lost with these until a further rack has it",
      context.state.get_header().name(), shortfall);
}

Status check_majorities(const ManagerContext& context, const ServerIds& stored_ids) {
  const ServerNames names = find_missing_majorities(context, stored_ids);
  if (names.empty()) return absl::OkStatus();
  return make_unconfirmed_error(context, fmt::format("a majority of a shard has not stored it; restart {} or, {}",
                                                     format_name_list(names, kMaxListedNameCount), kRecoveryRemedy));
}

ServerIds select_members(const ManagerContext& context, const std::function<bool(const MemberView&)>& predicate) {
  ServerIds server_ids;
  for (const auto& [server_id, member] : context.observations.members) {
    if (predicate(member)) server_ids.insert(server_id);
  }
  return server_ids;
}

// Whether a further answer or report is worth waiting for.
bool may_member_answer(const ManagerContext& context, const ServerIds& answered_ids) {
  return std::ranges::any_of(context.observations.members, [&](const auto& entry) {
    const health::PeerState& peer = entry.second.peer;
    return !(answered_ids.contains(entry.first) && entry.second.has_report) &&
           (peer.is_responsive || context.get_time() < peer.silent_since + kMemberTimeout);
  });
}

Task<bool> call_member(ManagerContext& context, proto::ServerRef member, uint64_t awaited_revision) {
  proto::GetLayoutPartRequest request;
  request.set_pool_id(context.state.get_header().pool_id());
  request.set_server_id(member.server_id());
  request.set_known_revision(UINT64_MAX);
  request.set_awaited_revision(awaited_revision);
  co_return (co_await context.server.endpoint.call(member.address(), request)).ok();
}

// Returns whether `member` has made a catalog durable that was the latest at some time during the call.
Task<bool> wait_for_stored_catalog(ManagerContext& context, proto::ServerRef member) {
  const auto calls = context.confirmation_calls.acquire_value(get_server_id(member));
  if (!*calls) calls->emplace(context.server.runtime);
  co_return *co_await (*calls)->call(
      [&] { return call_member(context, member, context.state.get_snapshot().catalog_revision()); });
}

// Calls the members until those that have answered are sufficient, or the others stay silent. Returns the former.
Task<ServerIds> poll_members(ManagerContext& context, bool awaits_catalog,
                             std::function<bool(const ServerIds&)> is_sufficient) {
  const TimePoint deadline = context.get_time() + kMemberTimeout;
  ServerIds answered_ids;
  for (rpc::RetryPolicy retry = context.server.make_retry_policy(rpc::Priority::kForeground);;
       co_await retry.wait(deadline)) {
    std::vector<proto::ServerRef> members;
    for (const auto& [server_id, member] : context.observations.members) {
      if (!member.is_silent() && !answered_ids.contains(server_id)) members.push_back(member.peer.server);
    }
    co_await run_in_parallel(context.server.runtime, members.size(), members.size(), [&](size_t index) -> Task<> {
      Task<bool> call = awaits_catalog ? wait_for_stored_catalog(context, members[index])
                                       : call_member(context, members[index], /*awaited_revision=*/0);
      if (co_await call) answered_ids.insert(get_server_id(members[index]));
    });
    if (is_sufficient(answered_ids) || context.get_time() >= deadline || !may_member_answer(context, answered_ids)) {
      co_return answered_ids;
    }
  }
}

// Returns the servers that have not answered, and form a majority of a shard.
Task<ServerNames> poll_majorities(ManagerContext& context, bool awaits_catalog) {
  const auto is_sufficient = [&](const ServerIds& answered_ids) {
    return check_majorities(context, answered_ids).ok();
  };
  co_return find_missing_majorities(context, co_await poll_members(context, awaits_catalog, is_sufficient));
}

}  // namespace

Task<Confirmation> confirm_catalog(ManagerContext& context, RackRequirement requirement) {
  if (FEDPOOL_PLANTED_BUG("pool.write_before_layout")) co_return "";
  const auto evaluate_answers = [&](const ServerIds& answered_ids) -> Confirmation {
    FEDPOOL_RETURN_IF_ERROR(check_majorities(context, answered_ids));
    // A member without a grant answers, but stores no catalog.
    const auto has_stored = [&](const MemberView& member) {
      return answered_ids.contains(get_server_id(member.peer.server)) && !member.grants.empty();
    };
    const auto can_store = [](const MemberView& member) {
      return !member.is_silent() && !(member.has_report && member.grants.empty());
    };
    return check_racks(context, select_members(context, has_stored), select_members(context, can_store), requirement);
  };
  const auto is_sufficient = [&](const ServerIds& answered_ids) { return evaluate_answers(answered_ids).ok(); };
  co_return evaluate_answers(co_await poll_members(context, /*awaits_catalog=*/true, is_sufficient));
}

Task<Confirmation> confirm_pool_deletion(ManagerContext& context) {
  const TimePoint deadline = context.get_time() + kMemberTimeout;
  for (ServerIds released_ids;; co_await context.changed.wait_for(kReleasePollInterval)) {
    released_ids = select_members(context, [&](const MemberView& member) {
      return member.has_released_grants() || released_ids.contains(get_server_id(member.peer.server));
    });
    const Status status = check_majorities(context, released_ids);
    const bool is_final = context.get_time() >= deadline || !may_member_answer(context, released_ids);
    if (status.ok()) {
      const ServerIds pending_ids = select_members(context, std::not_fn(&MemberView::is_silent));
      Confirmation confirmation = check_racks(context, released_ids, pending_ids, RackRequirement::kReachableCopies);
      if (confirmation.ok() || is_final) co_return confirmation;
    } else if (is_final) {
      co_return status;
    }
  }
}

Task<Status> confirm_shard_count(ManagerContext& context) {
  const ServerNames names = co_await poll_majorities(context, /*awaits_catalog=*/true);
  if (names.empty()) co_return absl::OkStatus();
  co_return absl::FailedPreconditionError(fmt::format(
      "a majority of a shard of pool {} does not answer, and may not know of its other shards; restart {} or, {}",
      context.state.get_header().name(), format_name_list(names, kMaxListedNameCount), kRecoveryRemedy));
}

Task<Status> check_deletion_quorum(ManagerContext& context) {
  const ServerNames names = co_await poll_majorities(context, /*awaits_catalog=*/false);
  if (names.empty()) co_return absl::OkStatus();
  co_return absl::FailedPreconditionError(
      fmt::format("a majority of a shard of pool {} does not answer, and could serve the deleted data; delete with "
                  "--force, or restart {} or, {}",
                  context.state.get_header().name(), format_name_list(names, kMaxListedNameCount), kRecoveryRemedy));
}

bool has_silent_majority(const ManagerContext& context) {
  return !find_missing_majorities(context, select_members(context, std::not_fn(&MemberView::is_silent))).empty();
}

}  // namespace fedpool::pool

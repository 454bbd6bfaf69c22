#include "admin/cluster_recovery.h"

#include <absl/strings/numbers.h>

#include <ranges>

#include "base/log.h"
#include "base/name_list.h"
#include "base/names.h"
#include "base/server_ref.h"
#include "base/test_hooks.h"
#include "consensus/raft_config.h"
#include "consensus/raft_log.h"
#include "directory/cluster_init.h"
#include "directory/cluster_record.h"
#include "membership/membership.h"
#include "runtime/paced_queries.h"

namespace fedpool::admin {
namespace {

using proto::GroupRecovery;

constexpr size_t kWindowSize = 64;
constexpr size_t kPoolWindowSize = 16;
constexpr Duration kServerTimeout = 5s;
// Covers a search for the pool's group, and the commits of 1,000 shards.
constexpr Duration kPoolTimeout = 40s;
constexpr Duration kStepInterval = 1s;
// Since the remaining plan has last changed.
constexpr Duration kProgressTimeout = 90s;
// A removal has reached two servers of each rack when its command returns, so one of this many knows of it.
constexpr size_t kRemovalSourceCount = 64;
constexpr size_t kPlanCopyCount = 8;
constexpr size_t kMaxListedNameCount = 8;

std::vector<proto::ServerRef> list_answered_servers(const pool::ClusterInspection& cluster,
                                                    size_t max_count = SIZE_MAX) {
  const auto servers = cluster.answered_servers | std::views::values;
  return {servers.begin(), std::next(servers.begin(), std::min(max_count, servers.size()))};
}

// Sets the two lists that RebuildGroupRequest and RecoverPoolRequest share.
void add_server_ids(const proto::RecoveryPlan& plan, auto& request) {
  for (const proto::ServerRef& server : plan.lost_servers()) request.add_lost_server_ids(server.server_id());
  for (const proto::ServerRef& server : plan.silent_servers()) request.add_skipped_server_ids(server.server_id());
}

std::string format_server_names(const auto& servers) {
  std::set<std::string> names;
  for (const proto::ServerRef& server : servers) names.insert(server.name());
  return format_name_list(names, kMaxListedNameCount);
}

}  // namespace

Task<Result<proto::RecoveryPlan>> ClusterRecovery::make_plan() {
  FEDPOOL_CO_RETURN_IF_ERROR(co_await inspect_cluster());
  co_return pool::plan_recovery(cluster_);
}

Task<Status> ClusterRecovery::inspect_cluster() {
  cluster_ = {.selected_pool_name = pool_name_};
  cluster_record_.Clear();
  replicas_by_group_.clear();
  asked_servers_.clear();
  const Result<std::vector<proto::ServerRecord>> records = co_await fleet_.list_servers(/*includes_replaced=*/true);
  FEDPOOL_CO_RETURN_IF_ERROR(records.status());
  ServerList listed_servers;
  std::ranges::transform(*records, std::back_inserter(listed_servers), &proto::ServerRecord::server);
  outdated_ids_.clear();
  for (const proto::ServerRecord& record : *records) {
    if (record.offer().max_protocol_version() < rpc::kGatedProtocolVersion)
      outdated_ids_.insert(get_server_id(record.server()));
  }
  co_await inspect_servers(listed_servers);
  if (cluster_record_.cluster_id() == 0) co_return absl::FailedPreconditionError("the cluster is not initialized");
  for (const proto::PoolRef& pool :
       (co_await directory_.list_pools(/*accepts_partial_list=*/true)).value_or(std::vector<proto::PoolRef>())) {
    if (is_selected(pool)) cluster_.pools[PoolId{pool.pool_id()}].entry = pool;
  }
  // Gossip lists no removed server, so each round may find running ones that hold further replicas.
  for (size_t answered_count = 0; answered_count != cluster_.answered_servers.size();) {
    answered_count = cluster_.answered_servers.size();
    co_await inspect_pools();
    co_await inspect_servers(pool::list_named_servers(cluster_));
  }
  std::ranges::copy_if(
      listed_servers, std::back_inserter(cluster_.silent_servers),
      [&](const proto::ServerRef& server) { return !cluster_.answered_servers.contains(get_server_id(server)); });
  co_await find_removed_servers();
  const auto has_name = [&](const auto& entry) { return entry.second.entry.name() == pool_name_; };
  if (pool_name_.empty() || std::ranges::any_of(cluster_.pools, has_name) || plan_id_ != 0) co_return absl::OkStatus();
  co_return absl::NotFoundError(fmt::format("no server that answers knows pool '{}'", pool_name_));
}

Task<> ClusterRecovery::inspect_servers(ServerList servers) {
  std::erase_if(servers, [&](const proto::ServerRef& server) {
    return cluster_.answered_servers.contains(get_server_id(server)) ||
           !asked_servers_.emplace(get_server_id(server), server.address()).second;
  });
  proto::InspectServerRequest request;
  request.set_plan_id(plan_id_);
  co_await run_paced_queries(runtime_, servers.size(), kWindowSize, [&](size_t index) -> Task<> {
    auto response = co_await endpoint_.call(servers[index].address(), request);
    // The first call after a reboot of the server's host fails on the stale link.
    if (absl::IsUnavailable(response.status())) response = co_await endpoint_.call(servers[index].address(), request);
    if (response.ok()) add_server(*response);
  });
}

void ClusterRecovery::add_server(const proto::InspectServerRequest::Response& response) {
  const proto::ServerRef& server = response.server();
  const proto::ClusterRecord& record = response.cluster();
  // The address of a removed server may belong to another cluster now.
  if (record.cluster_id() != 0 && cluster_record_.cluster_id() != 0 &&
      record.cluster_id() != cluster_record_.cluster_id())
    return;
  if (!cluster_.answered_servers.emplace(get_server_id(server), server).second) return;
  if (record.cluster_id() != 0 && record.version() >= cluster_record_.version()) cluster_record_ = record;
  if (response.has_confirmed_plan() && !confirmed_plan_) confirmed_plan_ = response.confirmed_plan();
  for (const proto::GroupReplicaState& replica : response.replicas())
    replicas_by_group_.emplace(replica.group_id(), std::pair(server, replica));
  for (const proto::PoolRef& pool : response.pools()) {
    if (!is_selected(pool)) continue;
    pool::PoolInspection& inspection = cluster_.pools[PoolId{pool.pool_id()}];
    if (inspection.entry.name().empty()) inspection.entry = pool;
    inspection.holders.push_back(server);
  }
}

bool ClusterRecovery::is_selected(const proto::PoolRef& pool) const {
  if (is_executing_)
    return std::ranges::count(confirmed_plan_->pools(), pool.pool_id(), &proto::PoolRecovery::pool_id) > 0;
  // A new member has no catalog yet, and so no name of its pool.
  return !pool.name().empty();
}

Task<> ClusterRecovery::inspect_pools() {
  const auto inspect_group = [&](uint64_t group_id, const auto& published_voters) {
    pool::GroupInspection group{.group_id = group_id,
                                .published_voters = {published_voters.begin(), published_voters.end()}};
    const auto [first, last] = replicas_by_group_.equal_range(group_id);
    for (auto entry = first; entry != last; ++entry) group.replicas.push_back(entry->second);
    std::ranges::sort(group.replicas, std::greater(), [](const auto& entry) {
      return std::tuple(entry.second.is_leader(), consensus::to_position(entry.second.position()),
                        entry.first.server_id());
    });
    return group;
  };
  cluster_.directory =
      inspect_group(to_number(directory::get_directory_group_id(cluster_record_)), cluster_record_.directory_voters());
  auto next_pool = cluster_.pools.begin();
  co_await run_paced_queries(runtime_, cluster_.pools.size(), kPoolWindowSize, [&](size_t /*index*/) -> Task<> {
    pool::PoolInspection& pool = (next_pool++)->second;
    pool.group = inspect_group(pool.entry.pool_id(), pool.entry.voters());
    // Without a replica, the member with the lowest identifier founds the group.
    const uint64_t voter_id = pool.group.replicas.empty() ? 0 : pool.group.replicas.front().first.server_id();
    std::ranges::sort(pool.holders, {}, [&](const proto::ServerRef& holder) {
      return std::pair(holder.server_id() != voter_id, holder.server_id());
    });
    pool.state.reset();
    if (pool.holders.empty()) co_return;
    if (FEDPOOL_PLANTED_BUG("pool.collect_only_from_roster")) pool.holders.resize(1);
    proto::InspectPoolRequest request;
    request.set_pool_id(pool.entry.pool_id());
    request.mutable_holders()->Assign(pool.holders.begin(), pool.holders.end());
    auto response = co_await endpoint_.call(pool.holders.front().address(), request, kServerTimeout);
    if (response.ok()) pool.state = *std::move(response);
  });
}

Task<> ClusterRecovery::find_removed_servers() {
  proto::FindRemovedServersRequest request;
  std::set<uint64_t> server_ids;
  const ServerList named_servers = pool::list_named_servers(cluster_);
  for (const proto::ServerRef& server : named_servers) {
    if (!cluster_.answered_servers.contains(get_server_id(server))) server_ids.insert(server.server_id());
  }
  request.mutable_server_ids()->Assign(server_ids.begin(), server_ids.end());
  const ServerList sources = list_answered_servers(cluster_, kRemovalSourceCount);
  co_await run_in_parallel(runtime_, sources.size(), kWindowSize, [&](size_t index) -> Task<> {
    const auto response = co_await endpoint_.call(sources[index].address(), request);
    if (!response.ok()) co_return;
    cluster_.removed_ids.merge(membership::to_server_ids(response->removed_server_ids()));
    for (const uint64_t server_id : response->unfenced_server_ids()) {
      cluster_.removed_ids.insert(ServerId{server_id});
      cluster_.unfenced_servers[ServerId{server_id}].set_server_id(server_id);
    }
  });
  for (const proto::ServerRef& server : named_servers) {
    const auto entry = cluster_.unfenced_servers.find(get_server_id(server));
    if (entry != cluster_.unfenced_servers.end()) entry->second = server;
  }
}

// A voter of 0.5.0 would pass the rebuilt term to an abandoned group, which could then replace the rebuilt one.
Status ClusterRecovery::check_voter_versions(const proto::RecoveryPlan& plan) const {
  ServerList voters(plan.directory().remaining_voters().begin(), plan.directory().remaining_voters().end());
  for (const proto::PoolRecovery& pool : plan.pools()) {
    std::ranges::copy(pool.group().remaining_voters(), std::back_inserter(voters));
    if (pool.group().action() == GroupRecovery::RECREATE && !pool.holders().empty()) voters.push_back(pool.holders(0));
  }
  std::erase_if(voters, [&](const proto::ServerRef& voter) { return !outdated_ids_.contains(get_server_id(voter)); });
  if (voters.empty()) return absl::OkStatus();
  return absl::FailedPreconditionError(
      fmt::format("a server that the cluster does not know could undo this recovery; upgrade {} first, and plan again",
                  format_server_names(voters)));
}

Task<Result<proto::RecoveryPlan>> ClusterRecovery::execute_plan(uint64_t plan_id) {
  if (plan_id == 0) co_return absl::InvalidArgumentError("plan_id must not be 0");
  plan_id_ = plan_id;
  const Result<proto::RecoveryPlan> first_plan = co_await make_plan();
  FEDPOOL_CO_RETURN_IF_ERROR(first_plan.status());
  if (first_plan->plan_id() == plan_id) confirmed_plan_ = *first_plan;
  const auto check_coverage = [&](const proto::RecoveryPlan& plan) {
    if (confirmed_plan_ && pool::is_plan_covered(plan, *confirmed_plan_)) return absl::OkStatus();
    return absl::FailedPreconditionError(fmt::format(
        "the plan {} does not match the state of the cluster; run `fedpool cluster recover` for the present one",
        format_plan_id(plan_id)));
  };
  FEDPOOL_CO_RETURN_IF_ERROR(check_coverage(*first_plan));
  FEDPOOL_CO_RETURN_IF_ERROR(check_voter_versions(*first_plan));
  proto::SaveRecoveryPlanRequest scope;
  *scope.mutable_plan() = pool::reduce_to_scope(*confirmed_plan_);
  co_await save_plan(std::move(scope));
  FEDPOOL_CO_RETURN_IF_ERROR(co_await fence_servers(*first_plan));

  is_executing_ = true;
  // Each step starts from a new inspection, because the previous one changes who leads and what remains to be done.
  Status step_status;
  uint64_t remaining_plan_id = 0;
  for (TimePoint deadline = runtime_.get_time() + kProgressTimeout; runtime_.get_time() < deadline;
       co_await sleep_for(runtime_, kStepInterval)) {
    Result<proto::RecoveryPlan> plan = co_await make_plan();
    FEDPOOL_CO_RETURN_IF_ERROR(plan.status());
    // These describe the fence, which is done even if some server has yet to learn of it.
    plan->clear_affected_pools();
    plan->clear_may_lose_unknown_pools();
    FEDPOOL_CO_RETURN_IF_ERROR(check_coverage(*plan));
    if (plan->plan_id() == 0) {
      step_status = check_blocked_recoveries(*plan);
      const auto is_listed = [&](const auto& blocked) {
        return !blocked.pool_name().empty() || confirmed_plan_->has_directory();
      };
      if (std::ranges::any_of(plan->blocked(), is_listed)) continue;
      co_await save_plan({});
      co_return first_plan;
    }
    if (std::exchange(remaining_plan_id, plan->plan_id()) != plan->plan_id())
      deadline = runtime_.get_time() + kProgressTimeout;
    step_status = co_await run_step(*plan);
    log_debug("recovery step of plan_id={:016x}: {}", plan->plan_id(), step_status.ToString());
  }
  co_return absl::UnavailableError(fmt::format(
      "the recovery is incomplete; repeat the command: {}",
      step_status.ok() ? "a group or a shard has not resumed; see `fedpool pool list`" : get_message(step_status)));
}

template <typename Request>
Task<Status> ClusterRecovery::call_servers(ServerList servers, Request request) {
  Status status;
  co_await run_paced_queries(runtime_, servers.size(), kWindowSize, [&](size_t index) -> Task<> {
    const Status error = (co_await endpoint_.call(servers[index].address(), request, kServerTimeout)).status();
    if (!error.ok())
      status.Update(absl::UnavailableError(fmt::format("{}: {}", servers[index].name(), get_message(error))));
  });
  co_return status;
}

// Without a stored copy, an interrupted recovery continues under the identifier of a new plan.
Task<> ClusterRecovery::save_plan(proto::SaveRecoveryPlanRequest request) {
  (co_await call_servers(list_answered_servers(cluster_, kPlanCopyCount), std::move(request))).IgnoreError();
}

// A server that holds no part of the plan may learn of the fence by gossip, so that an unrelated stalled disk blocks
// nothing.
Task<Status> ClusterRecovery::fence_servers(const proto::RecoveryPlan& plan) {
  if (plan.lost_servers().empty()) co_return absl::OkStatus();
  proto::ForgetServersRequest request;
  request.set_should_fence(true);
  for (const proto::ServerRef& server : plan.lost_servers()) request.add_server_ids(server.server_id());
  if ((co_await call_servers(list_answered_servers(cluster_), request)).ok()) co_return absl::OkStatus();
  ServerList holders(plan.directory().remaining_voters().begin(), plan.directory().remaining_voters().end());
  for (const proto::PoolRecovery& pool : plan.pools()) std::ranges::copy(pool.holders(), std::back_inserter(holders));
  co_return co_await call_servers(std::move(holders), std::move(request));
}

Task<Status> ClusterRecovery::run_step(const proto::RecoveryPlan& plan) {
  // The only survivor of an earlier step has rebooted, and would wait for `server confirm`.
  for (const auto& [group_id, entry] : replicas_by_group_) {
    if (cluster_.answered_servers.size() > 1 || !entry.second.is_recovering() ||
        consensus::list_voters(entry.second.config()).size() > 1) {
      continue;
    }
    GroupRecovery group;
    group.set_group_id(group_id);
    *group.add_remaining_voters() = entry.first;
    FEDPOOL_CO_RETURN_IF_ERROR(co_await permit_rebuild(plan, group));
  }
  // The rebuild of a pool's group needs the directory.
  if (plan.has_directory()) {
    if (plan.directory().action() == GroupRecovery::REBUILD) co_return co_await permit_rebuild(plan, plan.directory());
    std::vector<Address> addresses;
    for (const proto::ServerRef& server : list_answered_servers(cluster_, kPlanCopyCount))
      addresses.push_back(server.address());
    co_return (co_await directory::initialize_cluster(runtime_, endpoint_, std::move(addresses),
                                                      consensus::GroupId{plan.directory().group_id()}))
        .status();
  }
  Status status;
  co_await run_paced_queries(runtime_, plan.pools_size(), kPoolWindowSize, [&](size_t index) -> Task<> {
    const proto::PoolRecovery& pool = plan.pools(static_cast<int>(index));
    const Status error = co_await recover_pool(plan, pool);
    if (!error.ok()) status.Update(absl::UnavailableError(fmt::format("pool {}: {}", pool.name(), get_message(error))));
  });
  co_return status;
}

Task<Status> ClusterRecovery::permit_rebuild(const proto::RecoveryPlan& plan, const GroupRecovery& group) {
  proto::RebuildGroupRequest request;
  request.set_group_id(group.group_id());
  add_server_ids(plan, request);
  return call_servers({group.remaining_voters().begin(), group.remaining_voters().end()}, std::move(request));
}

Task<Status> ClusterRecovery::recover_pool(const proto::RecoveryPlan& plan, const proto::PoolRecovery& pool) {
  if (pool.has_group() && pool.group().action() == GroupRecovery::REBUILD)
    co_return co_await permit_rebuild(plan, pool.group());
  if (pool.group().action() == GroupRecovery::UNREGISTER)
    co_return co_await directory_.unregister_pool(PoolId{pool.pool_id()});
  proto::RecoverPoolRequest request;
  request.set_pool_id(pool.pool_id());
  *request.mutable_recovery() = pool;
  add_server_ids(plan, request);
  co_return (co_await endpoint_.call(pool.holders(0).address(), request, kPoolTimeout)).status();
}

std::string format_plan_id(uint64_t plan_id) { return fmt::format("{:016x}", plan_id); }

Result<uint64_t> parse_plan_id(std::string_view text) {
  uint64_t plan_id = 0;
  if (absl::SimpleHexAtoi(std::string(text), &plan_id) && plan_id != 0) return plan_id;
  return absl::InvalidArgumentError(fmt::format("a plan ID has 16 hexadecimal digits, unlike {}", quote_text(text)));
}

std::vector<std::string> list_plan_warnings(const proto::RecoveryPlan& plan) {
  if (plan.plan_id() == 0) return {};
  std::vector<std::string> warnings{
      "Writes and changes that only the lost servers or old disks stored are lost. Check the volumes, their file "
      "systems, the credentials and the targets afterwards.",
      "Writes that were not acknowledged may appear or disappear."};
  if (std::ranges::any_of(plan.pools(), [](const proto::PoolRecovery& pool) {
        return std::ranges::any_of(pool.shards(), &proto::ShardRecovery::may_lack_known_writes);
      })) {
    warnings.emplace_back("The snapshots of the volumes that may lose writes expire, also held ones.");
  }
  if (plan.may_lose_unknown_pools()) {
    warnings.emplace_back(
        "ACKNOWLEDGED WRITES MAY BE LOST in pools that only the lost servers know: the directory may lack entries, and "
        "such a pool is lost whole. Check that `fedpool pool list` has every pool.");
  }
  const auto may_have_moved = [](const proto::PoolRecovery& pool) {
    return pool.has_group() && std::ranges::any_of(pool.shards(), &proto::ShardRecovery::may_lack_writes);
  };
  if (std::ranges::any_of(plan.pools(), may_have_moved)) {
    warnings.emplace_back(
        "Start every server that `fedpool server list` lacks, and plan again. If a marked shard has moved to one, that "
        "copy is deleted when the server returns after the recovery. Upgrade such a server before it returns, or it "
        "may serve outdated data.");
  }
  if (!plan.lost_servers().empty()) {
    warnings.emplace_back(
        "The lost servers must be stopped. They can never rejoin any pool, and until they learn that, they serve "
        "earlier data to a gateway that reaches only them.");
  }
  if (std::ranges::count(plan.lost_servers(), "", &proto::ServerRef::name) > 0) {
    warnings.emplace_back(
        "A lost server without a name was removed, and no answer names it, but a shard may have moved to it. Start "
        "every removed server that still has its disk, and plan again.");
  }
  if (!plan.silent_servers().empty()) {
    warnings.push_back(
        fmt::format("No answer names these silent servers as holders, so the recovery does not wait for them: {}.",
                    format_server_names(plan.silent_servers())));
  }
  return warnings;
}

Status check_blocked_recoveries(const proto::RecoveryPlan& plan) {
  if (plan.blocked().empty()) return absl::OkStatus();
  const proto::BlockedRecovery& blocked = plan.blocked(0);
  return absl::FailedPreconditionError(
      fmt::format("{} cannot be recovered while servers that may hold a part of it are silent; restart or remove {}",
                  blocked.pool_name().empty() ? "the directory" : "pool " + blocked.pool_name(),
                  format_name_list(std::vector(blocked.server_names().begin(), blocked.server_names().end()),
                                   kMaxListedNameCount)));
}

}  // namespace fedpool::admin

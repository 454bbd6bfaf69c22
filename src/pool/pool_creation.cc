#include "pool/pool_creation.h"

#include <map>
#include <numeric>

#include "base/names.h"
#include "base/quantity.h"
#include "base/stop_point.h"
#include "consensus/leader_client.h"
#include "membership/rack_sampling.h"
#include "pool/manager/auction_runner.h"
#include "pool/manager/lifecycle.h"
#include "pool/state/shard_plan.h"
#include "pool/state/validation.h"

namespace fedpool::pool {
namespace {

using CreationResult = Result<proto::CreatePoolRequest::Response>;

constexpr Duration kCreationTimeout = 28s;
constexpr int kMaxPlanCount = 3;
constexpr uint64_t kMinKnownServerPercent = 99;
constexpr size_t kDelegateSampleSize = 64;  // More than gossip holds of one among many racks.

Task<CreationResult> wait_for_creation(const ServerContext& server, PoolId pool_id,
                                       std::vector<proto::ServerRef> voters, uint64_t request_id) {
  proto::AwaitCreationRequest request;
  request.set_pool_id(to_number(pool_id));
  request.set_request_id(request_id);
  consensus::LeaderClient client(server.runtime, server.endpoint, get_group_id(pool_id), std::move(voters));
  const auto response = co_await client.call_leader(request, kCreationTimeout);
  FEDPOOL_CO_RETURN_IF_ERROR(response.status());
  co_return response->response();
}

// If gossip holds only a sample of the fleet, a draw from it would put all managers on the same few hundred servers.
Task<proto::ServerRef> choose_delegate(const ServerContext& server) {
  std::vector<proto::ServerRecord> candidates = server.membership.sample_candidates({.count = 1});
  if (!candidates.empty() &&
      server.membership.get_fleet_size().get_server_count() > server.membership.list_known_servers().size()) {
    std::set<std::string> racks = {candidates.front().server().rack()};
    candidates = co_await membership::fetch_candidates(server.runtime, server.endpoint, server.membership,
                                                       std::move(racks), kDelegateSampleSize);
  }
  if (candidates.empty()) co_return server.get_local_server();
  const size_t index = candidates.size() == 1 ? 0 : server.runtime.get_random().draw_below(candidates.size());
  co_return candidates[index].server();
}

uint64_t count_up_servers(const ServerContext& server) {
  uint64_t count = 0;
  for (const proto::RackSummary& rack : server.membership.get_rack_summaries()) count += rack.up_count();
  return count;
}

// Gives up when the delegate falls silent, because a creation has no useful fixed timeout.
Task<CreationResult> delegate_creation(const ServerContext& server, const proto::CreatePoolRequest& request) {
  const proto::ServerRef delegate = co_await choose_delegate(server);
  proto::StartPoolRequest start;
  *start.mutable_request() = request;
  start.set_up_count(count_up_servers(server));
  CreationResult result = absl::UnavailableError(delegate.name() + " fell silent while it created the pool");
  Condition changed(server.runtime);
  const auto watch = server.monitor.watch_peer(delegate, [&] { changed.notify_all(); });
  TaskScope call;
  call.spawn([&]() -> Task<> {
    const auto response = co_await server.endpoint.call(delegate.address(), start, kCreationTimeout);
    result = response.ok() ? CreationResult(response->response()) : response.status();
    changed.notify_all();
  });
  while (!call.is_empty() && watch->get_state().is_responsive) co_await changed.wait();
  co_return result;
}

ReplicatedState make_initial_state(const ServerContext& server, const proto::CreatePoolRequest& request) {
  proto::PoolCommand command;
  proto::PoolHeader& header = *command.mutable_header();
  header.set_pool_id(to_number(server.runtime.get_random().draw_id<PoolId>()));
  header.set_name(request.name());
  header.set_create_request_id(request.request_id());
  header.set_next_volume_id(1);
  *header.mutable_target() = request.target();
  *command.mutable_plan() =
      plan_shards(request.target().capacity_bytes(), server.choose_shard_count(request.target()), {});
  ReplicatedState state;
  state.apply_command(command).IgnoreError();  // The revisions match.
  return state;
}

// In a dry run, the assignments are incomplete if other replicas would have to move first.
Task<Result<market::Placement>> plan_assignments(const ServerContext& server, const proto::CreatePoolRequest& request,
                                                 const std::vector<Demand>& demands) {
  market::PlacementRequest placement_request{.members = {server.get_local_server()},
                                             .is_dry_run = request.is_dry_run()};
  for (const Demand& demand : demands) placement_request.shards.push_back(demand.shard);
  market::Placement placement =
      co_await server.auction.plan_new_pool(std::move(placement_request), kCreationTimeout * 3 / 4);
  if (placement.shortfall.empty() || (request.is_dry_run() && !placement.evictions.empty())) co_return placement;
  if (placement.evictions.empty()) co_return make_shortfall_error(request.name(), placement.shortfall);
  co_return absl::ResourceExhaustedError(
      fmt::format("pool {} fits only after {} replicas of other pools have moved; the moves have started, so create it "
                  "again when they have ended",
                  request.name(), placement.evictions.size()));
}

}  // namespace

ResponseTask<proto::CreatePoolRequest> create_pool(const ServerContext& server, proto::CreatePoolRequest request) {
  FEDPOOL_CO_RETURN_IF_ERROR(validate_name(request.name()));
  FEDPOOL_CO_RETURN_IF_ERROR(validate_target(request.target()));
  if (request.request_id() == 0) request.set_request_id(server.runtime.get_random()());
  const TimePoint deadline = server.runtime.get_time() + kCreationTimeout;
  rpc::RetryPolicy retry = server.make_retry_policy(rpc::Priority::kForeground);
  while (true) {
    // A pool with this name may come from an earlier attempt of this request, or may be about to disappear.
    Result<proto::PoolRef> existing = absl::NotFoundError("a dry run takes no name");
    if (!request.is_dry_run()) existing = co_await server.directory.find_pool(request.name());
    CreationResult result = existing.ok() ? absl::UnknownError("") : existing.status();
    if (existing.ok()) {
      result = co_await wait_for_creation(server, PoolId{existing->pool_id()},
                                          {existing->voters().begin(), existing->voters().end()}, request.request_id());
    } else if (absl::IsNotFound(existing.status())) {
      result = co_await delegate_creation(server, request);
    }
    const Status& status = result.status();
    const bool should_retry =
        absl::IsUnavailable(status) || absl::IsNotFound(status) || (absl::IsAlreadyExists(status) && !existing.ok());
    if (!should_retry || server.runtime.get_time() >= deadline) co_return result;
    co_await retry.wait();
  }
}

ResponseTask<proto::StartPoolRequest> start_pool(const ServerContext& server, proto::StartPoolRequest start,
                                                 int attempt_count) {
  const proto::CreatePoolRequest& request = start.request();
  FEDPOOL_CO_RETURN_IF_ERROR(validate_target(request.target()));
  ReplicatedState state = make_initial_state(server, request);
  Observations observations{.now = server.runtime.get_time()};
  observations.shards.resize(state.get_shards().size());
  std::vector<uint32_t> shard_indices(state.get_shards().size());
  std::iota(shard_indices.begin(), shard_indices.end(), 0);
  const std::vector<Demand> demands = reconcile_shards(state, observations, shard_indices).demands;
  // A server that gossip has not yet told of the whole fleet must not refuse the pool.
  const bool knows_fleet = 100 * count_up_servers(server) >= kMinKnownServerPercent * start.up_count();
  const Result<market::Placement> placement = co_await plan_assignments(server, request, demands);
  if (!placement.ok() && !knows_fleet) co_return absl::UnavailableError(placement.status().message());
  FEDPOOL_CO_RETURN_IF_ERROR(placement.status());

  proto::StartPoolRequest::Response response;
  response.mutable_response()->set_shard_count(state.get_shards().size());
  if (placement->link_excess_count > 0) {
    response.mutable_response()->set_warning(fmt::format(
        "the declared links may not carry the pool's --iops: only a --write-cost of 1 admits {} of its replicas",
        format_count(placement->link_excess_count)));
  } else if (placement->late_replica_count > 0) {
    response.mutable_response()->set_warning(fmt::format(
        "the pool may miss its p99 in some 10 s windows: only a --write-cost of 1 admits {} of its replicas",
        format_count(placement->late_replica_count)));
  }
  if (request.is_dry_run()) co_return response;

  check_stop_point("creation_planned");
  proto::PoolCommand intents = make_intent_command(state, demands, placement->assignments);
  intents.set_base_revision(state.get_snapshot().revision());
  FEDPOOL_CO_RETURN_IF_ERROR(state.apply_command(intents));
  std::vector<proto::ServerRef> voters = {server.get_local_server()};
  std::set<ServerId> voter_ids = {get_server_id(voters.front())};
  for (const market::Assignment& assignment : placement->assignments) {
    if (voter_ids.insert(get_server_id(assignment.server)).second) voters.push_back(assignment.server);
  }
  const consensus::GroupId group_id = get_group_id(state.get_pool_id());
  FEDPOOL_CO_RETURN_IF_ERROR(co_await server.group_host.create_group(
      group_id, consensus::GroupKind::kPool, state.get_snapshot().SerializeAsString(), std::move(voters),
      {.is_provisional = request.target().copies() > 1}));
  CreationResult result =
      co_await wait_for_creation(server, state.get_pool_id(), {server.get_local_server()}, request.request_id());
  // Bids reserve nothing. If other pools have taken the planned room, only a new plan can move replicas for more.
  if (absl::IsResourceExhausted(result.status()) && attempt_count < kMaxPlanCount) {
    co_return co_await start_pool(server, start, attempt_count + 1);
  }
  FEDPOOL_CO_RETURN_IF_ERROR(result.status());
  response.mutable_response()->MergeFrom(*result);
  co_return response;
}

}  // namespace fedpool::pool

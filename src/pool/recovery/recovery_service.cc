#include "pool/recovery/recovery_service.h"

#include <ranges>

#include "pool/reconciler/shard_availability.h"
#include "pool/recovery/pool_rebuild.h"
#include "rpc/method_set.h"
#include "runtime/scoped_call.h"
#include "runtime/timeout.h"

namespace fedpool::pool {
namespace {

constexpr const char* kPlanKey = "recovery/plan";
// Bounds a search that waits for a server which has fallen silent since the plan.
constexpr Duration kRecreationTimeout = 30s;

bool has_old_disk(const proto::ShardConfig& config) {
  return std::ranges::any_of(config.replicas(), [&](const proto::ShardMember& replica) {
    return replication::get_disk_state(config, replica) == proto::ShardMember::OLD;
  });
}

bool is_pool_intact(const PoolVoter& voter) {
  if (voter.get_manager() == nullptr || voter.needs_recovery()) return false;
  const Observations& observations = voter.get_manager()->get_observations();
  return std::ranges::all_of(observations.members | std::views::values, &MemberView::is_reachable) &&
         std::ranges::none_of(voter.get_state().get_shards(), [&](const proto::ShardRecord& shard) {
           if (shard.config().number() == 0) return false;
           const proto::ShardConfig config = predict_config(shard.config(), observations);
           return has_old_disk(config) || needs_loss_acceptance(replication::ShardQuorum(config), observations);
         });
}

}  // namespace

RecoveryService::RecoveryService(const ServerContext& server, const MemberAgent& agent, const PoolService& pools,
                                 store::MetadataStore& metadata)
    : server_(server),
      agent_(agent),
      pools_(pools),
      metadata_(metadata),
      registrations_(
          rpc::serve_methods<proto::InspectServerRequest, proto::FindRemovedServersRequest, proto::InspectPoolRequest,
                             proto::SaveRecoveryPlanRequest, proto::RecoverPoolRequest>(
              server.endpoint, [this](auto request) { return handle_request(std::move(request)); })) {}

ResponseTask<proto::InspectServerRequest> RecoveryService::handle_request(proto::InspectServerRequest request) {
  proto::InspectServerRequest::Response response;
  *response.mutable_server() = server_.get_local_server();
  *response.mutable_cluster() = server_.membership.get_cluster_record();
  for (proto::GroupReplicaState& replica : server_.group_host.list_replicas())
    *response.add_replicas() = std::move(replica);
  std::map<PoolId, std::string> names = agent_.list_pools();
  for (const auto& [pool_id, voter] : pools_.get_voters()) names[pool_id] = voter->get_state().get_header().name();
  for (const auto& [pool_id, name] : names) {
    proto::PoolRef& pool = *response.add_pools();
    pool.set_pool_id(to_number(pool_id));
    pool.set_name(name);
  }
  proto::RecoveryPlan plan;
  if (request.plan_id() != 0 && plan.ParseFromString(metadata_.get_metadata(kPlanKey).value_or("")) &&
      plan.plan_id() == request.plan_id()) {
    *response.mutable_confirmed_plan() = std::move(plan);
  }
  co_return response;
}

ResponseTask<proto::FindRemovedServersRequest> RecoveryService::handle_request(
    proto::FindRemovedServersRequest request) {
  proto::FindRemovedServersRequest::Response response;
  for (const uint64_t server_id : request.server_ids()) {
    if (server_.membership.is_removed(ServerId{server_id})) response.add_removed_server_ids(server_id);
  }
  for (const ServerId server_id : server_.membership.list_unfenced_removals())
    response.add_unfenced_server_ids(to_number(server_id));
  co_return response;
}

ResponseTask<proto::InspectPoolRequest> RecoveryService::handle_request(proto::InspectPoolRequest request) {
  const PoolId pool_id{request.pool_id()};
  const PoolVoter* voter = pools_.find_voter(pool_id);
  proto::InspectPoolRequest::Response response;
  response.set_is_intact(voter != nullptr && is_pool_intact(*voter));
  if (response.is_intact()) co_return response;
  response.set_needs_layout_merge(voter != nullptr && voter->needs_recovery());
  // The voter may be destroyed during the collection.
  const ReplicatedState state = voter != nullptr ? voter->get_state() : ReplicatedState();
  for (const proto::ShardRecord& shard : state.get_shards()) {
    if (shard.is_loss_accepted()) response.add_accepted_shard_indices(shard.shard_index());
  }
  CollectedLayout collected = co_await collect_pool_layout(server_, pool_id, state, request.holders());
  response.set_is_deleted(collected.is_pool_deleted);
  for (proto::PoolCredential& credential : *collected.layout.mutable_credentials()) credential.clear_key();
  *response.mutable_layout() = std::move(collected.layout);
  for (auto& [server_id, report] : collected.reports) *response.add_reports() = std::move(report);
  response.mutable_silent_servers()->Assign(collected.silent_servers.begin(), collected.silent_servers.end());
  response.mutable_unlocated_shard_indices()->Assign(collected.unlocated_shards.begin(),
                                                     collected.unlocated_shards.end());
  co_return response;
}

ResponseTask<proto::SaveRecoveryPlanRequest> RecoveryService::handle_request(proto::SaveRecoveryPlanRequest request) {
  std::vector<store::MetadataChange> changes = {{.key = kPlanKey}};
  if (request.has_plan()) changes.front().value = request.plan().SerializeAsString();
  const store::MetadataUse use = request.has_plan() ? store::MetadataUse::kRepair : store::MetadataUse::kEssential;
  FEDPOOL_CO_RETURN_IF_ERROR(co_await metadata_.commit_metadata_for(use, std::move(changes)));
  co_return proto::SaveRecoveryPlanRequest::Response();
}

ResponseTask<proto::RecoverPoolRequest> RecoveryService::handle_request(proto::RecoverPoolRequest request) {
  if (request.recovery().group().action() == proto::GroupRecovery::RECREATE) {
    const std::optional<Status> status =
        co_await run_with_timeout(server_.runtime, kRecreationTimeout, recreate_group(server_, std::move(request)));
    FEDPOOL_CO_RETURN_IF_ERROR(
        status.value_or(absl::UnavailableError("the search for the pool's group has timed out")));
    co_return proto::RecoverPoolRequest::Response();
  }
  const Status no_manager_error = absl::UnavailableError("the pool has no manager yet");
  const PoolVoter* voter = pools_.find_voter(PoolId{request.pool_id()});
  Manager* manager = voter != nullptr ? voter->get_manager() : nullptr;
  if (manager == nullptr) co_return no_manager_error;
  co_return co_await call_in_scope<Result<proto::RecoverPoolRequest::Response>>(
      server_.runtime, manager->get_scope(), manager->handle_request(std::move(request)), no_manager_error);
}

}  // namespace fedpool::pool

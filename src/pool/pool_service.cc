#include "pool/pool_service.h"

#include "consensus/leader_client.h"
#include "pool/manager/shard_inspection.h"
#include "pool/manager/volume_scan.h"
#include "pool/pool_creation.h"
#include "pool/recovery/tombstone_review.h"
#include "rpc/hedged_call.h"
#include "runtime/scoped_call.h"
#include "runtime/timeout.h"

namespace fedpool::pool {
namespace {

// About half a millisecond.
constexpr size_t kShardsPerScanStep = 48;
constexpr size_t kRecordsPerScanStep = 4096;
constexpr Duration kScanStepDelay = 200us;
// Lets a manager without a majority answer within the timeout of fetch_pool_status().
constexpr Duration kConfirmationTimeout = 400ms;
constexpr rpc::HedgeOptions kRelayOptions = {.delay = 50ms, .timeout = 1s};
// Covers the first election after a cold start.
constexpr Duration kRestartPeriod = 15s;

Status make_no_voter_error() { return absl::UnavailableError("this server is no voter of the pool"); }
Status make_no_manager_error() { return absl::UnavailableError("this server is not the pool's manager"); }

}  // namespace

template <typename Request>
ResponseTask<Request> PoolService::handle_request(Request request) {
  const PoolId pool_id{request.pool_id()};
  if (Manager* manager = find_manager(pool_id)) {
    co_return co_await call_in_scope<Result<typename Request::Response>>(
        server_.runtime, manager->get_scope(), manager->handle_request(std::move(request)), make_no_manager_error());
  }
  // A member that reaches a voter need not ask the directory.
  if (std::is_same_v<Request, proto::ReportMemberRequest> && voters_.contains(pool_id)) {
    co_return absl::FailedPreconditionError(make_no_manager_error().message());
  }
  co_return make_no_manager_error();
}

PoolService::PoolService(const ServerContext& server, const MemberAgent& agent) : server_(server), agent_(agent) {
  group_kind_ = server.group_host.register_kind(consensus::GroupKind::kPool, [this](consensus::Group& group) {
    return std::make_unique<PoolVoter>(server_, group, voters_);
  });
  registrations_ =
      rpc::serve_methods<proto::CreatePoolRequest, proto::StartPoolRequest, proto::AwaitCreationRequest,
                         proto::DeletePoolRequest, proto::SetPoolTargetRequest, proto::GetPoolStatusRequest,
                         proto::ListPoolEventsRequest, proto::CreateVolumeRequest, proto::ResizeVolumeRequest,
                         proto::DeleteVolumeRequest, proto::IssueCredentialRequest, proto::RevokeCredentialRequest,
                         proto::GetPoolLayoutRequest, proto::GetPoolSloRequest, proto::ListAttachmentsRequest,
                         proto::ReportMemberRequest, proto::MoveGrantRequest, proto::ReduceGrantsRequest,
                         proto::ResolveNamesRequest, proto::RelayTrafficRequest, proto::ReportQuorumReturnRequest,
                         proto::RecordPoolDeletionRequest, proto::SetVolumeRequest, proto::ReleaseVolumeRequest,
                         proto::RestoreVolumeRequest, proto::RegisterKeyRequest, proto::ClassifyVolumesRequest>(
          server.endpoint, [this](auto request) { return handle_request(std::move(request)); });
  registrations_.push_back(
      server.endpoint.serve<proto::ReportTrafficRequest>(std::bind_front(&PoolService::handle_report, this)));
  registrations_.push_back(server.endpoint.serve<proto::ChangeWriterRequest>(
      [this](proto::ChangeWriterRequest request, const rpc::LinkPtr& link) {
        request.set_gateway_name(link->get_peer_identity().name);
        const bool needs_relay = request.requests_relay() && find_manager(PoolId{request.pool_id()}) == nullptr;
        return needs_relay ? relay_writer_change(std::move(request)) : handle_request(std::move(request));
      }));
  registrations_.push_back(server.endpoint.serve<proto::RelayWriterRequest>(
      [this](proto::RelayWriterRequest relayed) -> ResponseTask<proto::RelayWriterRequest> {
        const auto result = co_await handle_request(relayed.request());
        FEDPOOL_CO_RETURN_IF_ERROR(result.status());
        proto::RelayWriterRequest::Response response;
        *response.mutable_response() = *result;
        co_return response;
      }));
  registrations_.push_back(server.endpoint.serve<proto::GetConfigBoundRequest>(
      [this](proto::GetConfigBoundRequest request) { return handle_request(std::move(request)); }));
  std::ranges::move(rpc::serve_methods<proto::CreateSnapshotRequest, proto::DeleteSnapshotRequest,
                                       proto::SetSnapshotHoldRequest, proto::PollTasksRequest, proto::FinishTaskRequest,
                                       proto::GetUsageRequest, proto::FlattenVolumeRequest,
                                       proto::ListIndependentClonesRequest, proto::RollBackVolumeRequest>(
                        server.endpoint, [this](auto request) { return handle_request(std::move(request)); }),
                    std::back_inserter(registrations_));
  agent.get_replica_host().set_resumption_hooks(make_resumption_hooks());
}

replication::ResumptionHooks PoolService::make_resumption_hooks() const {
  replication::ResumptionHooks hooks;
  hooks.locate_server = [this](proto::ServerRef server) -> Task<Address> {
    const Result<proto::ServerRecord> record = co_await server_.membership.locate_server(server);
    co_return (record.ok() ? record->server() : server).address();
  };
  hooks.verify_config = [this](proto::ShardConfig config) {
    const proto::PoolRoster roster = agent_.load_roster(PoolId{config.pool_id()});
    std::vector<proto::ServerRef> servers(roster.voters().begin(), roster.voters().end());
    // The roster may be outdated, and members are preferred as voters.
    for (const proto::ShardMember& replica : config.replicas()) servers.push_back(replica.server());
    return verify_config(server_, std::move(servers), std::move(config));
  };
  return hooks;
}

ResponseTask<proto::GetConfigBoundRequest> PoolService::handle_request(proto::GetConfigBoundRequest request) {
  const PoolId pool_id{request.pool_id()};
  const PoolVoter* voter = find_voter(pool_id);
  const consensus::Group* group = server_.group_host.find_group(get_group_id(pool_id));
  if (voter == nullptr || group == nullptr) co_return make_no_voter_error();
  co_return get_config_bound(*group, voter->get_state(), request.shard_index());
}

const PoolVoter* PoolService::find_voter(PoolId pool_id) const {
  const auto entry = voters_.find(pool_id);
  return entry != voters_.end() && entry->second->get_state().get_pool_id() == pool_id ? entry->second : nullptr;
}

Manager* PoolService::find_manager(PoolId pool_id) const {
  const PoolVoter* voter = find_voter(pool_id);
  return voter != nullptr ? voter->get_manager() : nullptr;
}

ResponseTask<proto::CreatePoolRequest> PoolService::handle_request(proto::CreatePoolRequest request) {
  return create_pool(server_, std::move(request));
}

ResponseTask<proto::StartPoolRequest> PoolService::handle_request(proto::StartPoolRequest request) {
  return start_pool(server_, std::move(request));
}

ResponseTask<proto::RecordPoolDeletionRequest> PoolService::handle_request(proto::RecordPoolDeletionRequest request) {
  std::vector<proto::ServerRef> absent_servers(request.absent_servers().begin(), request.absent_servers().end());
  FEDPOOL_CO_RETURN_IF_ERROR(co_await server_.group_host.record_destruction(get_group_id(PoolId{request.pool_id()}),
                                                                            std::move(absent_servers)));
  if (tombstone_review_.is_empty()) tombstone_review_.spawn(review_tombstones(server_));
  co_return proto::RecordPoolDeletionRequest::Response();
}

Task<bool> PoolService::confirm_manager(PoolId pool_id) {
  if (find_manager(pool_id) == nullptr) co_return false;
  consensus::Group& group = *server_.group_host.find_group(get_group_id(pool_id));
  const Duration timeout =
      server_.endpoint.get_round_trip().extend_delay(kConfirmationTimeout, 2 * rpc::kTimeoutRoundTripCount);
  const std::optional<Status> status = co_await run_with_timeout(server_.runtime, timeout, group.confirm_leadership());
  co_return status && status->ok();
}

ResponseTask<proto::GetPoolStatusRequest> PoolService::handle_request(proto::GetPoolStatusRequest request) {
  const PoolId pool_id{request.pool_id()};
  if (Manager* manager = find_manager(pool_id)) {
    (co_await call_in_scope(server_.runtime, manager->get_scope(), manager->wait_for_reports(), Status()))
        .IgnoreError();
  }
  const bool is_confirmed = request.requests_confirmation() && co_await confirm_manager(pool_id);
  ShardScan scan;
  while (find_voter(pool_id) != nullptr && find_voter(pool_id)->advance_scan(scan, kShardsPerScanStep)) {
    co_await sleep_for(server_.runtime, kScanStepDelay);
  }
  const PoolVoter* voter = find_voter(pool_id);
  proto::GetPoolStatusRequest::Response response;
  if (voter == nullptr) {
    proto::LayoutPart part = request.accepts_member() ? agent_.load_part(pool_id, 0) : proto::LayoutPart();
    if (!part.has_catalog()) co_return make_no_voter_error();
    Result<proto::PoolStatus> status = co_await inspect_shards_as_member(server_, std::move(part));
    FEDPOOL_CO_RETURN_IF_ERROR(status.status());
    *response.mutable_status() = *std::move(status);
    co_return response;
  }
  *response.mutable_status() = voter->make_shard_status(std::move(scan));
  response.mutable_status()->set_is_confirmed(is_confirmed);
  response.set_is_from_manager(voter->get_manager() != nullptr);
  response.set_has_responsive_manager(voter->find_responsive_manager().has_value());
  Manager* manager = voter->get_manager();
  if (manager != nullptr && manager->observes_members()) {
    if (request.has_planned_outage())
      response.mutable_status()->set_outage_effect(manager->describe_outage(request.planned_outage()));
  } else if (manager != nullptr || request.requests_inspection()) {
    const auto find_volume = [&](VolumeId volume_id) {
      return find_voter(pool_id) != nullptr ? find_voter(pool_id)->get_state().find_volume(volume_id) : nullptr;
    };
    co_await inspect_shards(server_, voter->make_layout({}), find_volume, *response.mutable_status());
  }
  const uint64_t max_catalog_bytes = request.has_max_catalog_bytes() ? request.max_catalog_bytes() : UINT64_MAX;
  FEDPOOL_CO_RETURN_IF_ERROR(co_await scan_volumes(*response.mutable_status(), max_catalog_bytes));
  co_return response;
}

Task<Status> PoolService::scan_volumes(proto::PoolStatus& status, uint64_t max_catalog_bytes) const {
  for (std::optional<VolumeScan> scan;; co_await sleep_for(server_.runtime, kScanStepDelay)) {
    const PoolVoter* voter = find_voter(PoolId{status.pool_id()});
    if (voter == nullptr) co_return make_no_voter_error();
    const ReplicatedState& state = voter->get_state();
    if (!scan) {
      const bool lists_volumes = state.get_catalog_bytes() <= max_catalog_bytes;
      if (!lists_volumes) status.set_omitted_volumes_revision(state.get_snapshot().layout_revision());
      scan.emplace(status, lists_volumes);
    }
    if (!scan->add_volumes(state, kRecordsPerScanStep)) co_return absl::OkStatus();
  }
}

ResponseTask<proto::GetPoolSloRequest> PoolService::handle_request(proto::GetPoolSloRequest request) {
  const PoolVoter* voter = find_voter(PoolId{request.pool_id()});
  if (voter == nullptr) co_return make_no_voter_error();
  proto::GetPoolSloRequest::Response response;
  *response.mutable_history() = voter->get_state().get_snapshot().slo();
  co_return response;
}

ResponseTask<proto::ListPoolEventsRequest> PoolService::handle_request(proto::ListPoolEventsRequest request) {
  const PoolVoter* voter = find_voter(PoolId{request.pool_id()});
  if (voter == nullptr) co_return make_no_voter_error();
  proto::ListPoolEventsRequest::Response response;
  for (const proto::PoolEvent& event : voter->get_state().get_snapshot().events()) {
    if (event.sequence() > request.after_sequence()) *response.add_events() = event;
  }
  co_return response;
}

PoolId PoolService::find_pool_id(const proto::GetPoolLayoutRequest& request) const {
  if (request.pool_id() != 0) return PoolId{request.pool_id()};
  for (const auto& [pool_id, voter] : voters_) {
    const proto::PoolHeader& header = voter->get_state().get_header();
    if (header.name() == request.name() && header.phase() != proto::PoolHeader::DELETING) return pool_id;
  }
  return agent_.find_pool_id(request.name()).value_or(PoolId{});
}

ResponseTask<proto::GetPoolLayoutRequest> PoolService::handle_request(proto::GetPoolLayoutRequest request) {
  const PoolId pool_id = find_pool_id(request);
  const bool may_answer_as_manager = !request.requires_confirmation() || co_await confirm_manager(pool_id);
  if (may_answer_as_manager) request.clear_requires_confirmation();
  auto response = co_await layouts_.find_layout(pool_id, request);
  FEDPOOL_CO_RETURN_IF_ERROR(response.status());
  if (request.requires_majority() && response->lacks_majority()) {
    co_return absl::UnavailableError("no majority confirms this server's layout of the pool");
  }
  if (!may_answer_as_manager) response->clear_is_from_manager();
  if (may_answer_as_manager) response->clear_is_unverified();
  if (const Manager* manager = find_manager(pool_id); manager != nullptr && request.stalled_server_id() != 0) {
    response->set_is_stalled_server_merged(manager->get_observations().has_synchronized_since(
        ServerId{request.stalled_server_id()}, server_.runtime.get_time() - request.stall_duration_s() * 1s));
  }
  response->set_is_from_restarted_server(server_.runtime.get_time() < server_.restart_time + kRestartPeriod);
  if (response->layout().revision() <= request.known_revision()) response->clear_layout();
  co_return response;
}

std::vector<proto::ServerRef> PoolService::list_relay_targets(PoolId pool_id) const {
  if (const PoolVoter* voter = find_voter(pool_id)) {
    const auto leader = voter->get_group().get_leader();
    return leader ? std::vector{*leader} : std::vector<proto::ServerRef>();
  }
  const proto::PoolRoster roster = agent_.load_roster(pool_id);
  return {roster.voters().begin(), roster.voters().end()};
}

ResponseTask<proto::ChangeWriterRequest> PoolService::relay_writer_change(proto::ChangeWriterRequest request) {
  constexpr Duration kTimeout = 10s;
  consensus::LeaderClient manager(server_.runtime, server_.endpoint, consensus::GroupId{request.pool_id()},
                                  list_relay_targets(PoolId{request.pool_id()}));
  proto::RelayWriterRequest relayed;
  *relayed.mutable_request() = std::move(request);
  const auto response = co_await manager.call_leader(std::move(relayed), kTimeout);
  FEDPOOL_CO_RETURN_IF_ERROR(response.status());
  co_return response->response();
}

// The gateway may be cut off from the manager, and still serve its clients.
ResponseTask<proto::ReportTrafficRequest> PoolService::relay_report(proto::ReportTrafficRequest report,
                                                                    proto::GatewaySession session) {
  std::vector<Address> addresses;
  for (const proto::ServerRef& server : list_relay_targets(PoolId{report.pool_id()}))
    addresses.push_back(server.address());
  proto::RelayTrafficRequest request;
  request.set_pool_id(report.pool_id());
  *request.mutable_session() = std::move(session);
  *request.mutable_report() = std::move(report);
  const auto response = co_await rpc::call_any(server_.runtime, server_.endpoint, std::move(addresses),
                                               std::move(request), kRelayOptions);
  FEDPOOL_CO_RETURN_IF_ERROR(response.status());
  co_return response->receipt();
}

ResponseTask<proto::ReportTrafficRequest> PoolService::handle_report(proto::ReportTrafficRequest request,
                                                                     rpc::LinkPtr link) {
  proto::GatewaySession session = make_gateway_session(request, *link);
  if (request.requests_relay() && find_manager(PoolId{request.pool_id()}) == nullptr) {
    co_return co_await relay_report(std::move(request), std::move(session));
  }
  const PoolVoter* voter = find_voter(PoolId{request.pool_id()});
  if (voter == nullptr) co_return make_no_voter_error();
  proto::ReportTrafficRequest::Response response;
  if (Manager* manager = voter->get_manager()) response = manager->record_traffic(request, session, link);
  if (const auto leader = voter->get_group().get_leader()) response.set_manager_address(leader->address());
  response.set_layout_revision(voter->get_state().get_snapshot().layout_revision());
  co_return response;
}

}  // namespace fedpool::pool

#include "membership/fleet_service.h"

#include <fmt/core.h>

#include <list>

#include "base/server_ref.h"
#include "membership/view_queries.h"

namespace fedpool::membership {

using proto::ForgetServersRequest;
using proto::GetClusterRecordRequest;
using proto::GetRacksRequest;
using proto::ListRackRequest;
using proto::SetMaintenanceRequest;

FleetService::FleetService(Runtime& runtime, rpc::Endpoint& endpoint, FleetView& view, FailureDetector& detector,
                           const RackMirror& mirror, ViewStorage& storage)
    : runtime_(runtime),
      view_(view),
      detector_(detector),
      mirror_(mirror),
      storage_(storage),
      registrations_(rpc::serve_methods<GetClusterRecordRequest, GetRacksRequest, ListRackRequest, ForgetServersRequest,
                                        SetMaintenanceRequest>(
          endpoint, [this](auto request) { return handle_request(std::move(request)); })) {}

auto FleetService::handle_request(GetClusterRecordRequest request) -> rpc::ResponseTask<GetClusterRecordRequest> {
  if (request.requires_initialized() && view_.get_cluster().get_record().cluster_id() == 0) {
    co_return absl::FailedPreconditionError("the cluster is not initialized");
  }
  GetClusterRecordRequest::Response response;
  *response.mutable_cluster() = view_.get_cluster().get_record();
  *response.mutable_server() = view_.get_own_record().server();
  *response.mutable_secret_fingerprints() = view_.get_own_record().offer().secret_fingerprints();
  co_return response;
}

auto FleetService::handle_request(GetRacksRequest request) -> rpc::ResponseTask<GetRacksRequest> {
  constexpr size_t kMaxAddressCount = 32;
  GetRacksRequest::Response response;
  if (!request.server_name().empty()) {
    for (const proto::ServerRecord& record : find_identities(view_, request.server_name())) {
      *response.add_records() = record;
    }
    co_return response;
  }
  *response.mutable_cluster() = view_.get_cluster().get_record();
  for (const proto::RackSummary& summary : summarize_racks(view_)) {
    GetRacksRequest::Rack& rack = *response.add_racks();
    *rack.mutable_summary() = summary;
    for (Address& address : draw_addresses(*view_.find_rack(summary.rack()), kMaxAddressCount, runtime_.get_random())) {
      rack.add_addresses(std::move(address));
    }
  }
  co_return response;
}

auto FleetService::handle_request(ListRackRequest request) -> rpc::ResponseTask<ListRackRequest> {
  FEDPOOL_CO_RETURN_IF_ERROR(view_.get_cluster().check_cluster_id(request.cluster_id()));
  if (request.is_current()) {
    if (request.rack() != view_.get_own_rack_name()) {
      co_return absl::FailedPreconditionError(
          fmt::format("the server is in rack={}, not in rack={}", view_.get_own_rack_name(), request.rack()));
    }
    co_await detector_.probe_rack();
  }
  RecordPointers records = mirror_.list_mirrored_records(request.rack());
  const Rack* rack = view_.find_rack(request.rack());
  if (records.empty() && rack != nullptr) records = list_records(*rack);
  if (request.server_id() != 0) {
    std::erase_if(records, [&](const auto* record) { return record->server().server_id() != request.server_id(); });
  }
  if (request.sample_size() != 0 && request.sample_size() < records.size()) {
    std::ranges::shuffle(records, runtime_.get_random());
    records.resize(request.sample_size());
  }
  std::list<proto::ServerRecord> annotated_records;
  for (const proto::ServerRecord*& record : records) {
    const uint64_t maintenance_ms = request.includes_maintenance() ? view_.get_maintenance_ms(record->server()) : 0;
    if (maintenance_ms == 0) continue;
    annotated_records.emplace_back(*record).set_maintenance_ms(maintenance_ms);
    record = &annotated_records.back();
  }
  ListRackRequest::Response response;
  *response.mutable_summary() = summarize_rack(request.rack(), records);
  if (!request.omits_records()) {
    for (const proto::ServerRecord* record : records) *response.add_records() = *record;
  }
  for (const proto::ServerRecord* record : mirror_.list_mirror_servers()) {
    response.add_mirror_addresses(record->server().address());
  }
  co_return response;
}

auto FleetService::handle_request(ForgetServersRequest request) -> rpc::ResponseTask<ForgetServersRequest> {
  const RemovalState state = request.should_fence() ? RemovalState::kFenced : RemovalState::kRemoved;
  for (const uint64_t server_id : request.server_ids()) view_.remove_server(ServerId{server_id}, state);
  FEDPOOL_CO_RETURN_IF_ERROR(co_await storage_.wait_for_cluster_save());
  co_return ForgetServersRequest::Response();
}

auto FleetService::handle_request(SetMaintenanceRequest request) -> rpc::ResponseTask<SetMaintenanceRequest> {
  if (std::cmp_greater_equal(request.server_ids_size(), MaintenanceSchedule::kMaxWindowCount)) {
    co_return absl::InvalidArgumentError(fmt::format("server_count={} must be below {}; give a rack instead",
                                                     request.server_ids_size(), MaintenanceSchedule::kMaxWindowCount));
  }
  proto::MaintenanceWindow window;
  window.set_start_time(request.start_time() != 0
                            ? request.start_time()
                            : view_.get_cluster().get_maintenance().get_next_start_time(view_.get_time()));
  if (request.duration_ms() > 0) window.set_end_time(window.start_time() + request.duration_ms());
  for (const uint64_t server_id : request.server_ids()) {
    window.set_server_id(server_id);
    view_.merge_maintenance(window);
  }
  window.clear_server_id();
  window.set_rack(request.rack());
  if (!request.rack().empty()) view_.merge_maintenance(window);
  FEDPOOL_CO_RETURN_IF_ERROR(co_await storage_.wait_for_cluster_save());
  SetMaintenanceRequest::Response response;
  proto::GossipState state;
  view_.get_cluster().get_maintenance().write_windows(state);
  response.mutable_windows()->Swap(state.mutable_maintenance_windows());
  response.set_time(view_.get_time());
  co_return response;
}

}  // namespace fedpool::membership

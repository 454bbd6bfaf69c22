#include "admin/api_routes.h"

#include <fmt/core.h>

#include "admin/cluster_recovery.h"
#include "admin/json_views.h"
#include "admin/metrics.h"

namespace fedpool::admin {
namespace {

using Reply = Task<Result<HttpResponse>>;

HttpResponse make_json_response(const Json& document, bool is_created = false) {
  return {is_created ? 201U : 200U, "application/json", serialize_json(document)};
}

template <typename Document>
Result<HttpResponse> make_response(const Result<Document>& result) {
  if (!result.ok()) return result.status();
  return make_json_response(make_json(*result));
}

Result<HttpResponse> make_response(const Status& status) {
  if (!status.ok()) return status;
  return HttpResponse{.status_code = 204};
}

HttpResponse make_page_response(const Json& document, const ApiCall& call, const Page& page) {
  HttpResponse response = make_json_response(document);
  if (!page.next_after_name.empty()) {
    response.headers["Link"] = fmt::format("<?limit={}&after={}{}>; rel=\"next\"", page.limit, page.next_after_name,
                                           call.is_summary ? "&summary=true" : "");
  }
  return response;
}

template <typename Element, typename NameFunction>
HttpResponse make_list_response(const std::vector<Element>& elements, const ApiCall& call, NameFunction get_name) {
  Page page = call.page;
  const Json document = make_json(page.select_elements(elements, get_name));
  return make_page_response(document, call, page);
}

HttpResponse make_metrics_response(std::string text) {
  return {.content_type = "text/plain; version=0.0.4; charset=utf-8", .body = std::move(text)};
}

// Adds the age of `cached` to the response that `make_value_response` returns for its value.
template <typename Value, typename Function>
Result<HttpResponse> make_cached_response(const Result<CachedValue<Value>>& cached, Function make_value_response) {
  if (!cached.ok()) return cached.status();
  HttpResponse response = make_value_response(*cached->value);
  response.headers["Age"] = std::to_string(cached->age / 1s);
  return response;
}

Result<HttpResponse> make_creation_response(const Result<CreateOutcome>& outcome, Json document = Json::object()) {
  if (!outcome.ok()) return outcome.status();
  const bool is_created = *outcome == CreateOutcome::kCreated;
  document["outcome"] = is_created ? "created" : *outcome == CreateOutcome::kWouldFit ? "would_fit" : "already_exists";
  return make_json_response(document, is_created);
}

template <typename Change>
Change get_settings_change(const ApiCall& call) {
  Change change;
  *change.mutable_labels() = call.labels;
  if (call.fields.contains("max_iops")) change.set_max_iops(call.fields.at("max_iops"));
  if (call.fields.contains("max_bandwidth")) change.set_max_bandwidth(call.fields.at("max_bandwidth"));
  return change;
}

proto::VolumeSettings get_volume_settings(const ApiCall& call) {
  auto settings = get_settings_change<proto::VolumeSettings>(call);
  if (call.fields.contains("exclusive")) settings.set_is_exclusive(call.fields.at("exclusive") != 0);
  return settings;
}

TargetChange get_target_change(const ApiCall& call) {
  auto change = get_settings_change<TargetChange>(call);
  for (const auto& [name, value] : call.fields) {
    if (name == "capacity_bytes") change.set_capacity_bytes(value);
    if (name == "iops") change.set_iops(value);
    if (name == "p99_ms") change.set_p99_us(value);
    if (name == "copies") change.set_copies(std::min<uint64_t>(value, UINT32_MAX));
    if (name == "request_bytes") change.set_request_bytes(std::max<uint64_t>(value, 1));  // 0 would be the default.
    if (name == "snapshot_limit_bytes") change.set_snapshot_limit_bytes(std::max<uint64_t>(value, 1));  // The same.
    if (name == "write_percent") change.set_write_percent(std::min<uint64_t>(value, UINT32_MAX));
  }
  return change;
}

Reply get_cluster(const ApiCall& call) {
  const PoolDetail detail = call.is_summary ? PoolDetail::kSummary : PoolDetail::kFull;
  co_return make_cached_response(co_await call.cache.get_cluster_status(detail), [&](const ClusterStatus& status) {
    Page page = call.page;
    const Json document = make_json(status, page.select_elements(status.pools, &proto::PoolStatus::name), detail);
    return make_page_response(document, call, page);
  });
}

Reply initialize_cluster(const ApiCall& call) {
  const Result<directory::InitResult> result = co_await call.admin.initialize_cluster();
  if (!result.ok()) co_return result.status();
  co_return make_creation_response(result->is_new ? CreateOutcome::kCreated : CreateOutcome::kAlreadyExists);
}

Reply plan_recovery(const ApiCall& call) {
  co_return make_response(co_await call.admin.recover_cluster(call.pool_name));
}

Reply confirm_recovery(const ApiCall& call) {
  const Result<uint64_t> plan_id = parse_plan_id(call.names[0]);
  if (!plan_id.ok()) co_return plan_id.status();
  co_return make_response(co_await call.admin.recover_cluster(call.pool_name, *plan_id));
}

ServerSelection select_server(const ApiCall& call) { return {.names = call.names}; }
ServerSelection select_host(const ApiCall& call) { return {.host = call.names[0]}; }
ServerSelection select_rack(const ApiCall& call) { return {.rack = call.names[0]}; }

Reply list_servers(const ApiCall& call) {
  co_return make_cached_response(co_await call.cache.list_servers(), [&](const auto& servers) {
    return make_list_response(servers, call, [](const proto::ServerRecord& record) { return record.server().name(); });
  });
}

Reply get_server(const ApiCall& call) {
  const Result<std::vector<proto::ServerRecord>> servers = co_await call.admin.select_servers(select_server(call));
  if (!servers.ok()) co_return servers.status();
  co_return make_json_response(make_json(servers->front()));
}

template <auto kSelect>
Reply start_maintenance(const ApiCall& call) {
  const Duration duration =
      std::chrono::microseconds(std::min<uint64_t>(call.fields.at("duration_ms"), Duration::max() / 1us));
  FEDPOOL_CO_RETURN_IF_ERROR(validate_maintenance_duration(duration));
  const Result<std::vector<std::string>> effects = co_await call.admin.check_maintenance(kSelect(call));
  if (!effects.ok()) co_return effects.status();
  if (!call.is_dry_run) {
    if (!call.is_forced) FEDPOOL_CO_RETURN_IF_ERROR(refuse_harmful_maintenance(*effects));
    FEDPOOL_CO_RETURN_IF_ERROR(co_await call.admin.set_maintenance(kSelect(call), duration, call.is_forced));
  }
  co_return make_json_response({{"effects", *effects}});
}

template <auto kSelect>
Reply cancel_maintenance(const ApiCall& call) {
  co_return make_response(co_await call.admin.set_maintenance(kSelect(call), {}));
}

template <auto kSelect>
Reply start_drain(const ApiCall& call) {
  if (call.is_dry_run) co_return make_response(co_await call.admin.assess_drain(kSelect(call)));
  co_return make_response((co_await call.admin.set_drains(kSelect(call), true)).status());
}

template <auto kSelect>
Reply cancel_drain(const ApiCall& call) {
  co_return make_response((co_await call.admin.set_drains(kSelect(call), false)).status());
}

template <auto kSelect>
Reply remove_servers(const ApiCall& call) {
  co_return make_response((co_await call.admin.remove_selection(kSelect(call))).status());
}

Reply confirm_server(const ApiCall& call) {
  std::vector<std::string> names = {call.names[0]};
  co_return make_response(co_await call.admin.confirm_servers(std::move(names)));
}

Reply confirm_running_servers(const ApiCall& call) {
  co_return make_response((co_await call.admin.confirm_running_servers()).status());
}

Reply get_drain(const ApiCall& call) { co_return make_response(co_await call.admin.get_drain_status(call.names[0])); }

Reply list_pools(const ApiCall& call) {
  co_return make_cached_response(co_await call.cache.get_cluster_status(PoolDetail::kFull),
                                 [&](const ClusterStatus& status) {
                                   if (status.is_pool_list_outdated)
                                     *call.warning = "the directory does not answer, so the list may be outdated";
                                   return make_list_response(status.pools, call, &proto::PoolStatus::name);
                                 });
}

Reply get_pool(const ApiCall& call) { co_return make_response(co_await call.admin.get_pool(call.names[0])); }

Reply create_pool(const ApiCall& call) {
  const Result<PoolCreation> creation = co_await call.admin.create_and_assess_pool(
      call.names[0],
      make_target(get_target_change(call), call.fields.contains("encrypt") && call.fields.at("encrypt") != 0),
      {.is_dry_run = call.is_dry_run, .requires_headroom = call.requires_headroom, .labels = call.labels});
  if (!creation.ok()) co_return creation.status();
  Json document = Json::object();
  if (const auto& count = creation->fitting_count) {
    document["fitting_count"] = *count;
    document["fitting_count_with_headroom"] = creation->fitting_count_with_headroom;
  }
  if (!creation->warning.empty()) document["warning"] = creation->warning;
  co_return make_creation_response(creation->outcome, std::move(document));
}

Reply set_pool_target(const ApiCall& call) {
  if (call.is_dry_run) {
    const Result<TargetAssessment> assessment =
        co_await call.admin.assess_pool_target(call.names[0], get_target_change(call));
    FEDPOOL_CO_RETURN_IF_ERROR(assessment.status());
    *call.warning = assessment->warning;
    co_return make_json_response(make_json(assessment->target));
  }
  co_return make_response(
      co_await call.admin.assess_and_set_pool_target(call.names[0], get_target_change(call), call.warning));
}

Reply delete_pool(const ApiCall& call) {
  co_return make_response(co_await call.admin.delete_pool(call.names[0], call.is_forced, call.warning));
}

Reply list_pool_events(const ApiCall& call) {
  co_return make_response(co_await call.admin.list_pool_events(call.names[0]));
}

Reply get_pool_slo(const ApiCall& call) {
  co_return make_response(co_await call.admin.get_slo_report(call.names[0], std::chrono::seconds(call.since_s)));
}

Reply get_volume(const ApiCall& call) {
  co_return make_response(co_await call.admin.get_volume_details(call.names[0], call.names[1]));
}

Reply list_volumes(const ApiCall& call) {
  // One further volume shows whether a page follows.
  const uint32_t min_count = call.page.limit < UINT32_MAX ? call.page.limit + 1 : 0;
  const Result<std::vector<VolumeInfo>> volumes =
      co_await call.admin.list_volumes(call.names[0], call.page.after_name, min_count);
  if (!volumes.ok()) co_return volumes.status();
  co_return make_list_response(*volumes, call, &VolumeInfo::volume_name);
}

Reply list_volume_usage(const ApiCall& call) {
  co_return make_response(co_await call.admin.list_volume_usage(call.names[0]));
}

Reply list_gateways(const ApiCall& call) { co_return make_response(co_await call.admin.list_gateways()); }

Reply create_volume(const ApiCall& call) {
  co_return make_creation_response(co_await call.admin.create_volume(
      call.names[0], call.names[1], call.fields.at("size_bytes"), call.warning, get_volume_settings(call)));
}

// The settings come first, because only a growth cannot be undone.
Reply change_volume(const ApiCall& call) {
  const proto::VolumeSettings settings = get_volume_settings(call);
  const bool has_size = call.fields.contains("size_bytes");
  if (!has_size || settings.ByteSizeLong() > 0) {
    const Status status = co_await call.admin.set_volume(call.names[0], call.names[1], settings, call.warning);
    if (!has_size || !status.ok()) co_return make_response(status);
  }
  co_return make_response(
      co_await call.admin.resize_volume(call.names[0], call.names[1], call.fields.at("size_bytes"), call.warning));
}

template <bool kIsCancelled>
Reply release_volume(const ApiCall& call) {
  co_return make_response(
      co_await call.admin.release_volume(call.names[0], call.names[1], call.names[2], kIsCancelled, call.warning));
}

Reply delete_volume(const ApiCall& call) {
  co_return make_response(
      co_await call.admin.delete_volume(call.names[0], call.names[1], call.is_forced, call.warning, call.retention));
}

Reply restore_volume(const ApiCall& call) {
  co_return make_response(co_await call.admin.restore_volume(call.names[0], call.names[1], call.warning));
}

ExportName get_snapshot_name(const ApiCall& call) {
  return {.pool_name = call.names[0], .volume_name = call.names[1], .snapshot_name = call.names[2]};
}

Reply clone_volume(const ApiCall& call) {
  const auto size_bytes =
      call.fields.contains("size_bytes") ? std::optional(call.fields.at("size_bytes")) : std::nullopt;
  const auto creation =
      co_await call.admin.clone_volume(get_snapshot_name(call), call.pool_name.empty() ? call.names[0] : call.pool_name,
                                       call.names[3], size_bytes, call.warning, get_volume_settings(call));
  if (!creation.ok()) co_return creation.status();
  co_return make_creation_response(creation->first);
}

template <bool kAborts>
Reply roll_back_volume(const ApiCall& call) {
  const Result<proto::VolumeRollback> rollback = co_await call.admin.roll_back_volume(
      get_snapshot_name(call), {.discards_newer = call.discards_newer, .aborts = kAborts, .waits = false},
      call.warning);
  co_return make_response(rollback);
}

Reply flatten_volume(const ApiCall& call) {
  co_return make_response(
      co_await call.admin.flatten_volume(call.names[0], call.names[1], /*waits=*/false, call.warning));
}

Reply list_snapshots(const ApiCall& call) {
  const std::string volume_name = call.names.size() > 1 ? call.names[1] : "";
  co_return make_response(co_await call.admin.list_snapshots(call.names[0], volume_name));
}

Reply get_snapshot(const ApiCall& call) {
  co_return make_response(co_await call.admin.get_snapshot(get_snapshot_name(call)));
}

// The path names either one volume, or none.
Reply create_snapshots(const ApiCall& call) {
  std::vector<ExportName> names;
  if (call.names.size() == 3) names.push_back(get_snapshot_name(call));
  for (const std::string& volume_name : call.volume_names)
    names.push_back({.pool_name = call.names[0], .volume_name = volume_name, .snapshot_name = call.names[1]});
  if (names.empty()) co_return absl::InvalidArgumentError("missing query parameter 'volumes'");
  const auto snapshots = co_await call.admin.create_snapshots(std::move(names), call.is_expendable, call.warning);
  if (!snapshots.ok()) co_return snapshots.status();
  co_return make_json_response(make_json(*snapshots), /*is_created=*/true);
}

Reply delete_snapshot(const ApiCall& call) {
  co_return make_response(co_await call.admin.delete_snapshot(get_snapshot_name(call), call.warning));
}

template <bool kIsHeld>
Reply set_snapshot_hold(const ApiCall& call) {
  co_return make_response(co_await call.admin.set_snapshot_hold(get_snapshot_name(call), kIsHeld, call.warning));
}

Reply list_credentials(const ApiCall& call) {
  co_return make_response(co_await call.admin.list_credentials(call.names[0]));
}

Reply issue_credential(const ApiCall& call) {
  co_return make_response(co_await call.admin.issue_credential(call.names[0], call.names[1], call.warning));
}

Reply revoke_credential(const ApiCall& call) {
  co_return make_response(co_await call.admin.revoke_credential(call.names[0], call.names[1]));
}

template <bool kDestroysLeftovers>
Reply audit_keys(const ApiCall& call) {
  if (call.key_service == nullptr) co_return absl::FailedPreconditionError("this gateway has no --key-command");
  co_return make_response(co_await call.admin.audit_keys(*call.key_service, kDestroysLeftovers));
}

Reply issue_gateway_credential(const ApiCall& call) {
  co_return make_response(co_await call.admin.issue_gateway_credential(call.names[0], call.secret));
}

Reply revoke_gateway(const ApiCall& call) {
  co_return make_response(co_await call.admin.revoke_gateway(call.names[0]));
}

Reply get_cluster_metrics(const ApiCall& call) {
  const auto cached = co_await call.cache.get_cluster_status(PoolDetail::kConfirmedSummary);
  co_return make_cached_response(
      cached, [&](const ClusterStatus& status) { return make_metrics_response(format_metrics(status, cached->age)); });
}

Reply get_server_metrics(const ApiCall& call) {
  co_return make_cached_response(co_await call.cache.list_servers(),
                                 [](const auto& servers) { return make_metrics_response(format_metrics(servers)); });
}

Reply get_gateway_stages(const ApiCall& call) { co_return make_json_response(make_json(call.stages)); }

Reply get_gateway_metrics(const ApiCall& call) { co_return make_metrics_response(format_metrics(call.stages)); }

}  // namespace

std::span<const ApiRoute> get_api_routes() {
  static const std::vector<std::string> kPageParameters{"limit", "after"};
  static const std::vector<ApiRoute> kRoutes{
      {"GET", "/api/v1/cluster", get_cluster, {}, {}, {"limit", "after", "summary"}},
      {"PUT", "/api/v1/cluster", initialize_cluster},
      {"PUT", "/api/v1/cluster/confirmation", confirm_running_servers},
      {"GET", "/api/v1/cluster/recovery", plan_recovery, {}, {}, {"pool"}},
      {"POST", "/api/v1/cluster/recovery/{plan_id}", confirm_recovery, {}, {}, {"pool"}},
      {"GET", "/api/v1/servers", list_servers, {}, {}, kPageParameters},
      {"GET", "/api/v1/servers/{server}", get_server},
      {"DELETE", "/api/v1/servers/{server}", remove_servers<select_server>},
      {"PUT", "/api/v1/servers/{server}/confirmation", confirm_server},
      {"GET", "/api/v1/servers/{server}/drain", get_drain},
      {"PUT", "/api/v1/servers/{server}/drain", start_drain<select_server>, {}, {}, {"dry_run"}},
      {"DELETE", "/api/v1/servers/{server}/drain", cancel_drain<select_server>},
      {"PUT",
       "/api/v1/servers/{server}/maintenance",
       start_maintenance<select_server>,
       {"duration_ms"},
       {},
       {"dry_run", "force"}},
      {"DELETE", "/api/v1/servers/{server}/maintenance", cancel_maintenance<select_server>},
      {"PUT",
       "/api/v1/racks/{rack}/maintenance",
       start_maintenance<select_rack>,
       {"duration_ms"},
       {},
       {"dry_run", "force"}},
      {"DELETE", "/api/v1/racks/{rack}/maintenance", cancel_maintenance<select_rack>},
      {"PUT", "/api/v1/racks/{rack}/drain", start_drain<select_rack>, {}, {}, {"dry_run"}},
      {"DELETE", "/api/v1/racks/{rack}/drain", cancel_drain<select_rack>},
      {"DELETE", "/api/v1/racks/{rack}", remove_servers<select_rack>},
      {"PUT",
       "/api/v1/hosts/{host}/maintenance",
       start_maintenance<select_host>,
       {"duration_ms"},
       {},
       {"dry_run", "force"}},
      {"DELETE", "/api/v1/hosts/{host}/maintenance", cancel_maintenance<select_host>},
      {"PUT", "/api/v1/hosts/{host}/drain", start_drain<select_host>, {}, {}, {"dry_run"}},
      {"DELETE", "/api/v1/hosts/{host}/drain", cancel_drain<select_host>},
      {"DELETE", "/api/v1/hosts/{host}", remove_servers<select_host>},
      {"GET", "/api/v1/pools", list_pools, {}, {}, kPageParameters},
      {"GET", "/api/v1/pools/{pool}", get_pool},
      {"PUT",
       "/api/v1/pools/{pool}",
       create_pool,
       {"capacity_bytes", "iops", "p99_ms"},
       {"copies", "write_percent", "request_bytes", "snapshot_limit_bytes", "max_iops", "max_bandwidth", "labels",
        "encrypt"},
       {"dry_run", "require_headroom"}},
      {"PATCH",
       "/api/v1/pools/{pool}",
       set_pool_target,
       {},
       {"capacity_bytes", "iops", "p99_ms", "copies", "write_percent", "request_bytes", "snapshot_limit_bytes",
        "max_iops", "max_bandwidth", "labels"},
       {"dry_run"}},
      {"DELETE", "/api/v1/pools/{pool}", delete_pool, {}, {}, {"force"}},
      {"GET", "/api/v1/pools/{pool}/events", list_pool_events},
      {"GET", "/api/v1/pools/{pool}/slo", get_pool_slo, {}, {}, {"since_s"}},
      {"GET", "/api/v1/pools/{pool}/usage", list_volume_usage},
      {"GET", "/api/v1/pools/{pool}/volumes", list_volumes, {}, {}, kPageParameters},
      {"GET", "/api/v1/pools/{pool}/volumes/{volume}", get_volume},
      {"PUT",
       "/api/v1/pools/{pool}/volumes/{volume}",
       create_volume,
       {"size_bytes"},
       {"max_iops", "max_bandwidth", "labels", "exclusive"}},
      {"PATCH",
       "/api/v1/pools/{pool}/volumes/{volume}",
       change_volume,
       {},
       {"size_bytes", "max_iops", "max_bandwidth", "labels", "exclusive"}},
      {"DELETE", "/api/v1/pools/{pool}/volumes/{volume}", delete_volume, {}, {}, {"force", "retain_s"}},
      {"POST", "/api/v1/pools/{pool}/volumes/{volume}/restore", restore_volume},
      {"PUT", "/api/v1/pools/{pool}/volumes/{volume}/releases/{gateway}", release_volume<false>},
      {"DELETE", "/api/v1/pools/{pool}/volumes/{volume}/releases/{gateway}", release_volume<true>},
      {"GET", "/api/v1/pools/{pool}/snapshots", list_snapshots},
      {"PUT", "/api/v1/pools/{pool}/snapshots/{snapshot}", create_snapshots, {}, {}, {"volumes", "expendable"}},
      {"GET", "/api/v1/pools/{pool}/volumes/{volume}/snapshots", list_snapshots},
      {"GET", "/api/v1/pools/{pool}/volumes/{volume}/snapshots/{snapshot}", get_snapshot},
      {"PUT", "/api/v1/pools/{pool}/volumes/{volume}/snapshots/{snapshot}", create_snapshots, {}, {}, {"expendable"}},
      {"DELETE", "/api/v1/pools/{pool}/volumes/{volume}/snapshots/{snapshot}", delete_snapshot},
      {"PUT", "/api/v1/pools/{pool}/volumes/{volume}/snapshots/{snapshot}/hold", set_snapshot_hold<true>},
      {"DELETE", "/api/v1/pools/{pool}/volumes/{volume}/snapshots/{snapshot}/hold", set_snapshot_hold<false>},
      {"PUT",
       "/api/v1/pools/{pool}/volumes/{volume}/snapshots/{snapshot}/clones/{clone}",
       clone_volume,
       {},
       {"size_bytes", "max_iops", "max_bandwidth", "labels", "exclusive"},
       {"pool"}},
      {"POST",
       "/api/v1/pools/{pool}/volumes/{volume}/snapshots/{snapshot}/rollback",
       roll_back_volume<false>,
       {},
       {},
       {"discard_newer"}},
      {"DELETE", "/api/v1/pools/{pool}/volumes/{volume}/snapshots/{snapshot}/rollback", roll_back_volume<true>},
      {"PUT", "/api/v1/pools/{pool}/volumes/{volume}/flatten", flatten_volume},
      {"GET", "/api/v1/pools/{pool}/credentials", list_credentials},
      {"PUT", "/api/v1/pools/{pool}/credentials/{label}", issue_credential},
      {"DELETE", "/api/v1/pools/{pool}/credentials/{label}", revoke_credential},
      {"GET", "/api/v1/keys", audit_keys<false>},
      {"POST", "/api/v1/keys/prune", audit_keys<true>},
      {"GET", "/api/v1/gateways", list_gateways},
      {"PUT", "/api/v1/gateways/{gateway}/credential", issue_gateway_credential},
      {"DELETE", "/api/v1/gateways/{gateway}/credential", revoke_gateway},
      {"GET", "/api/v1/gateway/stages", get_gateway_stages},
      {"GET", "/metrics", get_cluster_metrics},
      {"GET", "/metrics/gateway", get_gateway_metrics},
      {"GET", "/metrics/servers", get_server_metrics}};
  return kRoutes;
}

}  // namespace fedpool::admin

#include "admin/admin_client.h"

#include <absl/strings/str_split.h>
#include <fmt/format.h>

#include <ranges>
#include <set>

#include "admin/cluster_recovery.h"
#include "admin/fleet_summary.h"
#include "admin/manager_attempt.h"
#include "base/credential_identity.h"
#include "base/log.h"
#include "base/names.h"
#include "base/quantity.h"
#include "base/server_ref.h"
#include "consensus/leader_client.h"
#include "membership/server_record.h"
#include "pool/snapshots/snapshots.pb.h"
#include "pool/state/catalog_commands.h"
#include "pool/state/retention.h"
#include "pool/status_relay.h"
#include "pool/writers.pb.h"
#include "replication/volume_layout.h"
#include "rpc/call_errors.h"
#include "rpc/hedged_call.h"
#include "runtime/paced_queries.h"
#include "shaper/write_cost.h"

namespace fedpool::admin {
namespace {

constexpr Duration kManagerTimeout = 20s;
constexpr Duration kCreationTimeout = 50s;
constexpr Duration kCreationAttemptTimeout = 30s;
constexpr Duration kAttachmentTimeout = 20s;  // Beyond kManagerTimeout.
constexpr Duration kAttachmentPollInterval = 1s;
constexpr Duration kRetryDelay = 200ms;
constexpr size_t kLayoutWindowSize = 32;

std::vector<VolumeInfo> make_volume_infos(const auto& pool) {
  std::vector<VolumeInfo> infos;
  infos.reserve(pool.volumes_size());
  for (const auto& volume : pool.volumes()) infos.push_back(make_volume_info(pool, volume));
  std::ranges::sort(infos, std::less());
  return infos;
}

template <typename Request>
Task<Result<typename Request::Response>> call_pool_manager(Runtime& runtime, rpc::Endpoint& endpoint,
                                                           directory::DirectoryClient& directory, proto::PoolRef pool,
                                                           Request request, CallerGuard& guard, std::string* warning) {
  request.set_pool_id(pool.pool_id());
  consensus::LeaderClient client(runtime, endpoint, consensus::GroupId{pool.pool_id()},
                                 {pool.voters().begin(), pool.voters().end()});
  Result<typename Request::Response> response;
  const consensus::LeaderClient::Attempt attempt = [&](Address address, Duration timeout) -> Task<Status> {
    response = co_await attempt_manager_call(runtime, endpoint, address, request, timeout, &guard);
    co_return response.status();
  };
  const TimePoint deadline = runtime.get_time() + kManagerTimeout;
  Status status = co_await client.run_attempts(attempt, kManagerTimeout);
  // An early failure means that none of these servers has the group: they may be starting, or the directory's entry may
  // lag behind its voters.
  for (Duration delay = kRetryDelay;
       absl::IsUnavailable(status) && runtime.get_time() + delay < deadline - kManagerTimeout / 2; delay *= 2) {
    co_await sleep_for(runtime, delay);
    const Result<proto::PoolLayout> layout = co_await directory.fetch_layout(pool.name());
    if (absl::IsNotFound(layout.status())) break;
    if (layout.ok() && runtime.get_time() < deadline) {
      client.add_voters({layout->voters().begin(), layout->voters().end()});
      status = co_await client.run_attempts(attempt, deadline - runtime.get_time());
    }
  }
  // A deletion waits until the manager knows every attachment.
  while (absl::IsOutOfRange(status)) {
    if (runtime.get_time() >= deadline + kAttachmentTimeout) co_return absl::FailedPreconditionError(status.message());
    co_await sleep_for(runtime, kAttachmentPollInterval);
    status = co_await client.run_attempts(attempt, kManagerTimeout);
  }
  if constexpr (requires { response->warning(); }) {
    if (status.ok() && !response->warning().empty()) log_warning("{}", response->warning());
    if (status.ok() && warning != nullptr) *warning = response->warning();
  }
  if (status.ok()) co_return response;
  if (!absl::IsUnavailable(status)) co_return status;
  co_return absl::UnavailableError(
      fmt::format("no manager of pool '{}' confirmed the change, which may still take effect: {}", pool.name(),
                  get_message(status)));
}

// kUnknown means that the manager has committed the change, but could not confirm it. kCancelled is from the
// CallerGuard.
Status translate_manager_status(const Status& status) {
  return absl::IsUnknown(status) || absl::IsCancelled(status) ? absl::UnavailableError(status.message()) : status;
}

// A tenant must not learn the names in another pool.
void hide_foreign_sources(proto::PoolLayout& layout) {
  for (proto::VolumeLayout& volume : *layout.mutable_volumes()) {
    if (volume.source().pool_id() == 0) continue;
    volume.mutable_source()->clear_pool_name();
    volume.mutable_source()->clear_volume_name();
    volume.mutable_source()->clear_snapshot_name();
  }
}

// Splits "VOLUME" or "VOLUME/ID".
std::pair<std::string, std::string> split_unique_id(const std::string& volume_name) {
  return absl::StrSplit(volume_name, absl::MaxSplits('/', 1));
}

// Moves the ID from the name of `request` to its volume_id, so that the manager refuses any other volume of that name.
Status resolve_unique_id(const proto::PoolRef& pool, auto& request) {
  const auto [name, unique_id] = split_unique_id(request.name());
  if (unique_id.empty()) return absl::OkStatus();
  const auto ids = parse_unique_volume_id(unique_id);
  if (!ids || ids->first != PoolId{pool.pool_id()}) {
    return absl::NotFoundError(fmt::format("volume {}/{} does not exist", pool.name(), request.name()));
  }
  request.set_name(name);
  request.set_volume_id(to_number(ids->second));
  return absl::OkStatus();
}

}  // namespace

proto::PoolTarget make_target(const TargetChange& fields, bool is_encrypted) {
  proto::PoolTarget target;
  target.set_is_encrypted(is_encrypted);
  target.set_capacity_bytes(fields.capacity_bytes());
  target.set_iops(fields.iops());
  target.set_p99_us(fields.p99_us());
  target.set_copies(fields.has_copies() ? fields.copies() : kDefaultCopies);
  target.set_write_percent(fields.has_write_percent() ? fields.write_percent() : kDefaultWritePercent);
  target.set_request_bytes(shaper::encode_request_bytes(fields.request_bytes()));
  target.set_max_iops(fields.max_iops());
  target.set_max_bandwidth(fields.max_bandwidth());
  target.set_snapshot_limit_bytes(fields.snapshot_limit_bytes());
  return target;
}

AdminClient::AdminClient(Runtime& runtime, rpc::Endpoint& endpoint, const std::vector<Address>& join_addresses)
    : runtime_(runtime),
      endpoint_(endpoint),
      join_addresses_(join_addresses),
      clients_(std::make_shared<Clients>(runtime, endpoint, join_addresses)) {}

AdminClient AdminClient::make_pool_client(PoolScope pool) const {
  AdminClient client = *this;
  client.scope_ = std::move(pool);
  return client;
}

AdminClient AdminClient::make_request_client(std::function<Task<Status>()> confirm_caller) const {
  AdminClient client = *this;
  client.caller_guard_ = CallerGuard(std::move(confirm_caller));
  return client;
}

Status AdminClient::check_scope(const std::string& pool_name, std::optional<uint64_t> pool_id) const {
  if (!scope_) return absl::OkStatus();
  if (pool_name != scope_->name) return absl::PermissionDeniedError("the token is only for pool " + scope_->name);
  if (!pool_id || PoolId{*pool_id} == scope_->pool_id) return absl::OkStatus();
  return absl::PermissionDeniedError("the token is for a deleted pool with the name " + pool_name);
}

template <typename Request>
Task<Result<typename Request::Response>> AdminClient::call_manager(std::string pool_name, Request request,
                                                                   std::string* warning) {
  const Result<proto::PoolRef> pool = co_await find_pool(pool_name);
  if (!pool.ok()) co_return pool.status();
  if constexpr (requires { request.volume_id(); }) FEDPOOL_CO_RETURN_IF_ERROR(resolve_unique_id(*pool, request));
  auto response =
      co_await call_pool_manager(runtime_, endpoint_, directory_, *pool, std::move(request), caller_guard_, warning);
  FEDPOOL_CO_RETURN_IF_ERROR(translate_manager_status(response.status()));
  co_return response;
}

// For the other admin_client_*.cc files.
template Task<Result<proto::RollBackVolumeRequest::Response>> AdminClient::call_manager(std::string,
                                                                                        proto::RollBackVolumeRequest,
                                                                                        std::string*);
template Task<Result<proto::FlattenVolumeRequest::Response>> AdminClient::call_manager(std::string,
                                                                                       proto::FlattenVolumeRequest,
                                                                                       std::string*);
template Task<Result<proto::CreateSnapshotRequest::Response>> AdminClient::call_manager(std::string,
                                                                                        proto::CreateSnapshotRequest,
                                                                                        std::string*);
template Task<Result<proto::DeleteSnapshotRequest::Response>> AdminClient::call_manager(std::string,
                                                                                        proto::DeleteSnapshotRequest,
                                                                                        std::string*);
template Task<Result<proto::SetSnapshotHoldRequest::Response>> AdminClient::call_manager(std::string,
                                                                                         proto::SetSnapshotHoldRequest,
                                                                                         std::string*);

Task<Result<proto::PoolRef>> AdminClient::find_pool(std::string pool_name) {
  FEDPOOL_CO_RETURN_IF_ERROR(check_scope(pool_name));
  Result<proto::PoolRef> pool = co_await find_any_pool(pool_name);
  if (pool.ok()) FEDPOOL_CO_RETURN_IF_ERROR(check_scope(pool_name, pool->pool_id()));
  co_return pool;
}

Task<Result<proto::PoolRef>> AdminClient::find_any_pool(std::string pool_name) {
  const Result<proto::PoolRef> registered = co_await directory_.find_pool(pool_name);
  if (!absl::IsUnavailable(registered.status())) co_return registered;
  const Result<proto::PoolLayout> layout = co_await directory_.fetch_layout(pool_name);
  if (!layout.ok()) {
    // A restarted voter without a leader may list a deleted pool, so its entry has the lowest priority.
    const auto pools = co_await directory_.list_pools(/*accepts_partial_list=*/true);
    for (const proto::PoolRef& pool : pools.value_or(std::vector<proto::PoolRef>())) {
      if (pool.name() == pool_name && pool.pool_id() != 0) co_return pool;
    }
    co_return registered;
  }
  proto::PoolRef pool;
  pool.set_pool_id(layout->pool_id());
  pool.set_name(pool_name);
  *pool.mutable_voters() = layout->voters();
  *pool.mutable_target() = layout->target();
  co_return pool;
}

Task<Result<directory::InitResult>> AdminClient::initialize_cluster() {
  return directory::initialize_cluster(runtime_, endpoint_, join_addresses_);
}

Task<Result<proto::RecoveryPlan>> AdminClient::recover_cluster(std::string pool_name, std::optional<uint64_t> plan_id) {
  ClusterRecovery recovery(runtime_, endpoint_, fleet_, directory_, std::move(pool_name));
  if (plan_id) co_return co_await recovery.execute_plan(*plan_id);
  co_return co_await recovery.make_plan();
}

Task<Result<ClusterStatus>> AdminClient::get_cluster_status(PoolDetail detail) {
  return get_cluster_status(detail, list_registered_pools());
}

Task<Result<ClusterStatus>> AdminClient::get_cluster_status(PoolDetail detail,
                                                            Task<Result<std::vector<proto::PoolRef>>> listing) {
  Result<std::vector<proto::RackSummary>> racks;
  Result<std::vector<proto::PoolStatus>> pools;
  co_await run_in_parallel(runtime_, 2, 2, [&](size_t index) -> Task<> {
    if (index == 0) racks = co_await fleet_.list_racks();
    if (index == 1) pools = co_await fetch_pools(detail, std::move(listing));
  });
  FEDPOOL_CO_RETURN_IF_ERROR(racks.status());
  if (absl::IsUnavailable(pools.status())) {
    co_return absl::UnavailableError(fmt::format("the pools are unknown (servers: {}): {}",
                                                 format_state_counts(count_servers_by_state(sum_racks(*racks))),
                                                 get_message(pools.status())));
  }
  FEDPOOL_CO_RETURN_IF_ERROR(pools.status());
  co_return ClusterStatus{*std::move(racks), *std::move(pools)};
}

Task<Result<CreateOutcome>> AdminClient::create_pool(std::string pool_name, proto::PoolTarget target, bool is_dry_run,
                                                     std::string* warning) {
  proto::CreatePoolRequest request;
  request.set_request_id(runtime_.get_random().draw_id<uint64_t>());
  request.set_name(pool_name);
  *request.mutable_target() = target;
  request.set_is_dry_run(is_dry_run);
  // An existing pool takes precedence over a shortfall, so that a repeated creation succeeds on a full fleet.
  const Status lookup = (co_await directory_.find_pool(pool_name)).status();
  if (!lookup.ok()) {
    const Status creation = absl::IsNotFound(lookup) ? co_await send_pool_creation(request, warning) : lookup;
    if (creation.ok()) co_return is_dry_run ? CreateOutcome::kWouldFit : CreateOutcome::kCreated;
    if (!absl::IsAlreadyExists(creation)) co_return creation;
  }
  // An empty change is answered only once a concurrent creation holds its grants.
  const auto existing = co_await call_manager(pool_name, TargetChange(), warning);
  if (!existing.ok()) co_return existing.status();
  if (existing->target().SerializeAsString() == target.SerializeAsString()) co_return CreateOutcome::kAlreadyExists;
  co_return absl::AlreadyExistsError(
      existing->target().is_encrypted() == target.is_encrypted()
          ? fmt::format("pool '{}' already exists with another target: change its target instead", pool_name)
          : fmt::format("pool '{}' already exists, and is {}encrypted", pool_name,
                        target.is_encrypted() ? "not " : ""));
}

Task<Status> AdminClient::send_pool_creation(proto::CreatePoolRequest request, std::string* warning) {
  const TimePoint deadline = runtime_.get_time() + kCreationTimeout;
  for (;; co_await sleep_for(runtime_, kRetryDelay)) {
    const auto contact = co_await fleet_.get_cluster_record();
    if (!contact.ok()) co_return contact.status();
    const Duration timeout = std::min(kCreationAttemptTimeout, deadline - runtime_.get_time());
    const auto response = co_await endpoint_.call(contact->server().address(), request, timeout);
    if (response.ok() && warning != nullptr) *warning = response->warning();
    const Status& status = response.status();
    if (!rpc::is_outcome_unknown(status) || runtime_.get_time() + kServerTimeout >= deadline) co_return status;
  }
}

Task<Result<proto::PoolTarget>> AdminClient::set_pool_target(std::string pool_name, TargetChange change,
                                                             std::string* warning) {
  if (change.ByteSizeLong() == 0) {
    co_return absl::InvalidArgumentError(
        "nothing to change: give the capacity, IOPS, p99, copies, write percentage, request size, a limit or a label");
  }
  change.set_request_id(runtime_.get_random().draw_id<uint64_t>());
  const auto response = co_await call_manager(pool_name, change, warning);
  if (!response.ok()) co_return response.status();
  co_return response->target();
}

Task<Status> AdminClient::delete_pool(std::string pool_name, bool is_forced, std::string* warning) {
  const Result<proto::PoolRef> pool = co_await find_pool(pool_name);
  if (!pool.ok()) co_return pool.status();
  proto::DeletePoolRequest deletion;
  deletion.set_is_forced(is_forced);
  const Status status =
      (co_await call_pool_manager(runtime_, endpoint_, directory_, *pool, deletion, caller_guard_, warning)).status();
  if (!absl::IsUnavailable(status)) co_return translate_manager_status(status);
  // The group may end before it has answered. Its manager frees the name only after the confirmation.
  if (absl::IsNotFound((co_await directory_.find_pool_by_id(PoolId{pool->pool_id()})).status())) {
    co_return absl::OkStatus();
  }
  co_return absl::UnavailableError(
      get_message(status) +
      "; if its voters are gone for good, run `fedpool server remove` and `fedpool cluster recover`");
}

Task<Result<proto::PoolLayout>> AdminClient::fetch_current_layout(std::string pool_name,
                                                                  proto::LayoutSelection selection) {
  FEDPOOL_CO_RETURN_IF_ERROR(check_scope(pool_name));
  Result<proto::PoolLayout> layout = co_await directory_.fetch_current_layout(pool_name, std::move(selection));
  if (layout.ok()) FEDPOOL_CO_RETURN_IF_ERROR(check_scope(pool_name, layout->pool_id()));
  if (layout.ok() && scope_) hide_foreign_sources(*layout);
  if (!absl::IsUnavailable(layout.status())) co_return layout;
  const Result<proto::PoolRef> pool = co_await find_pool(pool_name);
  if (!pool.ok() || !(co_await pool::fetch_pool_statuses(runtime_, endpoint_, {*pool}, {.omits_volumes = true}))
                         .front()
                         .is_deleting()) {
    co_return layout;
  }
  co_return absl::NotFoundError(fmt::format("the deletion of pool {} is recorded but not confirmed", pool_name));
}

Task<Result<proto::PoolStatus>> AdminClient::get_pool(std::string pool_name, bool has_volumes) {
  const Result<proto::PoolRef> pool = co_await find_pool(pool_name);
  if (!pool.ok()) co_return pool.status();
  std::vector<proto::PoolStatus> statuses = co_await pool::fetch_pool_statuses(
      runtime_, endpoint_, {*pool}, {.omits_volumes = !has_volumes, .waits_for_late_manager = true});
  co_await pool::inspect_pools_without_voters(runtime_, endpoint_, directory_, fleet_, statuses);
  co_return statuses.front();
}

Task<Result<std::vector<proto::PoolStatus>>> AdminClient::list_pools(PoolDetail detail) {
  return fetch_pools(detail, list_registered_pools());
}

Task<Result<std::vector<proto::PoolStatus>>> AdminClient::fetch_pools(
    PoolDetail detail, Task<Result<std::vector<proto::PoolRef>>> listing) {
  const Result<std::vector<proto::PoolRef>> pools = co_await std::move(listing);
  if (!pools.ok()) co_return pools.status();
  std::vector<proto::PoolStatus> statuses = co_await pool::fetch_pool_statuses(
      runtime_, endpoint_, *pools,
      {.requests_confirmation = detail == PoolDetail::kConfirmedSummary, .omits_lists = detail != PoolDetail::kFull});
  co_await pool::inspect_pools_without_voters(runtime_, endpoint_, directory_, fleet_, statuses);
  co_return statuses;
}

template <typename Request>
Task<Result<typename Request::Response>> AdminClient::call_voter(std::string pool_name, Request request) {
  const Result<proto::PoolStatus> pool = co_await get_pool(pool_name, /*has_volumes=*/false);
  if (!pool.ok()) co_return pool.status();
  std::vector<Address> addresses;
  for (const proto::ServerRef& voter : pool->voters()) {
    addresses.insert(voter.name() == pool->manager() ? addresses.begin() : addresses.end(), voter.address());
  }
  request.set_pool_id(pool->pool_id());
  co_return co_await rpc::call_any(runtime_, endpoint_, addresses, request,
                                   {.delay = kRetryDelay, .timeout = kServerTimeout});
}

Task<Result<SloReport>> AdminClient::get_slo_report(std::string pool_name, Duration duration) {
  const auto response = co_await call_voter(pool_name, proto::GetPoolSloRequest());
  if (!response.ok()) co_return response.status();
  co_return make_slo_report(response->history(),
                            std::max<int64_t>(0, runtime_.get_wall_time().time_since_epoch() / 1s - duration / 1s));
}

Task<Result<VolumeDetails>> AdminClient::get_volume_details(std::string pool_name, std::string volume_name) {
  const Result<proto::PoolLayout> layout = co_await fetch_volume_layout(pool_name, volume_name, /*has_shards=*/true);
  if (!layout.ok()) co_return layout.status();
  VolumeDetails details{(co_await fetch_usage(*layout)).front(),
                        replication::list_volume_shards(layout->volumes(0)).size()};
  proto::ListAttachmentsRequest request;
  request.set_volume_name(details.volume.volume_name);
  const auto response = co_await call_voter(pool_name, request);
  if (response.ok() && response->is_complete()) {
    details.attachments.emplace(response->attachments().begin(), response->attachments().end());
  }
  co_return details;
}

Task<Result<std::vector<proto::PoolEvent>>> AdminClient::list_pool_events(std::string pool_name) {
  const auto response = co_await call_voter(pool_name, proto::ListPoolEventsRequest());
  if (!response.ok()) co_return response.status();
  co_return std::vector(response->events().begin(), response->events().end());
}

Task<Result<CreateOutcome>> AdminClient::create_volume(std::string pool_name, std::string volume_name,
                                                       uint64_t size_bytes, std::string* warning,
                                                       proto::VolumeSettings settings,
                                                       std::optional<proto::VolumeSource> source) {
  proto::CreateVolumeRequest request;
  if (source) *request.mutable_source() = *source;
  *request.mutable_settings() = settings;
  request.set_name(volume_name);
  request.set_size_bytes(size_bytes);
  request.set_request_id(runtime_.get_random().draw_id<uint64_t>());
  const Status status = (co_await call_manager(pool_name, request, warning)).status();
  if (status.ok()) co_return CreateOutcome::kCreated;
  if (!absl::IsAlreadyExists(status)) co_return status;
  const Result<VolumeInfo> volume = co_await get_volume(pool_name, volume_name);
  if (!volume.ok()) co_return status;
  if (const proto::VolumeSource existing = volume->source.value_or(proto::VolumeSource());
      existing.pool_id() != request.source().pool_id() || existing.snapshot_id() != request.source().snapshot_id() ||
      existing.volume_name() != request.source().volume_name()) {
    co_return absl::AlreadyExistsError(
        fmt::format("volume '{}/{}' already exists, and is {}", pool_name, volume_name,
                    volume->source ? "a clone of " + format_source_name(*volume) : "no clone"));
  }
  if ((settings.has_max_iops() && settings.max_iops() != volume->max_iops) ||
      (settings.has_max_bandwidth() && settings.max_bandwidth() != volume->max_bandwidth)) {
    co_return absl::AlreadyExistsError(fmt::format("volume '{}/{}' already exists with {}", pool_name, volume_name,
                                                   pool::format_limits(volume->max_iops, volume->max_bandwidth)));
  }
  if (settings.has_is_exclusive() && settings.is_exclusive() != volume->exclusive.has_value()) {
    co_return absl::AlreadyExistsError(fmt::format("volume '{}/{}' already exists, and is {}exclusive", pool_name,
                                                   volume_name, volume->exclusive ? "" : "not "));
  }
  if (volume->size_bytes == round_up(size_bytes, kBlockBytes)) {
    FEDPOOL_CO_RETURN_IF_ERROR(pool::check_label_conflicts(volume->labels, settings.labels()));
    // Even without labels, because the earlier creation may be unconfirmed or have had a warning.
    proto::SetVolumeRequest change;
    change.set_name(volume->export_name.substr(pool_name.size() + 1));
    change.set_request_id(runtime_.get_random().draw_id<uint64_t>());
    *change.mutable_settings()->mutable_labels() = settings.labels();
    FEDPOOL_CO_RETURN_IF_ERROR((co_await call_manager(pool_name, change, warning)).status());
    co_return CreateOutcome::kAlreadyExists;
  }
  co_return absl::AlreadyExistsError(fmt::format("volume '{}/{}' already exists with another size ({})", pool_name,
                                                 volume_name, format_size(volume->size_bytes)));
}

Task<Result<proto::PoolLayout>> AdminClient::fetch_volume_layout(std::string pool_name, std::string volume_name,
                                                                 bool has_shards) {
  const auto [name, unique_id] = split_unique_id(volume_name);
  proto::LayoutSelection selection;
  selection.add_volume_names(name);
  selection.set_omits_shards(!has_shards);
  Result<proto::PoolLayout> layout = co_await fetch_current_layout(pool_name, selection);
  if (!layout.ok()) co_return layout;
  for (const proto::VolumeLayout& volume : layout->volumes()) {
    if (unique_id.empty() ||
        unique_id == make_unique_volume_id(PoolId{layout->pool_id()}, VolumeId{volume.volume_id()}))
      co_return layout;
  }
  co_return absl::NotFoundError(fmt::format("volume {}/{} does not exist", pool_name, volume_name));
}

Task<Result<VolumeInfo>> AdminClient::get_volume(std::string pool_name, std::string volume_name) {
  const Result<proto::PoolLayout> layout = co_await fetch_volume_layout(pool_name, volume_name);
  if (!layout.ok()) co_return layout.status();
  co_return make_volume_info(*layout, layout->volumes(0));
}

Task<Status> AdminClient::set_volume(std::string pool_name, std::string volume_name, proto::VolumeSettings settings,
                                     std::string* warning) {
  if (settings.ByteSizeLong() == 0)
    co_return absl::InvalidArgumentError("nothing to change: give a setting of the volume");
  proto::SetVolumeRequest request;
  request.set_name(volume_name);
  request.set_request_id(runtime_.get_random().draw_id<uint64_t>());
  *request.mutable_settings() = std::move(settings);
  co_return (co_await call_manager(pool_name, request, warning)).status();
}

Task<Status> AdminClient::release_volume(std::string pool_name, std::string volume_name, std::string gateway_name,
                                         bool is_cancelled, std::string* warning) {
  proto::ReleaseVolumeRequest request;
  request.set_name(volume_name);
  request.set_gateway_name(gateway_name);
  request.set_is_cancelled(is_cancelled);
  request.set_request_id(runtime_.get_random().draw_id<uint64_t>());
  co_return (co_await call_manager(pool_name, request, warning)).status();
}

Task<Status> AdminClient::resize_volume(std::string pool_name, std::string volume_name, uint64_t size_bytes,
                                        std::string* warning) {
  proto::ResizeVolumeRequest request;
  request.set_name(volume_name);
  request.set_size_bytes(size_bytes);
  co_return (co_await call_manager(pool_name, request, warning)).status();
}

Task<Status> AdminClient::delete_volume(std::string pool_name, std::string volume_name, bool is_forced,
                                        std::string* warning, std::optional<Duration> retention) {
  proto::DeleteVolumeRequest request;
  if (retention) {
    request.set_retention_ms(*retention / 1ms);
    FEDPOOL_CO_RETURN_IF_ERROR(pool::validate_retention(request.retention_ms()));
  }
  request.set_is_forced(is_forced);
  request.set_name(volume_name);
  request.set_request_id(runtime_.get_random().draw_id<uint64_t>());
  co_return (co_await call_manager(pool_name, request, warning)).status();
}

Task<Status> AdminClient::restore_volume(std::string pool_name, std::string volume_name, std::string* warning) {
  proto::RestoreVolumeRequest request;
  request.set_name(volume_name);
  request.set_request_id(runtime_.get_random().draw_id<uint64_t>());
  co_return (co_await call_manager(pool_name, request, warning)).status();
}

Task<Result<std::vector<VolumeInfo>>> AdminClient::list_volumes(std::string pool_name, std::string after_name,
                                                                uint32_t min_count) {
  proto::LayoutSelection selection;
  selection.set_after_name(std::move(after_name));
  selection.set_max_record_count(min_count);
  selection.set_has_all_volumes(true);
  selection.set_omits_shards(true);
  const Result<proto::PoolLayout> layout = co_await fetch_current_layout(pool_name, selection);
  if (!layout.ok()) co_return layout.status();
  co_return make_volume_infos(*layout);
}

Task<Result<VolumeListing>> AdminClient::list_all_volumes() {
  const Result<std::vector<proto::PoolRef>> pools = co_await directory_.list_pools();
  if (!pools.ok()) co_return pools.status();
  VolumeListing listing;
  // A status costs less than a layout, but only a confirmed one is certain to have every volume.
  std::vector<std::string> unconfirmed_names;
  for (const proto::PoolStatus& pool :
       co_await pool::fetch_pool_statuses(runtime_, endpoint_, *pools, {.requests_confirmation = true})) {
    if (pool.is_deleting()) continue;
    if (pool.is_confirmed() && pool.omitted_volumes_revision() == 0 && pool.state() != proto::POOL_STATE_UNAVAILABLE) {
      std::ranges::move(make_volume_infos(pool), std::back_inserter(listing.volumes));
    } else {
      unconfirmed_names.push_back(pool.name());
    }
  }
  size_t omitted_count = 0;
  co_await run_paced_queries(runtime_, unconfirmed_names.size(), kLayoutWindowSize, [&](size_t index) -> Task<> {
    const Result<std::vector<VolumeInfo>> volumes = co_await list_volumes(unconfirmed_names[index]);
    if (volumes.ok()) {
      std::ranges::copy(*volumes, std::back_inserter(listing.volumes));
    } else if (!absl::IsNotFound(volumes.status())) {
      ++omitted_count;
      listing.status.Update(volumes.status());
    }
  });
  std::ranges::sort(listing.volumes, std::less());
  if (omitted_count > 0) {
    listing.status = absl::UnavailableError(
        fmt::format("the list omits {} of {} pools: {}", omitted_count, pools->size(), get_message(listing.status)));
  }
  co_return listing;
}

Task<Result<proto::PoolCredential>> AdminClient::issue_credential(std::string pool_name, std::string label,
                                                                  std::string* warning) {
  FEDPOOL_CO_RETURN_IF_ERROR(validate_name(label));
  proto::IssueCredentialRequest request;
  request.set_identity(make_identity(pool_name, label));
  const auto response = co_await call_manager(pool_name, request, warning);
  if (!response.ok()) co_return response.status();
  co_return response->credential();
}

Task<Status> AdminClient::revoke_credential(std::string pool_name, std::string label) {
  // A mistyped label must not pass for a revocation.
  proto::RevokeCredentialRequest request;
  request.set_identity(make_identity(pool_name, label));
  proto::LayoutSelection selection;
  selection.set_omits_shards(true);
  selection.add_credential_identities(request.identity());
  const Result<proto::PoolLayout> layout = co_await fetch_current_layout(pool_name, std::move(selection));
  if (!layout.ok()) co_return layout.status();
  // The call may have been repeated after a manager had applied it.
  const Status status = (co_await call_manager(pool_name, request)).status();
  if (!status.ok() && !absl::IsNotFound(status)) co_return status;
  if (status.ok() || !layout->credentials().empty()) co_return absl::OkStatus();
  co_return absl::NotFoundError(fmt::format("pool '{}' has no credential '{}'", pool_name, label));
}

Task<Result<std::vector<std::string>>> AdminClient::list_credentials(std::string pool_name) {
  proto::LayoutSelection selection;
  selection.set_omits_shards(true);
  selection.set_has_all_credentials(true);
  const Result<proto::PoolLayout> layout = co_await fetch_current_layout(pool_name, std::move(selection));
  if (!layout.ok()) co_return layout.status();
  std::vector<std::string> labels;
  for (const proto::PoolCredential& credential : layout->credentials()) {
    labels.push_back(get_identity_label(credential.identity()));
  }
  std::ranges::sort(labels);
  co_return labels;
}

}  // namespace fedpool::admin

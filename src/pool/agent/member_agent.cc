#include "pool/agent/member_agent.h"

#include <fmt/core.h>

#include <algorithm>

#include "base/log.h"
#include "base/test_hooks.h"
#include "consensus/voter_maintainer.h"
#include "replication/epoch_record.h"
#include "runtime/parallel.h"
#include "runtime/timeout.h"

namespace fedpool::pool {
namespace {

// Returns an empty string if enough servers can take the votes of a draining one.
std::string describe_voter_shortfall(const membership::Membership& membership) {
  size_t up_count = 0;
  for (const proto::RackSummary& rack : membership.get_rack_summaries()) up_count += rack.up_count();
  if (up_count >= consensus::kMinFaultTolerantVoterCount) return "";
  return fmt::format("{} servers must be up and not draining to vote; add or restore {}",
                     consensus::kMinFaultTolerantVoterCount, consensus::kMinFaultTolerantVoterCount - up_count);
}

}  // namespace

MemberAgent::MemberAgent(const ServerContext& server, market::Ledger& ledger, replication::ReplicaHost& replica_host,
                         const shaper::Shaper& shaper, store::MetadataStore& metadata)
    : layout_store_(server.runtime, metadata),
      context_{server, ledger, replica_host, shaper, layout_store_, [this] { rebalancer_.handle_abandonment(); }},
      prune_timer_(server.runtime, [this] { prune_pools(); }) {}

MemberAgent::~MemberAgent() {
  context_.ledger.set_hooks({});
  context_.replica_host.set_status_listener([](PoolId, GrantId) {});
}

Status MemberAgent::start(bool is_newly_formatted, std::function<void()> handle_ledger_change) {
  context_.replica_host.set_status_listener([this](PoolId pool_id, GrantId) {
    if (const auto pool = pools_.find(pool_id); pool != pools_.end()) pool->second.schedule_report();
  });
  context_.replica_host.set_layout_recorder(std::bind_front(&MemberAgent::record_layout, this));
  context_.ledger.set_hooks(make_ledger_hooks(std::move(handle_ledger_change)));
  FEDPOOL_RETURN_IF_ERROR(context_.ledger.load());

  for (const PoolId pool_id : layout_store_.list_pools()) {
    if (!pools_.contains(pool_id)) layout_store_.erase_pool(pool_id);
  }
  if (!pools_.empty()) tasks_.spawn(check_missed_recovery());
  tasks_.spawn(suspend_when_fenced());
  tasks_.spawn(report_usage_changes());
  publish_drain();
  rebalancer_.check_reserve();
  if (is_newly_formatted) rebalancer_.handle_arrival();
  registrations_ =
      rpc::serve_methods<proto::UpdateMemberRequest, proto::GetLayoutPartRequest, proto::OfferCapacityRequest,
                         proto::SetDrainRequest, proto::GetDrainStatusRequest>(
          context_.server.endpoint, [this](auto request) { return handle_request(std::move(request)); });
  return absl::OkStatus();
}

// While this server was stopped, a recovery may have fenced it, or continued its pools without knowing of it. A gateway
// that has missed the recovery too would then resume its members under their former configs. Only a peer can tell, but
// a server must also serve if none answers.
Task<> MemberAgent::check_missed_recovery() {
  constexpr size_t kPeerCount = 8;
  constexpr Duration kTimeout = 500ms;
  constexpr Duration kReportTimeout = 10s;
  const ServerContext& server = context_.server;
  context_.replica_host.set_suspended(true);
  std::vector<proto::ServerRef> peers;
  for (const proto::ServerRecord& record : server.membership.list_known_servers()) peers.push_back(record.server());
  // The known servers become durable only after some seconds.
  const proto::PoolRoster roster = layout_store_.load_roster(pools_.begin()->first);
  peers.insert(peers.end(), roster.voters().begin(), roster.voters().end());
  std::ranges::shuffle(peers, server.runtime.get_random());
  std::set<std::string> names{server.get_local_server().name()};
  std::erase_if(peers, [&](const proto::ServerRef& peer) { return !names.insert(peer.name()).second; });
  peers.resize(std::min(peers.size(), kPeerCount));
  bool has_answer = false;
  co_await run_in_parallel(server.runtime, peers.size(), kPeerCount, [&](size_t index) -> Task<> {
    if (co_await server.membership.measure_round_trip(peers[index], kTimeout)) has_answer = true;
  });
  if (!has_answer) {
    const auto call_peer = [&](size_t index) -> Task<Status> {
      co_await server.membership.exchange_cluster_state(peers[index].address());
      co_return absl::OkStatus();
    };
    co_await run_with_timeout(server.runtime, kTimeout,
                              run_until_failure(server.runtime, peers.size(), kPeerCount, call_peer));
  }
  if (has_missed_recovery()) co_await run_with_timeout(server.runtime, kReportTimeout, report_to_recovered_managers());
  resume_replicas();
}

bool MemberAgent::has_missed_recovery() const {
  return context_.server.membership.get_announced_cluster_version() >=
         stored_cluster_version_ + membership::kMinRecoveryVersionGap;
}

// Their answers release the grants that only an abandoned group knows.
Task<Status> MemberAgent::report_to_recovered_managers() {
  constexpr Duration kPollInterval = 20ms;
  const ServerContext& server = context_.server;
  const uint64_t version = server.membership.get_announced_cluster_version();
  while (server.membership.get_cluster_record().version() < version) co_await sleep_for(server.runtime, kPollInterval);
  for (auto& [pool_id, pool] : pools_) pool.start_directory_report();
  while (std::ranges::any_of(pools_, [](const auto& entry) { return entry.second.is_reporting_through_directory(); }))
    co_await sleep_for(server.runtime, kPollInterval);
  co_return absl::OkStatus();
}

void MemberAgent::resume_replicas() {
  if (!is_fenced()) context_.replica_host.set_suspended(false);
}

Task<> MemberAgent::suspend_when_fenced() {
  co_await context_.server.membership.wait_for_own_fence();
  context_.replica_host.set_suspended(true);
}

// Overwrites change no byte count, so most checks send nothing.
Task<> MemberAgent::report_usage_changes() {
  constexpr Duration kCheckInterval = 5s;
  const ServerContext& server = context_.server;
  while (true) {
    // Whole seconds share the wake-ups of the other periodic work.
    const auto period =
        std::chrono::round<std::chrono::seconds>(server.membership.get_fleet_size().scale_period(kCheckInterval));
    co_await sleep_until(server.runtime, server.runtime.get_next_tick(period));
    if (server.endpoint.get_round_trip().is_overloaded()) continue;
    for (auto& [pool_id, pool] : pools_) pool.report_usage_change();
  }
}

bool MemberAgent::is_fenced() const {
  return context_.server.membership.is_fenced(get_server_id(context_.server.get_local_server()));
}

market::LedgerHooks MemberAgent::make_ledger_hooks(std::function<void()> handle_ledger_change) {
  market::LedgerHooks hooks;
  hooks.make_initial_record = replication::make_initial_epoch_record;
  hooks.on_admit = [this](const proto::Grant& grant) { admit_grant(grant); };
  hooks.on_release = [this](proto::Grant grant) { return release_grant(std::move(grant)); };
  hooks.on_eviction_request = [this](const proto::Grant& grant) {
    proto::MoveGrantRequest request;
    request.set_may_borrow_capacity(grant.may_borrow_capacity());
    request_move(grant, std::move(request));
  };
  hooks.on_repacking_request = [this](const proto::Grant& grant, const proto::ServerRef& destination) {
    proto::MoveGrantRequest request;
    *request.mutable_destination() = destination;
    request.set_is_repacking(true);
    request_move(grant, std::move(request));
  };
  hooks.on_reclaim_request = [this](const proto::ReclaimRequest& request) { reclaim_resources(request); };
  hooks.complete_bid = [this](proto::Bid& bid) { complete_bid(bid); };
  hooks.describe_grant = [this](proto::MovableGrant& listing) { return describe_grant(listing); };
  hooks.on_change = [this, handle_ledger_change = std::move(handle_ledger_change)] {
    prune_timer_.post();  // The release may run in a task of the membership that it ends.
    rebalancer_.check_reserve();
    publish_drain();
    handle_ledger_change();
  };
  return hooks;
}

void MemberAgent::check_device(double used_fraction) {
  const bool is_slow = context_.shaper.get_device_health().is_slow;
  if (std::exchange(is_device_slow_, is_slow) != is_slow) schedule_reports();
  const bool lacks_granted_space = context_.replica_host.get_standby_space().blocks_granted_writes;
  if (std::exchange(context_.lacks_granted_space, lacks_granted_space) != lacks_granted_space) schedule_reports();
  const bool is_removed = context_.server.membership.is_removed(get_server_id(context_.server.get_local_server()));
  if (is_removed && !context_.ledger.is_draining() && deferred_drains_.is_empty()) defer_drain(true);
  load_shedder_.check_device(used_fraction);
}

Task<> MemberAgent::announce_stop() {
  constexpr Duration kTimeout = 1s;
  constexpr Duration kPollInterval = 5ms;
  Runtime& runtime = context_.server.runtime;
  const TimePoint deadline = runtime.get_time() + kTimeout;
  context_.is_stopping = true;
  schedule_reports();
  std::set<Address> voter_addresses;
  for (const auto& [pool_id, member] : pools_) {
    const proto::PoolRoster roster = context_.layout_store.load_roster(pool_id);
    for (const proto::ServerRef& voter : roster.voters()) voter_addresses.insert(voter.address());
  }
  proto::AnnounceStopRequest request;
  request.set_server_id(context_.server.get_local_server().server_id());
  request.set_incarnation(to_number(context_.server.monitor.get_local_state().incarnation));
  auto next_address = voter_addresses.begin();
  co_await run_in_parallel(runtime, voter_addresses.size(), voter_addresses.size(), [&](size_t /*index*/) -> Task<> {
    (co_await context_.server.endpoint.call(*next_address++, request, kTimeout)).IgnoreError();
  });
  const auto is_announced = [](const auto& entry) { return entry.second.has_announced_stop(); };
  while (!std::ranges::all_of(pools_, is_announced) && runtime.get_time() < deadline) {
    co_await sleep_for(runtime, kPollInterval);
  }
}

Task<> MemberAgent::wait_for_removal() {
  constexpr Duration kPollInterval = 3s;
  const ServerContext& server = context_.server;
  const ServerId server_id = get_server_id(server.get_local_server());
  // A stalled disk cannot delete its grants and groups. But the stall may end, so they must be needed no more.
  const auto is_stalled_and_unused = [&] {
    return get_disk_condition() == proto::DISK_CONDITION_STALLED && server.group_host.list_replicas().empty() &&
           std::ranges::all_of(pools_, [](const auto& entry) { return entry.second.is_disowned(); });
  };
  const auto is_finished = [&] {
    return is_fenced() ||
           (server.membership.is_removed(server_id) && (is_empty() || is_drained() || is_stalled_and_unused()));
  };
  if (!is_finished()) {
    while (!is_finished()) co_await sleep_until(server.runtime, server.runtime.get_next_tick(kPollInterval));
    // This server may be the only one that knows of the removal so far.
    if (!is_fenced()) co_await sleep_for(server.runtime, kPollInterval);
  }
  for (const auto& [pool_id, pool] : pools_) {
    log_warning("the disk of this removed server keeps data of pool {}; check the pool's events before you erase it",
                pool.get_pool_name());
  }
}

proto::DiskCondition MemberAgent::get_disk_condition() const {
  const shaper::DeviceHealth health = context_.shaper.get_device_health();
  if (health.is_stalled) return proto::DISK_CONDITION_STALLED;
  if (!context_.server.membership.get_clone_address().empty()) return proto::DISK_CONDITION_CLONED;
  return health.is_slow ? proto::DISK_CONDITION_SLOW : proto::DISK_CONDITION_NORMAL;
}

bool MemberAgent::is_empty() const {
  return context_.ledger.get_grants().empty() && context_.server.group_host.get_group_count() == 0;
}

bool MemberAgent::has_undrained_grants() const {
  return context_.ledger.is_draining() && std::ranges::any_of(context_.ledger.get_grants(), [&](const auto& entry) {
           const auto pool = pools_.find(PoolId{entry.second.pool_id()});
           return pool == pools_.end() || !pool->second.is_salvage_grant(entry.first);
         });
}

bool MemberAgent::is_drained() const {
  return context_.ledger.is_draining() && !has_undrained_grants() && context_.server.group_host.get_group_count() == 0;
}

void MemberAgent::publish_drain() const {
  context_.server.monitor.set_draining(context_.ledger.is_draining());
  context_.server.monitor.set_undrained_grants(has_undrained_grants());
}

std::map<PoolId, std::string> MemberAgent::list_pools() const {
  std::map<PoolId, std::string> names;
  for (const auto& [pool_id, pool] : pools_) names[pool_id] = pool.get_pool_name();
  return names;
}

std::optional<PoolId> MemberAgent::find_pool_id(std::string_view pool_name) const {
  for (const auto& [pool_id, pool] : pools_) {
    if (pool.get_pool_name() == pool_name) return pool_id;
  }
  return std::nullopt;
}

Task<Result<replication::VolumeAddresses>> MemberAgent::record_layout(proto::ShardConfig config, VolumeId volume_id,
                                                                      BlockRange blocks, bool is_zero) {
  if (FEDPOOL_PLANTED_BUG("pool.write_before_layout")) co_return replication::VolumeAddresses{blocks.end};
  // Short, because a fence waits for the write.
  const TimePoint deadline = context_.server.runtime.get_time() + 500ms;
  for (bool has_changed = true; has_changed; has_changed = co_await context_.catalog_changed.wait_until(deadline)) {
    const auto pool = pools_.find(PoolId{config.pool_id()});
    if (pool == pools_.end()) break;
    const replication::VolumeAddresses addresses = pool->second.get_addresses(volume_id, config.shard_index());
    if (addresses.admits_write(blocks, is_zero)) {
      layout_store_.save_config(config);
      FEDPOOL_CO_RETURN_IF_ERROR(co_await layout_store_.flush(pool->first));
      co_return addresses;
    }
    FEDPOOL_COVER("pool.write_awaits_catalog");
    pool->second.fetch_catalog(config);
  }
  co_return absl::UnavailableError(
      fmt::format("the catalog lacks volume_id={} with block_count={}", to_number(volume_id), blocks.end));
}

void MemberAgent::admit_grant(const proto::Grant& grant) {
  const PoolId pool_id{grant.pool_id()};
  context_.replica_host.add_replica(pool_id, GrantId{grant.grant_id()},
                                    grant.is_standby() ? 0 : grant.capacity_bytes());
  pools_.try_emplace(pool_id, context_, pool_id).first->second.add_grant(grant);
}

Task<> MemberAgent::release_grant(proto::Grant grant) {
  const auto is_same_shard = [&](const auto& entry) {
    return entry.second.pool_id() == grant.pool_id() && entry.second.shard_index() == grant.shard_index();
  };
  if (std::ranges::count_if(context_.ledger.get_grants(), is_same_shard) == 1) {
    layout_store_.erase_config(PoolId{grant.pool_id()}, grant.shard_index());
  }
  return context_.replica_host.remove_replica(GrantId{grant.grant_id()});
}

bool MemberAgent::describe_grant(proto::MovableGrant& listing) const {
  const proto::Grant& grant = listing.grant();
  const proto::ShardConfig config = layout_store_.load_config(PoolId{grant.pool_id()}, grant.shard_index());
  const auto is_own = [&](const proto::ShardMember& member) { return member.grant_id() == grant.grant_id(); };
  for (const proto::ShardMember& replica : config.replicas()) {
    if (!is_own(replica)) listing.add_peer_racks(replica.server().rack());
  }
  listing.set_is_leaving(!config.next_replicas().empty());
  return std::ranges::any_of(config.replicas(), is_own) && std::ranges::none_of(config.next_replicas(), is_own);
}

void MemberAgent::prune_pools() {
  for (auto pool = pools_.begin(); pool != pools_.end();) {
    if (pool->second.prune_grants()) {
      ++pool;
    } else {
      layout_store_.erase_pool(pool->first);
      pool = pools_.erase(pool);
    }
  }
}

void MemberAgent::complete_bid(proto::Bid& bid) const {
  const TimePoint now = context_.server.runtime.get_time();
  uint64_t backfill_bytes = 0;
  double shiftable_iops = 0;
  double nominal_iops = 0;
  for (const auto& [grant_id, grant] : context_.ledger.get_grants()) {
    if (!grant.is_standby()) nominal_iops += grant.iops();
    const auto status = grant.is_standby() ? std::nullopt : context_.replica_host.get_status(grant_id);
    if (!status) continue;
    if (status->is_current) {
      shiftable_iops += read_shifts_.get_shiftable_iops(grant, now);
    } else {
      const uint64_t total_bytes = market::get_backfill_bytes(grant);
      backfill_bytes += total_bytes - std::min(total_bytes, status->used_bytes);
    }
  }
  if (get_disk_condition() == proto::DISK_CONDITION_CLONED) bid.set_is_closed(true);
  bid.set_backfill_bytes(backfill_bytes);
  bid.set_standby_bytes(context_.get_borrowed_bytes());
  bid.set_shiftable_iops(shiftable_iops);
  bid.set_overhead_iops(load_shedder_.get_overhead_iops());
  proto::Resources& provisional = *bid.mutable_provisional() = {};
  for (const auto& [pool_id, pool] : pools_) {
    provisional.set_capacity_bytes(provisional.capacity_bytes() + pool.get_provisional().capacity_bytes());
    provisional.set_iops(provisional.iops() + pool.get_provisional().iops());
  }
  // Managers do not know the write cost, so this estimates it with the mean of the grants.
  if (nominal_iops > 0) provisional.set_iops(provisional.iops() * (bid.granted_iops() / nominal_iops));
}

void MemberAgent::reclaim_resources(const proto::ReclaimRequest& reclaim) {
  std::map<PoolId, proto::ReduceGrantsRequest> requests;
  Runtime& runtime = context_.server.runtime;
  for (const proto::Grant& grant : read_shifts_.select_grants(
           context_.ledger.list_movable_grants(), reclaim.shifted_iops(), runtime.get_time(), runtime.get_random())) {
    requests[PoolId{grant.pool_id()}].add_shifted_grant_ids(grant.grant_id());
  }
  for (const auto& [pool_id, pool] : pools_) {
    const bool has_provisional = pool.get_provisional().capacity_bytes() > 0 || pool.get_provisional().iops() > 0;
    if (reclaim.should_reclaim_provisional() && has_provisional) requests[pool_id].set_should_return_provisional(true);
  }
  for (auto& [pool_id, request] : requests) {
    request.set_server_id(context_.server.get_local_server().server_id());
    pools_.at(pool_id).notify_manager(std::move(request));
  }
}

void MemberAgent::schedule_reports() {
  for (auto& [pool_id, pool] : pools_) pool.schedule_report();
}

void MemberAgent::request_move(const proto::Grant& grant, proto::MoveGrantRequest request) {
  request.set_grant_id(grant.grant_id());
  pools_.at(PoolId{grant.pool_id()}).notify_manager(std::move(request));
}

Status MemberAgent::check_server_id(uint64_t server_id) const {
  const proto::ServerRef& server = context_.server.get_local_server();
  if (server_id == server.server_id()) return absl::OkStatus();
  return absl::NotFoundError(fmt::format("{} does not have server_id={:x}", server.name(), server_id));
}

ResponseTask<proto::UpdateMemberRequest> MemberAgent::handle_request(proto::UpdateMemberRequest request) {
  FEDPOOL_CO_RETURN_IF_ERROR(check_server_id(request.server_id()));
  const bool is_known =
      Incarnation{request.known_incarnation()} == context_.server.monitor.get_local_state().incarnation;
  const uint64_t base_sequence = is_known ? request.known_report_sequence() : 0;
  if (!has_missed_recovery()) resume_replicas();  // No manager calls a fenced server.
  if (request.is_abandoned()) rebalancer_.handle_abandonment();
  const auto pool = pools_.find(PoolId{request.pool_id()});
  proto::UpdateMemberRequest::Response response;
  response.set_is_page_refused(pool != pools_.end() ? !pool->second.apply_update(std::move(request))
                                                    : request.has_catalog_page());
  if (context_.ledger.is_draining()) publish_drain();
  *response.mutable_report() =
      pool != pools_.end() ? pool->second.make_report(base_sequence) : context_.make_empty_report();
  co_return response;
}

ResponseTask<proto::GetLayoutPartRequest> MemberAgent::handle_request(proto::GetLayoutPartRequest request) {
  FEDPOOL_CO_RETURN_IF_ERROR(check_server_id(request.server_id()));
  const PoolId pool_id{request.pool_id()};
  proto::GetLayoutPartRequest::Response response;
  if (request.awaited_revision() != 0) {
    FEDPOOL_COVER("pool.catalog_awaited");
    const TimePoint deadline = context_.server.runtime.get_time() + rpc::kCallTimeout;
    while (pools_.contains(pool_id) && pools_.at(pool_id).get_catalog_revision() < request.awaited_revision()) {
      if (!co_await context_.catalog_changed.wait_until(deadline)) {
        co_return absl::UnavailableError(
            fmt::format("awaited_revision={} has not arrived", request.awaited_revision()));
      }
    }
    FEDPOOL_CO_RETURN_IF_ERROR(co_await context_.layout_store.flush(pool_id));
    co_return response;
  }
  response.set_is_voter(context_.server.group_host.find_group(get_group_id(pool_id)) != nullptr);
  response.set_is_pool_deleted(context_.server.group_host.is_destroyed(get_group_id(pool_id)));
  if (request.requests_report()) {
    // The report then shows whether a restarted member can resume.
    if (pools_.contains(pool_id)) pools_.at(pool_id).apply_stored_configs();
    *response.mutable_report() =
        pools_.contains(pool_id) ? pools_.at(pool_id).make_report() : context_.make_empty_report();
  }
  if (proto::LayoutPart part =
          layout_store_.load_part(pool_id, request.known_revision(), request.requests_roster_members(),
                                  request.has_selection() ? request.selection() : get_full_selection());
      part.has_catalog()) {
    if (part.catalog().revision() <= request.known_revision()) part.clear_catalog();
    *response.mutable_part() = std::move(part);
  }
  co_return response;
}

ResponseTask<proto::OfferCapacityRequest> MemberAgent::handle_request(proto::OfferCapacityRequest request) {
  // The choice is random because only the manager knows whether the destination's rack is permitted.
  if (const std::vector<proto::Grant> grants = context_.ledger.list_movable_grants(); !grants.empty()) {
    proto::MoveGrantRequest move;
    *move.mutable_destination() = request.destination();
    request_move(grants[context_.server.runtime.get_random().draw_below(grants.size())], std::move(move));
  }
  co_return proto::OfferCapacityRequest::Response();
}

Task<Status> MemberAgent::set_draining(bool is_draining) {
  const bool was_draining = context_.ledger.is_draining();
  FEDPOOL_CO_RETURN_IF_ERROR(co_await context_.ledger.set_draining(is_draining));
  publish_drain();
  schedule_reports();
  if (was_draining && !is_draining) rebalancer_.handle_arrival();
  co_return absl::OkStatus();
}

void MemberAgent::defer_drain(bool is_draining) {
  is_drain_requested_ = is_draining;
  deferred_drains_.spawn([this, is_draining]() -> Task<> { (co_await set_draining(is_draining)).IgnoreError(); });
}

ResponseTask<proto::SetDrainRequest> MemberAgent::handle_request(proto::SetDrainRequest request) {
  if (!request.is_draining() &&
      context_.server.membership.is_removed(get_server_id(context_.server.get_local_server()))) {
    co_return absl::FailedPreconditionError("the server is removed, and can rejoin only with an empty disk");
  }
  if (get_disk_condition() == proto::DISK_CONDITION_STALLED) {
    defer_drain(request.is_draining());
  } else {
    FEDPOOL_CO_RETURN_IF_ERROR(co_await set_draining(request.is_draining()));
  }
  co_return proto::SetDrainRequest::Response();
}

ResponseTask<proto::GetDrainStatusRequest> MemberAgent::handle_request(proto::GetDrainStatusRequest /*request*/) {
  proto::GetDrainStatusRequest::Response response;
  response.set_is_draining(deferred_drains_.is_empty() ? context_.ledger.is_draining() : is_drain_requested_);
  response.set_is_disk_stalled(get_disk_condition() == proto::DISK_CONDITION_STALLED);
  response.set_stall_duration_s(context_.shaper.get_device_health().stall_duration / 1s);
  response.set_is_drained(is_drained());
  response.set_group_count(context_.server.group_host.get_group_count());
  if (response.is_draining() && response.group_count() > 0) {
    response.set_voter_blocked_reason(describe_voter_shortfall(context_.server.membership));
  }
  for (const auto& [pool_id, pool] : pools_) *response.add_pools() = pool.get_drain_status();
  co_return response;
}

}  // namespace fedpool::pool

#include "pool/manager/member_session.h"

#include <algorithm>

#include "base/disk_evidence.h"
#include "pool/reconciler/repair_deadline.h"
#include "pool/reconciler/salvage_rules.h"

namespace fedpool::pool {
namespace {

constexpr Duration kFirstAwardBackoff = 250ms;
constexpr Duration kMaxAwardBackoff = 5s;
// Awards of snapshot space alternate with the others.
constexpr Duration kRefusedAllowanceLifetime = 3 * kMaxAwardBackoff;
constexpr Duration kFirstAuctionBackoff = 10ms;
constexpr Duration kOutageRetention = 30min;

bool has_active_grant(const proto::ShardRecord& shard, const proto::ServerRef& server) {
  return std::any_of(shard.grants().begin(), shard.grants().end(), [&](const proto::GrantRecord& record) {
    return record.state() == proto::GrantRecord::ACTIVE && record.server().server_id() == server.server_id();
  });
}

// Replaces `known`, and returns whether more than its byte counts has changed. No rule reacts to those at once.
bool replace_report(proto::GrantReport& known, const proto::GrantReport& report) {
  known.set_used_bytes(report.used_bytes());
  known.set_copied_bytes(report.copied_bytes());
  if (known.SerializeAsString() == report.SerializeAsString()) return false;
  known = report;
  return true;
}

bool has_same_state(const MemberView& view, const proto::MemberReport& report) {
  const uint64_t confirmation_id = get_confirmation_id(view.disk_evidence);
  return view.has_report && view.is_draining == report.is_draining() && view.is_slow == report.is_slow() &&
         confirmation_id == get_confirmation_id(report.disk_evidence()) &&
         view.disk_evidence.is_host_record_trusted() == report.disk_evidence().is_host_record_trusted();
}

bool has_announced_stop(const ManagerContext& context, const health::PeerState& peer) {
  return context.server.stop_announcements.contains_server(get_server_id(peer.server), peer.incarnation,
                                                           context.get_time());
}

// The routine heartbeats of a large fleet would find the rest of a failed rack up to 8 s later.
void check_rack_members(const ManagerContext& context, const std::string& rack) {
  if (context.is_overloaded()) return;
  for (const auto& [server_id, member] : context.observations.members) {
    if (member.peer.server.rack() == rack && !member.is_silent()) context.server.monitor.check_peer(server_id);
  }
}

}  // namespace

MemberSession::MemberSession(ManagerContext& context, const proto::ServerRef& server)
    : context_(context),
      view_(context.observations.members[get_server_id(server)]),
      watch_(context.server.monitor.watch_peer(server, [this] { handle_peer_change(); })),
      has_work_(context.server.runtime) {
  view_.peer = watch_->get_state();
  view_.is_stopping = has_announced_stop(context, view_.peer);
  calls_.spawn(run_calls());
}

MemberSession::~MemberSession() {
  calls_.cancel_all();
  context_.observations.members.erase(get_server_id(view_.peer.server));
}

void MemberSession::request_report() {
  is_report_due_ = true;
  notify_change();
}

void MemberSession::set_blocked_reason(std::string reason) {
  if (reason == blocked_reason_) return;
  blocked_reason_ = std::move(reason);
  request_report();
}

void MemberSession::update_salvage_grants() {
  if (!view_.is_draining) return;
  std::vector<uint64_t> grant_ids;
  for (const auto& [shard_index, is_replica] : get_shards()) {
    const proto::ShardRecord& shard = context_.state.get_shards()[shard_index];
    for (const proto::GrantRecord& record : shard.grants()) {
      if (record.server().server_id() == view_.peer.server.server_id() &&
          is_searched_salvage_source(shard, context_.observations, record)) {
        grant_ids.push_back(record.grant().grant_id());
      }
    }
  }
  if (std::exchange(salvage_grant_ids_, grant_ids) != grant_ids) request_report();
}

void MemberSession::set_provisional(const proto::Resources& provisional) {
  if (provisional.capacity_bytes() == provisional_.capacity_bytes() && provisional.iops() == provisional_.iops())
    return;
  provisional_ = provisional;
  request_report();
}

void MemberSession::queue_ledger_steps(LedgerSteps steps) {
  LedgerSteps& queued = queued_steps_ ? *queued_steps_ : queued_steps_.emplace();
  queued.is_abandoned |= steps.is_abandoned;
  for (const auto list : {&LedgerSteps::repair_awards, &LedgerSteps::growth_awards, &LedgerSteps::releases}) {
    for (proto::Grant& grant : steps.*list) {
      notify_when_idle(grant.shard_index());
      (queued.*list).push_back(std::move(grant));
    }
  }
}

void MemberSession::start_ledger_steps() {
  update_salvage_grants();
  if (!queued_steps_ || !view_.is_reachable()) return discard_queued_steps();
  set_busy(true);
  is_abandoned_ |= queued_steps_->is_abandoned;
  ledger_steps_ = std::exchange(queued_steps_, std::nullopt);
  ledger_stamp_ = context_.log.get_stamp();
  notify_change();
}

void MemberSession::prune_rejections() {
  std::erase_if(view_.refused_allowances, [&](const auto& entry) { return entry.second <= context_.get_time(); });
  if (view_.rejections.empty()) return;
  auto previous = std::exchange(view_.rejections, {});
  for (const auto& [shard_index, is_replica] : get_shards()) {
    for (const proto::GrantRecord& record : context_.state.get_shards()[shard_index].grants()) {
      view_.rejections.insert(previous.extract(get_grant_id(record)));
    }
  }
}

const ShardIndex::ServerShards& MemberSession::get_shards() const {
  return context_.observations.shard_index.get_server_shards(get_server_id(view_.peer.server));
}

void MemberSession::apply_report(const proto::MemberReport& report) {
  const Incarnation incarnation{report.incarnation()};
  context_.server.monitor.report_contact(report.server(), incarnation);
  if (incarnation != view_.peer.incarnation || incarnation != watch_->get_state().incarnation) return;
  if (report.sequence() <= delivery_.report_sequence) return;
  delivery_.report_sequence = report.sequence();
  // A config that admits this incarnation must have its rack, so the view cannot wait for handle_peer_change().
  view_.peer.server = watch_->get_state().server;
  delivery_.reported_catalog_revision = report.catalog_revision();
  delivery_.reported_roster_digest = report.roster_digest();
  if (!has_same_state(view_, report)) context_.notify_server_change(get_server_id(view_.peer.server));
  view_.has_report = true;
  view_.report_time = context_.get_time();
  if (std::exchange(view_.is_draining, report.is_draining()) != report.is_draining()) reset_standby_auctions();
  view_.is_stopping = report.is_stopping();
  view_.is_slow = report.is_slow();
  if (report.has_free_metadata_bytes()) view_.free_metadata_bytes = report.free_metadata_bytes();
  view_.unsold_bytes = report.unsold_bytes();
  view_.device_iops = report.device_iops();
  view_.write_surcharge = report.write_surcharge();
  view_.lacks_granted_space = report.lacks_granted_space();
  view_.disk_evidence = report.disk_evidence();
  apply_grant_reports(report);
  notify_change();
}

void MemberSession::apply_grant_reports(const proto::MemberReport& report) {
  std::map<GrantId, proto::GrantReport> unlisted;
  if (!report.omits_unchanged_grants()) unlisted.swap(view_.grants);
  for (const proto::GrantReport& grant : report.grants()) {
    const GrantId grant_id{grant.grant().grant_id()};
    const uint32_t shard_index = grant.grant().shard_index();
    view_.grants.insert(unlisted.extract(grant_id));
    proto::GrantReport& known = view_.grants[grant_id];
    const bool has_new_size = known.used_bytes() != grant.used_bytes();
    if (replace_report(known, grant)) context_.notify_shard_change(shard_index);
    if (has_new_size && shard_index < context_.observations.shards.size()) {
      context_.observations.update_used_bytes(context_.state.get_shards()[shard_index]);
    }
  }
  for (const auto& [grant_id, released] : unlisted) context_.notify_shard_change(released.grant().shard_index());
}

void MemberSession::set_busy(bool is_busy) {
  if (!std::exchange(view_.is_busy, is_busy) || is_busy) return;
  for (const uint32_t shard_index : std::exchange(waiting_shards_, {})) context_.notify_shard_change(shard_index);
}

void MemberSession::handle_peer_change() {
  const health::PeerState previous = std::exchange(view_.peer, watch_->get_state());
  const bool has_restarted = previous.incarnation != view_.peer.incarnation;
  if (!previous.is_responsive && view_.peer.is_responsive)
    count_outage(context_.get_time() - previous.silent_since - previous.unobserved_time);
  if (previous.is_responsive && !view_.peer.is_responsive) check_rack_members(context_, view_.peer.server.rack());
  view_.is_stopping |= has_announced_stop(context_, view_.peer);
  if (has_restarted) {
    delivery_ = {};
    view_.rejections.clear();
  }
  if (has_restarted && previous.incarnation != Incarnation{}) {
    view_.restart_count = view_.count_recent_restarts(context_.get_time()) + 1;
    view_.restart_time = context_.get_time();
  }
  if (has_restarted || previous.is_responsive != view_.peer.is_responsive) {
    calls_.cancel_all();
    ledger_steps_.reset();
    discard_queued_steps();
    view_.has_report = false;
    set_busy(false);
    is_report_due_ = true;
    calls_.spawn(run_calls());
  }
  reset_standby_auctions();
  context_.notify_server_change(get_server_id(view_.peer.server));
}

void MemberSession::reset_standby_auctions() {
  std::vector<ShardProgress>& shards = context_.observations.shards;
  for (uint32_t index = 0; index < shards.size(); ++index) {
    if (shards[index].standby_auctions.failure_count == 0) continue;
    shards[index].standby_auctions = {};
    context_.notify_shard_change(index);
  }
}

void MemberSession::count_outage(Duration silence) {
  const TimePoint now = context_.get_time();
  if (now > view_.return_time + kOutageRetention) view_.outage_count = 0;
  if (silence >= kMinGracePeriod && !view_.is_in_maintenance) ++view_.outage_count;
  view_.return_time = now;
  if (!view_.peer.was_only_late) view_.reconnection_time = now;
}

Task<> MemberSession::run_calls() {
  rpc::RetryPolicy retry = context_.server.make_retry_policy(rpc::Priority::kForeground);
  if (!view_.peer.is_responsive || view_.peer.incarnation == Incarnation{}) co_return;
  while (context_.needs_recovery()) co_await has_work_.wait();
  while (true) {
    if (delivery_.transfer) co_await context_.page_pacer.wait_for_turn();
    co_await context_.call_pacer.wait_for_turn();
    Delivery delivery = delivery_;
    const proto::UpdateMemberRequest update = make_update(delivery);
    bool is_successful = true;
    // The bid of a repair grows stale with each round trip.
    const bool is_award_urgent = ledger_steps_ && ledger_steps_->releases.empty();
    if (!is_award_urgent && (is_report_due_ || update.has_changes() || update.has_catalog_page())) {
      is_successful = co_await send_update(update, delivery);
    } else if (ledger_steps_) {
      is_successful = co_await run_ledger_steps(*std::exchange(ledger_steps_, std::nullopt));
      is_report_due_ = true;
    } else {
      co_await has_work_.wait();
    }
    if (is_successful) {
      retry.reset();
    } else {
      co_await retry.wait();
    }
  }
}

// Advances `delivery` to what the member has after the update.
proto::UpdateMemberRequest MemberSession::make_update(Delivery& delivery) const {
  const ReplicatedState& state = context_.state;
  proto::UpdateMemberRequest request;
  request.set_pool_id(state.get_header().pool_id());
  request.set_server_id(view_.peer.server.server_id());
  request.set_manager_address(context_.server.get_local_server().address());
  request.set_blocked_reason(blocked_reason_);
  request.mutable_salvage_grant_ids()->Assign(salvage_grant_ids_.begin(), salvage_grant_ids_.end());
  *request.mutable_provisional() = provisional_;
  request.set_is_abandoned(is_abandoned_);
  request.set_known_report_sequence(delivery.report_sequence);
  request.set_known_incarnation(to_number(view_.peer.incarnation));
  // A server without grants stores nothing of the pool.
  if (!view_.has_report || view_.grants.empty()) return request;
  if (delivery.reported_catalog_revision == 0) delivery.config_revision = delivery.roster_version = 0;
  const auto is_held = [&](GrantId grant_id) { return view_.grants.contains(grant_id); };
  if (std::erase_if(delivery.missing_grant_ids, is_held) > 0) delivery.config_revision = 0;

  add_roster(request, delivery);
  add_configs(request, delivery);
  const uint64_t due_revision = request.has_changes() || is_report_due_ ? state.get_snapshot().catalog_revision()
                                                                        : context_.published_catalog_revision;
  if (delivery.reported_catalog_revision < due_revision) add_catalog(request, delivery);
  if (!request.has_catalog_page()) delivery.transfer.reset();
  return request;
}

void MemberSession::add_configs(proto::UpdateMemberRequest& request, Delivery& delivery) const {
  const ReplicatedState& state = context_.state;
  if (delivery.config_revision == state.get_snapshot().revision()) return;
  for (const auto& [shard_index, is_replica] : get_shards()) {
    const proto::ShardRecord& shard = state.get_shards()[shard_index];
    if (shard.config_revision() > delivery.config_revision && has_active_grant(shard, view_.peer.server)) {
      *request.mutable_changes()->add_configs() = shard.config();
    }
  }
  delivery.config_revision = state.get_snapshot().revision();
}

void MemberSession::add_catalog(proto::UpdateMemberRequest& request, Delivery& delivery) const {
  const ReplicatedState& state = context_.state;
  std::optional<CatalogTransfer> transfer = std::exchange(delivery.transfer, std::nullopt);
  if (const auto changed_keys = state.list_catalog_changes(delivery.reported_catalog_revision)) {
    request.set_base_catalog_revision(delivery.reported_catalog_revision);
    proto::PoolLayout& catalog = *request.mutable_changes()->mutable_catalog() = state.make_catalog({});
    add_catalog_changes(state, *changed_keys, catalog, request);
  } else if (state.get_catalog_bytes() <= kCatalogPageBytes || !context_.server.endpoint.is_version_gate_open()) {
    *request.mutable_changes()->mutable_catalog() = state.make_catalog();
  } else {
    if (!transfer) transfer.emplace(context_.server.runtime.get_random().draw_id<uint64_t>());
    add_catalog_page(state, *transfer, request);
    if (request.catalog_page().is_last()) return;
    // A member gets no config before the catalog.
    request.clear_changes();
    request.clear_roster_base();
    delivery = delivery_;
    delivery.transfer = transfer;
  }
}

void MemberSession::add_roster(proto::UpdateMemberRequest& request, Delivery& delivery) const {
  const RosterPublisher& publisher = context_.roster_publisher;
  const uint64_t stored_digest = delivery.reported_roster_digest;
  // The member ignores a difference if a deposed manager has just replaced its roster.
  const bool has_other_base =
      stored_digest != publisher.get_members_digest() && stored_digest != delivery.roster_base_digest;
  if (publisher.get_version() == 0 || (delivery.roster_version == publisher.get_version() && !has_other_base)) return;
  delivery.roster_version = publisher.get_version();
  delivery.roster_base_digest = stored_digest;
  publisher.add_roster(request, context_.roster, stored_digest);
}

Task<bool> MemberSession::send_update(const proto::UpdateMemberRequest& request, Delivery delivery) {
  is_report_due_ = false;
  const size_t page_item_count = request.catalog_page().ByteSizeLong() / kKiB;
  context_.call_pacer.record_call(request.changes().configs_size() + page_item_count);
  if (request.has_catalog_page()) context_.page_pacer.record_call(page_item_count);
  const auto response = co_await context_.server.endpoint.call(view_.peer.server.address(), request);
  if (response.ok() && response->is_page_refused()) delivery_.transfer.reset();
  const bool is_delivered = response.ok() && !response->is_page_refused() &&
                            Incarnation{response->report().incarnation()} == view_.peer.incarnation;
  if (is_delivered) {
    delivery.report_sequence = delivery_.report_sequence;
    delivery.reported_catalog_revision = delivery_.reported_catalog_revision;
    delivery.reported_roster_digest = delivery_.reported_roster_digest;
    delivery_ = delivery;
    is_abandoned_ &= !request.is_abandoned();
    set_busy(ledger_steps_.has_value());
  }
  if (response.ok()) apply_report(response->report());
  is_report_due_ |= !is_delivered;
  co_return is_delivered;
}

Task<bool> MemberSession::run_ledger_steps(LedgerSteps steps) {
  context_.call_pacer.record_call(steps.repair_awards.size() + steps.growth_awards.size() + steps.releases.size());
  bool is_successful = co_await award_grants(market::Purpose::kRepair, steps.repair_awards);
  for (const Status& status :
       co_await context_.server.auction.release_grants(ledger_stamp_, make_assignments(steps.releases))) {
    is_successful &= status.ok();
  }
  co_return co_await award_grants(market::Purpose::kGrowth, steps.growth_awards) && is_successful;
}

// Returns whether every outcome is known.
Task<bool> MemberSession::award_grants(market::Purpose purpose, const std::vector<proto::Grant>& grants) {
  for (const proto::Grant& grant : grants) {
    if (!view_.grants.contains(GrantId{grant.grant_id()}) &&
        has_active_grant(context_.state.get_shards()[grant.shard_index()], view_.peer.server)) {
      delivery_.missing_grant_ids.insert(GrantId{grant.grant_id()});
    }
  }
  std::vector<bool> raises_allowance;
  for (const proto::Grant& grant : grants) {
    const auto held = view_.grants.find(GrantId{grant.grant_id()});
    raises_allowance.push_back(held != view_.grants.end() &&
                               held->second.grant().snapshot_bytes() < grant.snapshot_bytes());
  }
  const auto results = co_await context_.server.auction.award_grants(ledger_stamp_, purpose, make_assignments(grants));
  bool is_successful = true;
  for (size_t index = 0; index < grants.size(); ++index) {
    const GrantId grant_id{grants[index].grant_id()};
    const Status& status = results[index].status();
    if (status.ok()) {
      view_.rejections.erase(grant_id);
      if (raises_allowance[index]) view_.refused_allowances.erase(grant_id);
    } else if (absl::IsResourceExhausted(status)) {
      if (raises_allowance[index]) view_.refused_allowances[grant_id] = context_.get_time() + kRefusedAllowanceLifetime;
      Backoff& rejection = view_.rejections[grant_id];
      rejection.record_failure(context_.get_time(), kFirstAwardBackoff, kMaxAwardBackoff);
      rejection.reason = get_message(status);
      if (view_.grants.contains(grant_id) || grants[index].is_standby()) continue;
      context_.observations.shards[grants[index].shard_index()].replica_auctions.record_failure(
          context_.get_time(), kFirstAuctionBackoff, kFirstAwardBackoff);
    } else {
      is_successful = false;
    }
  }
  co_return is_successful;
}

std::vector<market::Assignment> MemberSession::make_assignments(const std::vector<proto::Grant>& grants) const {
  std::vector<market::Assignment> assignments;
  assignments.reserve(grants.size());
  for (const proto::Grant& grant : grants) assignments.push_back({view_.peer.server, grant});
  return assignments;
}

}  // namespace fedpool::pool

#include "pool/agent/pool_member.h"

#include <absl/cleanup/cleanup.h>

#include <algorithm>

#include "base/backoff.h"
#include "base/test_hooks.h"
#include "consensus/rebuild_term.h"
#include "pool/catalog_pages.h"
#include "pool/recovery/pool_rebuild.h"
#include "pool/state/volume_allocation.h"
#include "rpc/hedged_call.h"
#include "runtime/parallel.h"

namespace fedpool::pool {
namespace {

constexpr Duration kReportInterval = 30s;
// A grant without a config may come from a late award that the manager has since given up.
constexpr Duration kUnconfiguredGrantReportInterval = 3s;
constexpr Duration kBatchDelay = 2ms;
constexpr rpc::HedgeOptions kReportHedging{
    .delay = 300ms, .timeout = rpc::kCallTimeout, .priority = rpc::Priority::kBackground};
constexpr double kFleetDirectoryLookupsPerSecond = 50;
// The directory rarely knows more, and every member of every pool would call it during an overload.
constexpr uint32_t kFailuresPerDirectoryLookup = 4;
constexpr uint32_t kMaxLateReportCount = 3;

void add_addresses(std::vector<Address>& addresses,
                   const google::protobuf::RepeatedPtrField<proto::ServerRef>& servers) {
  for (const proto::ServerRef& server : servers) addresses.push_back(server.address());
}

proto::CorruptRange to_message(const replication::CorruptRange& range) {
  proto::CorruptRange message;
  message.set_volume_id(to_number(range.volume_id));
  message.set_begin_block(range.blocks.begin);
  message.set_end_block(range.blocks.end);
  message.set_is_lost(range.is_lost);
  return message;
}

void set_replica_status(proto::GrantReport& report, const replication::ReplicaStatus& status) {
  report.set_config_number(status.config_number);
  report.set_synced_number(status.synced_number);
  report.set_read_only_number(status.read_only_number);
  report.set_is_current(status.is_current);
  report.set_needs_sync(status.needs_sync);
  report.set_is_superseded(status.is_superseded);
  report.set_lacks_seal_space(status.lacks_seal_space);
  report.set_block_digest(status.block_digest);
  report.set_seal_digest(status.seal_digest);
  report.set_used_bytes(status.used_bytes);
  report.set_slot_bytes(status.slot_bytes);
  report.set_slot_index_bytes(status.slot_index_bytes);
  report.set_has_uncounted_slots(status.has_uncounted_slots);
  report.set_copied_bytes(status.copied_bytes);
  report.set_corrupt_block_count(status.corrupt_block_count);
  for (const GrantId grant_id : status.searched_grant_ids) report.add_searched_grant_ids(to_number(grant_id));
  for (const GrantId grant_id : status.retained_grant_ids) report.add_retained_grant_ids(to_number(grant_id));
  for (const replication::CorruptRange& range : status.corrupt_ranges) *report.add_corrupt_ranges() = to_message(range);
  if (status.hidden_range) *report.mutable_hidden_range() = to_message(*status.hidden_range);
}

}  // namespace

uint64_t AgentContext::get_borrowed_bytes() const {
  const market::StandbySpace space = replica_host.get_standby_space();
  return space.standby_bytes + space.shared_undo_bytes;
}

proto::MemberReport AgentContext::make_empty_report() {
  proto::MemberReport report;
  *report.mutable_server() = server.get_local_server();
  report.set_incarnation(to_number(server.monitor.get_local_state().incarnation));
  report.set_sequence(++report_sequence);
  report.set_is_draining(ledger.is_draining());
  report.set_is_stopping(is_stopping);
  report.set_free_metadata_bytes(layout_store.get_free_bytes());
  proto::Bid totals = ledger.get_totals();  // A complete bid would read the status of every grant.
  totals.set_standby_bytes(get_borrowed_bytes());
  report.set_unsold_bytes(market::get_unsold_bytes(totals));
  report.set_device_iops(ledger.get_totals().device_iops());
  report.set_write_surcharge(ledger.get_totals().write_surcharge());
  report.set_lacks_granted_space(lacks_granted_space);
  *report.mutable_disk_evidence() = server.disk_evidence;
  report.set_is_slow(shaper.get_device_health().is_slow);
  return report;
}

bool AgentContext::try_acquire_directory_call() {
  const TimePoint now = server.runtime.get_time();
  const Duration interval = server.get_directory_call_interval(kFleetDirectoryLookupsPerSecond);
  if (interval < kUnconfiguredGrantReportInterval) return true;
  // The first call after a quiet period waits too.
  if (!directory_call_time || now > *directory_call_time + interval + 1min)
    directory_call_time = now + from_seconds(to_seconds(interval) * server.runtime.get_random().draw_fraction());
  if (now < *directory_call_time) return false;
  directory_call_time = now + interval;
  return true;
}

PoolMember::PoolMember(AgentContext& context, PoolId pool_id)
    : context_(context), pool_id_(pool_id), report_scheduled_(context.server.runtime) {
  context.layout_store.convert_legacy_catalog(pool_id);
  if (const proto::PoolLayout catalog = context.layout_store.load_catalog(pool_id); catalog.revision() > 0) {
    VolumeIndex index;
    for (const proto::VolumeLayout& volume : catalog.volumes()) {
      index.count_objects(volume, 1);
      index.add_volume(volume);
    }
    replace_index(std::move(index), catalog);
  }
  tasks_.spawn(run_reports());
}

void PoolMember::add_grant(const proto::Grant& grant) {
  is_disowned_ = false;
  if (grant_ids_.insert(GrantId{grant.grant_id()}).second) context_.replica_host.set_volumes(pool_id_, volumes_);
  if (catalog_revision_ == 0) context_.layout_store.reserve_catalog(pool_id_, grant.catalog_bytes());
  context_.replica_host.set_snapshot_allowance(GrantId{grant.grant_id()}, grant.snapshot_bytes());
  reserve_seals(grant);
}

void PoolMember::reserve_seals(const proto::Grant& grant) const {
  const auto counted = index_.object_counts.find(grant.shard_index());
  const uint32_t object_count = counted == index_.object_counts.end() ? 0 : counted->second;
  context_.replica_host.set_seal_allowance(
      GrantId{grant.grant_id()},
      market::compute_seal_allowance(grant.capacity_bytes(),
                                     catalog_revision_ == 0 ? grant.object_count() : object_count));
}

bool PoolMember::prune_grants() {
  std::erase_if(grant_ids_, [&](GrantId grant_id) { return !context_.ledger.get_grants().contains(grant_id); });
  return !grant_ids_.empty();
}

bool PoolMember::apply_update(proto::UpdateMemberRequest update) {
  const bool has_new_manager = std::exchange(manager_address_, update.manager_address()) != manager_address_;
  if (has_new_manager && is_report_due_) report_scheduled_.notify_all();
  is_applying_update_ = true;
  const absl::Cleanup end_update = [this] { is_applying_update_ = false; };
  blocked_reason_ = update.blocked_reason();
  provisional_ = update.provisional();
  salvage_grant_ids_.clear();
  for (const uint64_t grant_id : update.salvage_grant_ids()) salvage_grant_ids_.insert(GrantId{grant_id});
  proto::LayoutPart& changes = *update.mutable_changes();
  if (changes.has_catalog()) transfer_.reset();
  if (update.has_catalog_page()) {
    if (!stage_catalog_page(update)) return false;
  } else if (update.base_catalog_revision() == 0) {
    StagedCatalog catalog(pool_id_);
    catalog.add_page(std::move(*changes.mutable_catalog()));
    adopt_catalog(std::move(catalog));
  } else if (update.base_catalog_revision() == catalog_revision_) {
    for (const std::string& identity : update.revoked_identities())
      context_.layout_store.erase_credential(pool_id_, identity);
    const auto& deleted_ids = update.deleted_volume_ids();
    apply_catalog_changes(std::move(*changes.mutable_catalog()),
                          {deleted_ids.data(), static_cast<size_t>(deleted_ids.size())});
  }
  record_rebuild(changes.roster().term());
  if (update.has_roster_base()) {
    context_.layout_store.save_roster_changes(pool_id_, changes.roster(), update.roster_base());
  } else if (changes.has_roster()) {
    context_.layout_store.save_roster(pool_id_, changes.roster());
  }
  for (const proto::ShardConfig& config : changes.configs()) {
    context_.layout_store.save_config(config);
    context_.replica_host.apply_config(config);
  }
  return true;
}

// Gives the ledger the term of a rebuilt group, so that it refuses the awards and releases of an abandoned manager.
void PoolMember::record_rebuild(uint64_t term) {
  if (!consensus::precedes_rebuild(stamped_term_, term)) return;
  stamped_term_ = term;
  proto::ReleaseRequest request;
  request.mutable_stamp()->set_term(term);
  tasks_.spawn([this, request]() -> Task<> { (co_await release_grants(request)).IgnoreError(); });
}

void PoolMember::fetch_catalog(const proto::ShardConfig& config) {
  if (!catalog_calls_.is_empty()) return;
  for (const proto::ShardMember& replica : config.replicas())
    catalog_calls_.spawn(fetch_catalog_from(replica.server()));
}

// Only a peer whose catalog does not change meanwhile can supply all pages. A manager that changes it delivers it too.
Task<> PoolMember::fetch_catalog_from(proto::ServerRef server) {
  proto::GetLayoutPartRequest request;
  request.set_pool_id(to_number(pool_id_));
  request.set_server_id(server.server_id());
  proto::LayoutSelection& selection = *request.mutable_selection();
  selection.set_has_all_volumes(true);
  selection.set_has_all_credentials(true);
  selection.set_max_page_bytes(kCatalogPageBytes);
  StagedCatalog staged(pool_id_);
  std::optional<Mutex::Guard> lock;
  while (true) {
    request.set_known_revision(catalog_revision_);
    auto response = co_await context_.server.endpoint.call(server.address(), request);
    if (!response.ok()) co_return;
    proto::PoolLayout& page = *response->mutable_part()->mutable_catalog();
    if (page.revision() <= catalog_revision_ || (lock && page.revision() != staged.header.revision())) co_return;
    // A catalog of several pages arrives as its volumes, and then its credentials.
    if (!lock && is_page_full(selection, page)) selection.clear_has_all_credentials();
    const bool has_next_page = select_next_page(selection, page);
    staged.add_page(std::move(page));
    if (!has_next_page && selection.has_all_credentials()) co_return adopt_catalog(std::move(staged));
    if (!has_next_page) {
      selection.clear_has_all_volumes();
      selection.clear_after_name();
      selection.set_has_all_credentials(true);
    }
    if (!lock) lock = co_await catalog_fetch_mutex_.lock();
  }
}

replication::VolumeAddresses PoolMember::get_addresses(VolumeId volume_id, uint32_t shard_index) const {
  if (volume_id >= volumes_->next_id) return {};
  const proto::VolumeLayout volume = context_.layout_store.load_volume(pool_id_, volume_id);
  return {count_shard_blocks(volume, shard_index), volume.slot_blocks()};
}

bool PoolMember::stage_catalog_page(proto::UpdateMemberRequest& update) {
  proto::CatalogPage& page = *update.mutable_catalog_page();
  proto::PoolLayout& catalog = *page.mutable_catalog();
  if (page.index() == 0) transfer_.emplace(page.transfer_id(), 0, StagedCatalog(pool_id_));
  if (!transfer_ || transfer_->transfer_id != page.transfer_id() || page.index() > transfer_->page_count ||
      catalog.revision() < transfer_->catalog.header.revision()) {
    return false;
  }
  for (const std::string& bytes : page.encoded_volumes()) {
    if (!catalog.add_volumes()->ParseFromString(bytes)) return false;
  }
  StagedCatalog& staged = transfer_->catalog;
  for (const uint32_t volume_id : update.deleted_volume_ids()) staged.erase_volume(VolumeId{volume_id});
  for (const std::string& identity : update.revoked_identities()) staged.records.erase_credential(identity);
  staged.add_page(std::move(catalog));
  transfer_->page_count = page.index() + 1;
  if (page.is_last()) adopt_catalog(std::move(std::exchange(transfer_, std::nullopt)->catalog));
  return true;
}

void PoolMember::adopt_catalog(StagedCatalog catalog) {
  if (catalog.header.revision() <= catalog_revision_) return;
  replace_index(std::move(catalog.index), catalog.header);
  context_.layout_store.save_catalog(catalog.header, std::move(catalog.records));
}

void PoolMember::replace_index(VolumeIndex index, const proto::PoolLayout& header) {
  index_.object_counts = std::move(index.object_counts);
  replication::VolumeSet& volumes = *index.volumes;
  volumes.next_id = VolumeId{header.next_volume_id()};
  std::vector<VolumeId> deleted_ids;
  std::ranges::copy_if(volumes.live_ids, std::back_inserter(deleted_ids),
                       [&](VolumeId volume_id) { return volumes_->is_deleted(volume_id); });
  for (const VolumeId volume_id : deleted_ids) erase_volume(volumes, volume_id);
  if (volumes.next_id >= volumes_->next_id) *volumes_ = std::move(volumes);
  apply_catalog_header(header);
}

void PoolMember::apply_catalog_changes(proto::PoolLayout changes, std::span<const uint32_t> deleted_ids) {
  // A crash may have left later volumes in the store, which are not counted.
  const auto uncount_objects = [&](VolumeId volume_id) {
    if (volume_id < volumes_->next_id) index_.count_objects(context_.layout_store.load_volume(pool_id_, volume_id), -1);
  };
  for (const uint32_t volume_id : deleted_ids) {
    uncount_objects(VolumeId{volume_id});
    erase_volume(*volumes_, VolumeId{volume_id});
  }
  for (const proto::VolumeLayout& volume : changes.volumes()) {
    const VolumeId volume_id{volume.volume_id()};
    uncount_objects(volume_id);
    index_.count_objects(volume, 1);
    if (!volumes_->is_deleted(volume_id)) index_.add_volume(volume);
  }
  volumes_->next_id = std::max(volumes_->next_id, VolumeId{changes.next_volume_id()});
  apply_catalog_header(changes);
  context_.layout_store.save_catalog_changes(std::move(changes), deleted_ids);
}

void PoolMember::apply_catalog_header(const proto::PoolLayout& catalog) {
  catalog_revision_ = volumes_->revision = catalog.revision();
  pool_name_ = catalog.name();
  context_.replica_host.set_volumes(pool_id_, volumes_);
  for (const GrantId grant_id : grant_ids_) {
    const auto held = context_.ledger.get_grants().find(grant_id);
    if (held != context_.ledger.get_grants().end()) reserve_seals(held->second);
  }
  context_.catalog_changed.notify_all();
}

proto::MemberReport PoolMember::make_report(uint64_t base_sequence) {
  FEDPOOL_COVER("pool.member_report");
  proto::MemberReport report = context_.make_empty_report();
  report.set_catalog_revision(catalog_revision_);
  report.set_roster_digest(context_.layout_store.load_roster(pool_id_).members_digest());
  for (const GrantId grant_id : grant_ids_) {
    const auto held = context_.ledger.get_grants().find(grant_id);
    if (held == context_.ledger.get_grants().end()) continue;
    proto::GrantReport& grant = *report.add_grants();
    *grant.mutable_grant() = held->second;
    grant.mutable_grant()->clear_pool_id();
    grant.mutable_grant()->clear_covered_racks();
    if (const auto status = context_.replica_host.get_status(grant_id)) set_replica_status(grant, *status);
  }
  report_delta_.reduce_report(report, base_sequence);
  reported_byte_sum_ = sum_byte_counts();
  return report;
}

uint64_t PoolMember::sum_byte_counts() const {
  uint64_t byte_count = 0;
  for (const GrantId grant_id : grant_ids_) {
    const auto held = context_.ledger.get_grants().find(grant_id);
    if (held == context_.ledger.get_grants().end() || held->second.is_standby()) continue;
    if (const auto status = context_.replica_host.get_status(grant_id); status && status->is_current)
      byte_count += status->used_bytes + status->slot_bytes + status->slot_index_bytes;
  }
  return byte_count;
}

void PoolMember::report_usage_change() {
  if (is_report_due_ || manager_address_.empty() || sum_byte_counts() == reported_byte_sum_) return;
  proto::ReportMemberRequest request;
  *request.mutable_report() = make_report();
  notify_manager(std::move(request));
}

void PoolMember::schedule_report() {
  if (is_applying_update_) return;  // The response to the update has a report.
  if (!std::exchange(is_report_due_, true)) report_scheduled_.notify_all();
}

proto::DrainingPool PoolMember::get_drain_status() const {
  proto::DrainingPool status;
  status.set_pool_name(pool_name_);
  status.set_grant_count(grant_ids_.size());
  for (const GrantId grant_id : grant_ids_) {
    if (const auto replica = context_.replica_host.get_status(grant_id)) {
      status.set_used_bytes(status.used_bytes() + replica->used_bytes);
    }
  }
  status.set_blocked_reason(manager_address_.empty() ? "the pool's manager does not answer" : blocked_reason_);
  return status;
}

void PoolMember::apply_stored_configs() {
  const proto::LayoutPart part = context_.layout_store.load_part(pool_id_, UINT64_MAX, /*has_roster_members=*/false);
  for (const proto::ShardConfig& config : part.configs()) context_.replica_host.apply_config(config);
}

Task<> PoolMember::run_reports() {
  Runtime& runtime = context_.server.runtime;
  const auto lacks_config = [&](GrantId grant_id) {
    return context_.replica_host.get_status(grant_id).value_or(replication::ReplicaStatus()).config_number == 0;
  };
  // In a cold start, the managers' calls fetch the first reports without further connections.
  Duration delay = runtime.get_random().add_jitter(
      context_.server.membership.get_fleet_size().scale_period(kUnconfiguredGrantReportInterval) -
      kUnconfiguredGrantReportInterval);
  bool has_applied_configs = false;
  for (rpc::RetryPolicy retry = context_.server.make_retry_policy(rpc::Priority::kBackground);;) {
    const uint32_t failure_count = retry.get_failure_count();
    if (failure_count > 0 || !is_report_due_) co_await report_scheduled_.wait_for(delay);
    co_await sleep_for(runtime, kBatchDelay);
    is_report_due_ = false;
    std::vector<Address> addresses;
    if (manager_address_.empty()) {
      add_addresses(addresses, context_.layout_store.load_roster(pool_id_).voters());
    } else {
      addresses.push_back(manager_address_);
    }
    Status status = co_await send_report(std::move(addresses), /*may_be_late=*/failure_count < kMaxLateReportCount);
    if (!status.ok() && !std::exchange(has_applied_configs, true)) apply_stored_configs();
    const bool is_lookup_due = failure_count > 0 && failure_count % kFailuresPerDirectoryLookup == 0;
    if (!status.ok() && is_lookup_due && context_.try_acquire_directory_call()) {
      status = co_await report_through_directory();
    }
    if (status.ok()) {
      retry.reset();
      delay = runtime.get_random().add_jitter(
          std::ranges::any_of(grant_ids_, lacks_config) ? kUnconfiguredGrantReportInterval : kReportInterval);
    } else {
      is_report_due_ = true;
      delay = retry.draw_delay();
    }
  }
}

Task<Status> PoolMember::send_report(std::vector<Address> addresses, bool may_be_late) {
  proto::ReportMemberRequest request;
  request.set_pool_id(to_number(pool_id_));
  *request.mutable_report() = make_report();
  const bool is_stopping = context_.is_stopping;
  const Address previous_address = manager_address_;
  const auto response = co_await rpc::call_any(context_.server.runtime, context_.server.endpoint, std::move(addresses),
                                               request, kReportHedging);
  // If a new manager has called meanwhile, the report may have gone to its deposed predecessor.
  if (manager_address_ == previous_address) {
    // A search opens links to all voters, and a manager that is only late makes every member search at once.
    if (!may_be_late || !absl::IsDeadlineExceeded(response.status()))
      manager_address_ = response.ok() ? response->manager_address() : "";
    has_announced_stop_ |= is_stopping && response.ok();
  } else {
    is_report_due_ = true;
  }
  is_disowned_ = response.ok() && std::cmp_equal(response->disowned_grant_ids_size(), grant_ids_.size());
  if (!response.ok() || response->disowned_grant_ids().empty()) co_return response.status();
  FEDPOOL_COVER("pool.disowned_grant");
  context_.handle_abandonment();
  proto::ReleaseRequest release;
  *release.mutable_stamp() = response->stamp();
  *release.mutable_grant_ids() = response->disowned_grant_ids();
  co_return co_await release_grants(std::move(release));
}

Task<Status> PoolMember::report_through_directory() {
  // A manager awards grants only after the registration.
  const Result<proto::PoolRef> pool = co_await context_.server.directory.find_pool_by_id(
      pool_id_, /*was_registered=*/true, context_.layout_store.load_catalog_header(pool_id_).registered_position());
  bool is_deleted = absl::IsNotFound(pool.status());
  if (absl::IsFailedPrecondition(pool.status())) {
    is_deleted = co_await restore_tombstone(context_.server, context_.layout_store.load_part(pool_id_));
  }
  if (is_deleted) {
    FEDPOOL_COVER("pool.grant_of_deleted_pool");
    proto::ReleaseRequest release;
    for (const GrantId grant_id : grant_ids_) release.add_grant_ids(to_number(grant_id));
    co_return co_await release_grants(std::move(release));
  }
  std::vector<Address> addresses;
  if (pool.ok()) add_addresses(addresses, pool->voters());
  co_return co_await send_report(std::move(addresses));
}

Task<Status> PoolMember::release_grants(proto::ReleaseRequest request) {
  request.set_server_id(context_.server.get_local_server().server_id());
  request.set_pool_id(to_number(pool_id_));
  return context_.ledger.release_grants(std::move(request));
}

}  // namespace fedpool::pool

#include "market/ledger.h"

#include <absl/strings/numbers.h>
#include <fmt/core.h>

#include <cmath>
#include <set>

#include "base/log.h"
#include "base/test_hooks.h"
#include "consensus/rebuild_term.h"
#include "market/iops_rounding.h"
#include "shaper/write_cost.h"

namespace fedpool::market {
namespace {

constexpr std::string_view kGrantPrefix = "market/grant/";
constexpr std::string_view kStampPrefix = "market/stamp/";
constexpr std::string_view kDrainingKey = "market/draining";

constexpr uint64_t kMaxGrantCount = 16384;
// Stamps of pools without a grant. An award that outlives its pool's stamp leaves a grant that the pool disowns.
constexpr size_t kRetainedStampCount = 256;
constexpr Duration kRepairPendingTime = 5s;

std::string make_key(std::string_view prefix, uint64_t id) { return fmt::format("{}{:x}", prefix, id); }

bool is_older(const proto::ManagerStamp& left, const proto::ManagerStamp& right) {
  return std::pair(left.term(), left.log_index()) < std::pair(right.term(), right.log_index());
}

// `bid` does not include `held`.
Rejection check_resize(const proto::Bid& bid, const proto::Grant& held, proto::Grant grant,
                       proto::GrantPriority priority) {
  if (grant.is_standby()) return Rejection::kNone;
  if (held.is_standby() || get_volume_bytes(grant) > get_volume_bytes(held))
    return check_admission(bid, grant, priority, HeldMetadata::kAll);
  // Snapshot space adds no load, and writes wait for it, so only the capacity can refuse it.
  if (grant.capacity_bytes() > held.capacity_bytes() && !has_capacity(bid, grant.capacity_bytes()))
    return Rejection::kCapacity;
  if (get_charged_iops(bid, grant) <= get_charged_iops(bid, held) && grant.p99_us() >= held.p99_us() &&
      shaper::get_request_bytes(grant.request_bytes()) <= shaper::get_request_bytes(held.request_bytes()) &&
      (grant.iops() <= held.iops() || is_link_admissible(bid, grant)))
    return Rejection::kNone;
  // A server that has lent capacity can still sell IOPS.
  proto::Bid without_capacity = bid;
  without_capacity.clear_granted_bytes();
  without_capacity.clear_standby_bytes();
  grant.clear_capacity_bytes();
  // A repair may depend on a share of the reads, and reads add no overhead.
  if (grant.write_iops() <= held.write_iops()) without_capacity.clear_overhead_iops();
  return check_admission(without_capacity, grant, priority, HeldMetadata::kAll);
}

HeldMetadata find_held_metadata(const std::map<GrantId, proto::Grant>& grants, const proto::Grant& grant,
                                proto::GrantPriority priority) {
  if (grants.contains(GrantId{grant.grant_id()})) return HeldMetadata::kAll;
  const bool is_repair = priority == proto::GRANT_PRIORITY_REPAIR && !grant.is_standby();
  HeldMetadata held = HeldMetadata::kNothing;
  for (const auto& [grant_id, other] : grants) {
    if (other.pool_id() != grant.pool_id()) continue;
    if (is_repair && other.is_standby() && other.shard_index() == grant.shard_index()) return HeldMetadata::kAll;
    held = HeldMetadata::kCatalog;
  }
  return held;
}

// A server can restart with fewer IOPS, or a higher write cost, than its grants allow. Each manager then sees a reduced
// grant, and repairs it.
void reduce_iops_to_limit(std::map<GrantId, proto::Grant>& grants, const proto::Bid& bid) {
  const double iops_limit = get_iops_limit(bid);
  double granted_iops = 0;
  for (const auto& [grant_id, grant] : grants) granted_iops += grant.is_standby() ? 0 : get_charged_iops(bid, grant);
  if (granted_iops <= iops_limit + kIopsTolerance) return;
  FEDPOOL_COVER("market.lowered_iops");
  log_warning(
      "granted_iops={:.0f} exceeds the device's limit of {:.0f}; reducing the grants, whose pools then move replicas",
      granted_iops, iops_limit);
  const double factor = iops_limit / granted_iops;
  for (auto& [grant_id, grant] : grants) {
    if (grant.is_standby()) continue;
    const double charged_iops = round_iops_down(factor * get_charged_iops(bid, grant));
    grant.set_write_iops(round_iops_down(factor * grant.write_iops()));
    grant = reduce_charged_iops(bid, std::move(grant), charged_iops);
  }
}

Status make_corruption_error(const std::string& key) {
  return absl::DataLossError(fmt::format("malformed ledger record: key={}", key));
}

}  // namespace

Ledger::Ledger(Scheduler& scheduler, store::MetadataStore& metadata, shaper::Shaper& shaper, LedgerOptions options)
    : scheduler_(scheduler),
      metadata_(metadata),
      shaper_(shaper),
      incarnation_(options.incarnation),
      set_link_share_(std::move(options.set_link_share)),
      mutex_(scheduler) {
  const uint64_t block_count = options.capacity_bytes / kBlockBytes;
  // A tenant may spend every unit on a request of kIoUnitBytes.
  const double device_iops = std::min(options.profile.iops, options.profile.bandwidth_bytes_per_second / kIoUnitBytes);
  *bid_.mutable_server() = std::move(options.server);
  bid_.set_sellable_bytes(static_cast<uint64_t>(static_cast<double>(block_count) * (1 - kCapacityReserve)) *
                          kBlockBytes);
  bid_.set_lendable_bytes(
      static_cast<uint64_t>(static_cast<double>(block_count) * (kCapacityReserve - kStandbyReserve - kUndoAllowance)) *
      kBlockBytes);
  bid_.set_sellable_iops(std::floor(device_iops * (1 - kIopsReserve)));
  bid_.set_device_iops(device_iops);
  bid_.set_write_surcharge(options.write_surcharge);
  bid_.set_device_latency_us(options.profile.latency / 1us);
  bid_.set_free_grant_count(std::min(kMaxGrantCount, metadata.get_metadata_capacity_bytes() / kMetadataBytesPerGrant));
}

std::pair<uint64_t, uint64_t> Ledger::get_metadata_usage() const {
  const uint64_t used_bytes = std::max(metadata_.get_metadata_used_bytes() + metadata_.get_metadata_reserved_bytes(),
                                       grants_.size() * kMetadataBytesPerGrant);
  const uint64_t unreserved_bytes =
      bid_.free_grant_count() > 0 ? metadata_.get_metadata_capacity_bytes() - grants_.size() * kMetadataBytesPerGrant
                                  : 0;
  const uint64_t free_bytes =
      std::min(metadata_.get_metadata_free_bytes(store::MetadataUse::kRepair), unreserved_bytes);
  // The bound keeps a large disk's rounding below what a small disk has in all.
  const uint64_t unit_bytes = std::min(metadata_.get_metadata_space_bytes() / 16, kMiB);
  return {divide_rounding_up(used_bytes, unit_bytes) * unit_bytes, free_bytes / unit_bytes * unit_bytes};
}

Status Ledger::load() {
  is_draining_ = metadata_.get_metadata(kDrainingKey).has_value();
  for (const auto& [key, value] : metadata_.list_metadata(kStampPrefix)) {
    uint64_t pool_id = 0;
    if (!absl::SimpleHexAtoi(key.substr(kStampPrefix.size()), &pool_id) ||
        !stamps_[PoolId{pool_id}].stamp.ParseFromString(value)) {
      return make_corruption_error(key);
    }
  }
  for (const auto& [key, value] : metadata_.list_metadata(kGrantPrefix)) {
    proto::Grant grant;
    if (!grant.ParseFromString(value) || !validate_grant(grant).ok()) return make_corruption_error(key);
    grants_[GrantId{grant.grant_id()}] = grant;
  }
  if (!FEDPOOL_PLANTED_BUG("market.keep_grants_above_limit")) reduce_iops_to_limit(grants_, bid_);
  std::set<PoolId> pool_ids;
  for (const auto& [grant_id, grant] : grants_) {
    add_grant(bid_, grant);
    pool_ids.insert(PoolId{grant.pool_id()});
    if (hooks_.on_admit) hooks_.on_admit(grant);
  }
  for (const PoolId pool_id : pool_ids) update_share(pool_id);
  return absl::OkStatus();
}

Task<Result<proto::AwardRequest::Response>> Ledger::award_grants(proto::AwardRequest request) {
  const auto lock = co_await mutex_.lock();
  FEDPOOL_CO_RETURN_IF_ERROR(check_award(request));
  const PoolId pool_id{request.pool_id()};
  proto::AwardRequest::Response response;
  response.set_incarnation(to_number(incarnation_));
  proto::Bid next_bid = get_bid();
  Changes changes;
  std::vector<const proto::Grant*> changed_grants;
  for (const proto::Grant& grant : request.grants()) {
    const Rejection rejection = try_admit(next_bid, grant, request.priority(), !changed_grants.empty());
    response.add_rejection_reasons(std::string(describe_rejection(rejection)));
    store::MetadataChange change{make_key(kGrantPrefix, grant.grant_id()), grant.SerializeAsString()};
    const auto held = grants_.find(GrantId{grant.grant_id()});
    const bool is_unchanged = held != grants_.end() && held->second.SerializeAsString() == change.value;
    if (rejection != Rejection::kNone || is_unchanged) continue;
    changes.push_back(std::move(change));
    if (held == grants_.end() && hooks_.make_initial_record)
      changes.push_back(hooks_.make_initial_record(GrantId{grant.grant_id()}));
    changed_grants.push_back(&grant);
  }
  raise_stamp(pool_id, request.stamp(), changes);
  if (!changes.empty()) FEDPOOL_CO_RETURN_IF_ERROR(co_await metadata_.commit_metadata(std::move(changes)));
  if (changed_grants.empty()) co_return response;

  bid_ = std::move(next_bid);
  for (const proto::Grant* grant : changed_grants) grants_[GrantId{grant->grant_id()}] = *grant;
  update_share(pool_id);
  for (const proto::Grant* grant : changed_grants) {
    if (hooks_.on_admit) hooks_.on_admit(*grant);
  }
  notify_change();
  co_return response;
}

Task<Status> Ledger::release_grants(proto::ReleaseRequest request) {
  FEDPOOL_CO_RETURN_IF_ERROR(check_server_id(request.server_id()));
  if (!request.rack().empty() && request.rack() != bid_.server().rack())
    co_return absl::AbortedError(fmt::format("the server is no longer in rack={}", request.rack()));
  const PoolId pool_id{request.pool_id()};
  Changes deletions;
  std::vector<proto::Grant> released_grants;
  {
    const auto lock = co_await mutex_.lock();
    // A release of a deposed manager is committed, unless a rebuild has abandoned that manager's log.
    const auto latest = stamps_.find(pool_id);
    if (request.has_stamp() && latest != stamps_.end() &&
        consensus::precedes_rebuild(request.stamp().term(), latest->second.stamp.term())) {
      co_return absl::AbortedError(fmt::format("the pool was rebuilt since term={}", request.stamp().term()));
    }
    Changes changes;
    raise_stamp(pool_id, request.stamp(), changes);
    // A full metadata store must not prevent a release. The stamp then holds until a restart.
    if (!changes.empty()) (co_await metadata_.commit_metadata(std::move(changes))).IgnoreError();
    for (const uint64_t grant_id : request.grant_ids()) {
      const auto entry = grants_.find(GrantId{grant_id});
      if (entry == grants_.end() || entry->second.pool_id() != request.pool_id()) continue;
      released_grants.push_back(entry->second);
      deletions.push_back({make_key(kGrantPrefix, grant_id), std::nullopt});
    }
  }
  if (released_grants.empty()) co_return absl::OkStatus();
  for (const proto::Grant& grant : released_grants) {
    if (hooks_.on_release) co_await hooks_.on_release(grant);
  }

  const auto lock = co_await mutex_.lock();
  FEDPOOL_CO_RETURN_IF_ERROR(co_await metadata_.commit_metadata(std::move(deletions)));
  for (const proto::Grant& grant : released_grants) {
    if (const auto node = grants_.extract(GrantId{grant.grant_id()})) remove_grant(bid_, node.mapped());
  }
  update_share(pool_id);
  notify_change();
  co_return absl::OkStatus();
}

Task<Status> Ledger::set_draining(bool is_draining) {
  const auto lock = co_await mutex_.lock();
  Changes changes{{std::string(kDrainingKey), is_draining ? std::optional<std::string>("1") : std::nullopt}};
  FEDPOOL_CO_RETURN_IF_ERROR(co_await metadata_.commit_metadata(std::move(changes)));
  is_draining_ = is_draining;
  notify_change();
  co_return absl::OkStatus();
}

void Ledger::request_eviction(GrantId grant_id, proto::GrantPriority priority, bool may_borrow_capacity) {
  const auto entry = grants_.find(grant_id);
  if (entry == grants_.end()) return;
  FEDPOOL_COVER("market.eviction_request");
  if (priority == proto::GRANT_PRIORITY_REPAIR) repair_pending_until_ = scheduler_.get_time() + kRepairPendingTime;
  proto::Grant replacement = entry->second;
  replacement.set_may_borrow_capacity(may_borrow_capacity);
  if (hooks_.on_eviction_request) hooks_.on_eviction_request(replacement);
}

void Ledger::request_repacking(const proto::EvictionRequest::Move& move) const {
  const auto entry = grants_.find(GrantId{move.grant_id()});
  if (entry != grants_.end() && hooks_.on_repacking_request)
    hooks_.on_repacking_request(entry->second, move.destination());
}

void Ledger::request_reclaim(const proto::ReclaimRequest& request) {
  FEDPOOL_COVER("market.reclaim_request");
  repair_pending_until_ = scheduler_.get_time() + kRepairPendingTime;
  if (hooks_.on_reclaim_request) hooks_.on_reclaim_request(request);
}

std::vector<proto::Grant> Ledger::list_movable_grants() const {
  std::vector<proto::Grant> movable_grants;
  for (const auto& [grant_id, grant] : grants_) {
    if (!grant.is_standby()) movable_grants.push_back(grant);
  }
  return movable_grants;
}

std::optional<proto::MovableGrant> Ledger::describe_grant(proto::Grant grant) const {
  proto::MovableGrant listing;
  *listing.mutable_grant() = std::move(grant);
  if (hooks_.describe_grant && !hooks_.describe_grant(listing)) return std::nullopt;
  return listing;
}

proto::Bid Ledger::get_bid() const {
  proto::Bid bid = bid_;
  const shaper::DeviceHealth health = shaper_.get_device_health();
  bid.set_is_closed(is_draining_ || health.is_stalled);
  bid.set_is_slow(health.is_slow);
  bid.set_unsold_metadata_bytes(metadata_.get_metadata_free_bytes(store::MetadataUse::kGrowth));
  bid.set_repair_metadata_bytes(metadata_.get_metadata_free_bytes(store::MetadataUse::kRepair));
  if (set_link_share_) set_link_share_(bid);
  if (hooks_.complete_bid) hooks_.complete_bid(bid);
  bid.set_is_repair_pending(scheduler_.get_time() < repair_pending_until_);
  return bid;
}

Status Ledger::check_server_id(uint64_t server_id) const {
  if (server_id == bid_.server().server_id()) return absl::OkStatus();
  return absl::NotFoundError(fmt::format("the request names server_id={:x}, but {} has server_id={:x}", server_id,
                                         bid_.server().name(), bid_.server().server_id()));
}

Status Ledger::check_award(const proto::AwardRequest& request) const {
  FEDPOOL_RETURN_IF_ERROR(check_server_id(request.server_id()));
  std::set<uint64_t> grant_ids;
  for (const proto::Grant& grant : request.grants()) {
    FEDPOOL_RETURN_IF_ERROR(validate_grant(grant));
    const auto held = grants_.find(GrantId{grant.grant_id()});
    const bool is_foreign =
        grant.pool_id() != request.pool_id() || (held != grants_.end() && held->second.pool_id() != request.pool_id());
    if (is_foreign || !grant_ids.insert(grant.grant_id()).second) {
      return absl::InvalidArgumentError(fmt::format("grant_id={:x} is repeated or does not belong to pool_id={:x}",
                                                    grant.grant_id(), request.pool_id()));
    }
  }
  const auto latest = stamps_.find(PoolId{request.pool_id()});
  if (latest == stamps_.end() || !is_older(request.stamp(), latest->second.stamp)) return absl::OkStatus();
  FEDPOOL_COVER("market.stale_award");
  return absl::AbortedError(fmt::format("stale award: term={} log_index={} is before term={} log_index={}",
                                        request.stamp().term(), request.stamp().log_index(),
                                        latest->second.stamp.term(), latest->second.stamp.log_index()));
}

Rejection Ledger::try_admit(proto::Bid& bid, const proto::Grant& grant, proto::GrantPriority priority,
                            bool has_catalog_space) const {
  const auto entry = grants_.find(GrantId{grant.grant_id()});
  const proto::Grant* held = entry == grants_.end() ? nullptr : &entry->second;
  if (held != nullptr) remove_grant(bid, *held);
  const HeldMetadata held_metadata = std::max(find_held_metadata(grants_, grant, priority),
                                              has_catalog_space ? HeldMetadata::kCatalog : HeldMetadata::kNothing);
  const Rejection rejection = held == nullptr ? check_admission(bid, grant, priority, held_metadata)
                                              : check_resize(bid, *held, grant, priority);
  if (rejection == Rejection::kNone || FEDPOOL_PLANTED_BUG("market.award_skips_admission")) {
    add_grant(bid, grant);
    take_metadata_space(bid, compute_metadata_bytes(grant, held_metadata));
    return Rejection::kNone;
  }
  FEDPOOL_COVER("market.rejected_award");
  if (held != nullptr) add_grant(bid, *held);
  return rejection;
}

void Ledger::raise_stamp(PoolId pool_id, const proto::ManagerStamp& stamp, Changes& changes) {
  if (!stamps_.contains(pool_id)) prune_stamps(changes);
  PoolStamp& latest = stamps_[pool_id];
  latest.update_time = scheduler_.get_time();
  if (is_older(latest.stamp, stamp)) latest.stamp = stamp;
  store::MetadataChange change{make_key(kStampPrefix, to_number(pool_id)), latest.stamp.SerializeAsString()};
  if (metadata_.get_metadata(change.key) != change.value) changes.push_back(std::move(change));
}

void Ledger::prune_stamps(Changes& changes) {
  if (stamps_.size() < kRetainedStampCount) return;
  std::set<PoolId> active_pool_ids;
  for (const auto& [grant_id, grant] : grants_) active_pool_ids.insert(PoolId{grant.pool_id()});
  std::vector<std::pair<TimePoint, PoolId>> inactive_pools;
  for (const auto& [pool_id, entry] : stamps_) {
    if (!active_pool_ids.contains(pool_id)) inactive_pools.emplace_back(entry.update_time, pool_id);
  }
  if (inactive_pools.size() < kRetainedStampCount) return;
  const PoolId oldest_pool_id = std::ranges::min(inactive_pools).second;
  stamps_.erase(oldest_pool_id);
  changes.push_back({make_key(kStampPrefix, to_number(oldest_pool_id)), std::nullopt});
}

void Ledger::update_share(PoolId pool_id) {
  shaper::PoolShare share{.p99 = Duration::max(), .write_surcharge = bid_.write_surcharge()};
  for (const auto& [grant_id, grant] : grants_) {
    if (PoolId{grant.pool_id()} != pool_id) continue;
    if (!grant.is_standby()) share.iops += get_charged_iops(bid_, grant);
    share.p99 = std::min<Duration>(share.p99, std::chrono::microseconds(grant.p99_us()));
  }
  if (share.p99 == Duration::max()) {
    shaper_.remove_share(pool_id);
  } else {
    shaper_.set_share(pool_id, share);
  }
}

void Ledger::notify_change() const {
  if (hooks_.on_change) hooks_.on_change();
}

}  // namespace fedpool::market

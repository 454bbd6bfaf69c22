#include "admin/status_cache.h"

#include <algorithm>

#include "admin/fleet_summary.h"
#include "membership/server_record.h"
#include "rpc/call_errors.h"

namespace fedpool::admin {
namespace {

// One cached value costs at most 1,000 queries of managers and 4,000 probes of servers a second.
constexpr Duration kLifetimePerPool = 1ms;
constexpr Duration kLifetimePerServer = 250us;
// Below the usual scrape intervals, so that a scrape does not get the result of the previous one.
constexpr Duration kSubstitutionPeriod = 8s;

Duration get_lifetime(int64_t pool_count, int64_t server_count) {
  return std::max(pool_count * kLifetimePerPool, server_count * kLifetimePerServer);
}

Duration get_status_lifetime(const ClusterStatus& status) {
  return get_lifetime(std::ssize(status.pools), membership::count_servers(sum_racks(status.racks)));
}

template <typename Value>
Task<Result<CachedValue<Value>>> get_cached_value(Scheduler& scheduler, QueryCache<Value>& cache) {
  const auto entry = co_await cache.get_entry();
  FEDPOOL_CO_RETURN_IF_ERROR(entry->result.status());
  co_return CachedValue<Value>{{entry, &*entry->result}, scheduler.get_time() - entry->start_time};
}

}  // namespace

StatusCache::StatusCache(Scheduler& scheduler, AdminClient& admin)
    : scheduler_(scheduler),
      admin_(admin),
      pool_refs_(scheduler,
                 {[this] { return query_directory(); }, [](const PoolRefs&) { return 0s; }, Duration::max()}),
      summary_status_(scheduler, {[this] { return query_cluster_status(PoolDetail::kConfirmedSummary); },
                                  get_status_lifetime, kSubstitutionPeriod}),
      full_status_(scheduler, {[this] { return query_cluster_status(PoolDetail::kFull); }, get_status_lifetime,
                               kSubstitutionPeriod}),
      servers_(scheduler,
               {[this] { return admin_.list_servers(); },
                [](const auto& servers) { return get_lifetime(0, std::ssize(servers)); }, kSubstitutionPeriod}) {}

Task<Result<CachedValue<ClusterStatus>>> StatusCache::get_cluster_status(PoolDetail detail) {
  return get_cached_value(scheduler_, detail == PoolDetail::kFull ? full_status_ : summary_status_);
}

Task<Result<CachedValue<std::vector<proto::ServerRecord>>>> StatusCache::list_servers() {
  return get_cached_value(scheduler_, servers_);
}

void StatusCache::invalidate() {
  pool_refs_.invalidate();
  summary_status_.invalidate();
  full_status_.invalidate();
  servers_.invalidate();
}

Task<Result<ClusterStatus>> StatusCache::query_cluster_status(PoolDetail detail) {
  bool is_outdated = false;
  const auto list_pools = [&]() -> Task<Result<PoolRefs>> {
    const auto entry = co_await pool_refs_.get_entry();
    is_outdated = rpc::is_outcome_unknown(entry->result.status()) ||
                  scheduler_.get_time() > entry->end_time + kSubstitutionPeriod;
    if (is_outdated && known_pools_) co_return *known_pools_;
    co_return entry->result;
  };
  Result<ClusterStatus> status = co_await admin_.get_cluster_status(detail, list_pools());
  if (status.ok()) status->is_pool_list_outdated = is_outdated;
  co_return status;
}

Task<Result<StatusCache::PoolRefs>> StatusCache::query_directory() {
  Result<PoolRefs> pools = co_await admin_.list_registered_pools();
  if (pools.ok()) known_pools_ = *pools;
  co_return pools;
}

}  // namespace fedpool::admin

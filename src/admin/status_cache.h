#pragma once

#include <memory>
#include <vector>

#include "admin/admin_client.h"
#include "admin/query_cache.h"

namespace fedpool::admin {

template <typename Value>
struct CachedValue {
  std::shared_ptr<const Value> value;
  Duration age{};  // Since the start of its query.
};

// The cluster status and the server list that all HTTP requests of a gateway share. A value is reused for a time that
// grows with the fleet, so that neither the number of requests nor the size of the fleet raises the rate of queries.
// journal/status-cache.md has the alternatives.
class StatusCache {
 public:
  // `scheduler` and `admin` must outlive the cache.
  StatusCache(Scheduler& scheduler, AdminClient& admin);

  // Each summary is a confirmed one. While the directory does not answer, it queries the pools that the directory
  // listed last.
  Task<Result<CachedValue<ClusterStatus>>> get_cluster_status(PoolDetail detail);
  Task<Result<CachedValue<std::vector<proto::ServerRecord>>>> list_servers();
  // Later calls reflect every change that was complete before this call.
  void invalidate();

 private:
  using PoolRefs = std::vector<proto::PoolRef>;

  Task<Result<ClusterStatus>> query_cluster_status(PoolDetail detail);
  Task<Result<PoolRefs>> query_directory();

  Scheduler& scheduler_;
  AdminClient& admin_;
  std::optional<PoolRefs> known_pools_;  // The last list that the directory returned.
  QueryCache<PoolRefs> pool_refs_;
  QueryCache<ClusterStatus> summary_status_;
  QueryCache<ClusterStatus> full_status_;
  QueryCache<std::vector<proto::ServerRecord>> servers_;
};

}  // namespace fedpool::admin

#include "client/cluster_catalog.h"

#include <fmt/core.h>

#include "client/striped_volume.h"

namespace fedpool::client {
namespace {

// A closed volume keeps its epochs and links for up to this long, because clients often reconnect at once.
constexpr Duration kEvictionInterval = 60s;
// A revoked credential is accepted for up to this long.
constexpr Duration kKeyLifetime = 1s;

class ClusterCatalog final : public VolumeCatalog {
 public:
  ClusterCatalog(Runtime& runtime, rpc::Endpoint& endpoint, directory::DirectoryClient& directory,
                 BudgetRegistry budgets, Duration request_timeout)
      : gateway_(runtime, endpoint, std::move(budgets)), directory_(directory), request_timeout_(request_timeout) {
    tasks_.spawn(evict_unused_sessions());
  }

  Task<Result<std::shared_ptr<Volume>>> open_volume(std::string pool_name, std::string volume_name) override {
    const Result<std::shared_ptr<PoolSession>> pool = co_await open_pool(pool_name);
    if (!pool.ok()) co_return pool.status();
    for (const proto::VolumeLayout& layout : (*pool)->get_layout().volumes()) {
      if (layout.name() != volume_name) continue;
      const Result<VolumeMap> map = VolumeMap::create(layout);
      if (!map.ok()) co_return map.status();
      const VolumeId volume_id{layout.volume_id()};
      std::shared_ptr<StripedVolume>& volume = volumes_[{PoolId{(*pool)->get_layout().pool_id()}, volume_id}];
      if (!volume) volume = std::make_shared<StripedVolume>(*pool, volume_id, *map, request_timeout_);
      volume->grow_map(*map);
      co_return volume;
    }
    co_return absl::NotFoundError(fmt::format("pool '{}' has no volume '{}'", pool_name, volume_name));
  }

  Task<Result<std::vector<std::string>>> list_pools() override { return directory_.list_pool_names(); }

  Task<Result<std::vector<std::string>>> list_volumes(std::string pool_name) override {
    const Result<proto::PoolLayout> layout = co_await directory_.fetch_layout(std::move(pool_name));
    if (!layout.ok()) co_return layout.status();
    std::vector<std::string> names;
    for (const proto::VolumeLayout& volume : layout->volumes()) names.push_back(volume.name());
    co_return names;
  }

  Task<Result<std::string>> get_credential_key(std::string pool_name, std::string identity) override {
    const auto cached = keys_.find({pool_name, identity});
    if (cached != keys_.end() && gateway_.runtime.get_time() < cached->second.expiry_time) co_return cached->second.key;
    const Result<std::shared_ptr<PoolSession>> pool = co_await open_pool(pool_name);
    if (!pool.ok()) co_return pool.status();
    for (const proto::PoolCredential& credential : (*pool)->get_layout().credentials()) {
      if (credential.identity() != identity) continue;
      keys_[{pool_name, identity}] = {credential.key(), gateway_.runtime.get_time() + kKeyLifetime};
      co_return credential.key();
    }
    co_return absl::NotFoundError(fmt::format("pool '{}' has no credential '{}'", pool_name, identity));
  }

 private:
  struct CachedKey {
    std::string key;
    TimePoint expiry_time;
  };

  // Returns the pool's session, with the newer of its layout and a newly fetched one.
  Task<Result<std::shared_ptr<PoolSession>>> open_pool(std::string pool_name) {
    Result<proto::PoolLayout> layout = co_await directory_.fetch_layout(pool_name);
    if (!layout.ok()) co_return layout.status();
    std::shared_ptr<PoolSession>& pool = pools_[PoolId{layout->pool_id()}];
    if (pool) {
      pool->apply_layout(*std::move(layout));
    } else {
      pool = std::make_shared<PoolSession>(gateway_, *std::move(layout),
                                           [this, pool_name] { return directory_.fetch_layout(pool_name); });
    }
    co_return pool;
  }

  Task<> evict_unused_sessions() {
    const auto is_unused = [](const auto& entry) { return entry.second.use_count() == 1; };
    while (true) {
      co_await sleep_for(gateway_.runtime, kEvictionInterval);
      std::erase_if(volumes_, is_unused);
      std::erase_if(pools_, is_unused);
      keys_.clear();
    }
  }

  GatewayContext gateway_;
  directory::DirectoryClient& directory_;
  Duration request_timeout_;
  std::map<PoolId, std::shared_ptr<PoolSession>> pools_;
  std::map<std::pair<PoolId, VolumeId>, std::shared_ptr<StripedVolume>> volumes_;
  std::map<std::pair<std::string, std::string>, CachedKey> keys_;  // By pool name and identity.
  TaskScope tasks_;
};

}  // namespace

std::unique_ptr<VolumeCatalog> make_volume_catalog(Runtime& runtime, rpc::Endpoint& endpoint,
                                                   directory::DirectoryClient& directory, BudgetRegistry budgets,
                                                   Duration request_timeout) {
  return std::make_unique<ClusterCatalog>(runtime, endpoint, directory, std::move(budgets), request_timeout);
}

}  // namespace fedpool::client

#include "client/cluster_catalog.h"

#include <fmt/core.h>

#include "client/volume/striped_volume.h"

namespace fedpool::client {
namespace {

// A closed volume keeps its epochs and links for up to this long, because clients often reconnect at once.
constexpr Duration kEvictionInterval = 60s;
// A revoked credential is accepted for up to this long.
constexpr Duration kKeyLifetime = 1s;

const proto::VolumeLayout* find_volume(const proto::PoolLayout& layout, const ExportName& name) {
  const auto volume = std::ranges::find(layout.volumes(), name.volume_name, &proto::VolumeLayout::name);
  if (volume == layout.volumes().end()) return nullptr;
  const std::string unique_id = make_unique_volume_id(PoolId{layout.pool_id()}, VolumeId{volume->volume_id()});
  return name.unique_id.empty() || name.unique_id == unique_id ? &*volume : nullptr;
}

const proto::PoolCredential* find_credential(const proto::PoolLayout& layout, const std::string& identity) {
  const auto credential = std::ranges::find(layout.credentials(), identity, &proto::PoolCredential::identity);
  return credential != layout.credentials().end() ? &*credential : nullptr;
}

class ClusterCatalog final : public VolumeCatalog {
 public:
  ClusterCatalog(Runtime& runtime, rpc::Endpoint& endpoint, directory::DirectoryClient& directory,
                 BudgetRegistry budgets, Duration request_timeout)
      : gateway_(runtime, endpoint, std::move(budgets)), directory_(directory), request_timeout_(request_timeout) {
    tasks_.spawn(evict_unused_sessions());
  }

  Task<Result<std::shared_ptr<Volume>>> open_volume(ExportName name) override {
    const Result<std::shared_ptr<PoolSession>> pool = co_await open_pool(
        name.pool_name, [&](const proto::PoolLayout& layout) { return find_volume(layout, name) != nullptr; });
    if (!pool.ok()) co_return pool.status();
    const proto::VolumeLayout* layout = find_volume((*pool)->get_layout(), name);
    if (layout == nullptr) co_return absl::NotFoundError(fmt::format("volume '{}' does not exist", name.to_string()));
    const Result<VolumeMap> map = VolumeMap::create(*layout);
    if (!map.ok()) co_return map.status();
    const VolumeId volume_id{layout->volume_id()};
    std::shared_ptr<StripedVolume>& volume = volumes_[{PoolId{(*pool)->get_layout().pool_id()}, volume_id}];
    if (!volume) volume = std::make_shared<StripedVolume>(*pool, volume_id, *map, request_timeout_);
    volume->grow_map(*map);
    co_return volume;
  }

  Task<Result<std::vector<std::string>>> list_pools() override {
    FEDPOOL_CO_RETURN_IF_ERROR(co_await directory_.wait_for_cluster(request_timeout_));
    co_return co_await directory_.list_pool_names();
  }

  Task<Result<std::vector<std::string>>> list_volumes(std::string pool_name) override {
    const Result<proto::PoolLayout> layout = co_await directory_.fetch_current_layout(std::move(pool_name));
    if (!layout.ok()) co_return layout.status();
    std::vector<std::string> names;
    for (const proto::VolumeLayout& volume : layout->volumes()) names.push_back(volume.name());
    co_return names;
  }

  Task<Result<std::string>> get_credential_key(std::string pool_name, std::string identity) override {
    const auto cached = keys_.find({pool_name, identity});
    if (cached != keys_.end() && gateway_.runtime.get_time() < cached->second.expiry_time) co_return cached->second.key;
    // A layout without the credential proves its revocation only if it is newer than one with the credential.
    const uint64_t valid_revision = cached != keys_.end() ? cached->second.layout_revision : UINT64_MAX;
    const Result<std::shared_ptr<PoolSession>> pool =
        co_await open_pool(pool_name, [&](const proto::PoolLayout& layout) {
          return find_credential(layout, identity) != nullptr || layout.revision() > valid_revision;
        });
    if (!pool.ok()) co_return pool.status();
    const proto::PoolLayout& layout = (*pool)->get_layout();
    const proto::PoolCredential* credential = find_credential(layout, identity);
    if (credential == nullptr) {
      co_return absl::NotFoundError(fmt::format("pool '{}' has no credential '{}'", pool_name, identity));
    }
    keys_[{pool_name, identity}] = {credential->key(), layout.revision(), gateway_.runtime.get_time() + kKeyLifetime};
    co_return credential->key();
  }

 private:
  struct CachedKey {
    std::string key;
    uint64_t layout_revision = 0;
    TimePoint expiry_time;
  };

  // Returns the pool's session, with the newer of its layout and that of DirectoryClient::fetch_current_layout().
  Task<Result<std::shared_ptr<PoolSession>>> open_pool(std::string pool_name,
                                                       directory::LayoutPredicate is_sufficient) {
    FEDPOOL_CO_RETURN_IF_ERROR(co_await directory_.wait_for_cluster(request_timeout_));
    Result<proto::PoolLayout> layout =
        co_await directory_.fetch_current_layout(pool_name, request_timeout_, std::move(is_sufficient));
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
      const TimePoint now = gateway_.runtime.get_time();
      std::erase_if(keys_, [&](const auto& entry) { return entry.second.expiry_time + kEvictionInterval < now; });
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

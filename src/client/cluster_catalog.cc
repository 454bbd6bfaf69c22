#include "client/cluster_catalog.h"

#include <fmt/core.h>

#include "base/shared_registry.h"
#include "client/pool_finder.h"
#include "client/snapshot/pool_poller.h"
#include "client/snapshot/rollback_task.h"
#include "client/snapshot/snapshot_tasks.h"
#include "client/snapshot/striped_snapshot.h"
#include "client/snapshot/volume_inspection.h"
#include "client/volume/striped_volume.h"
#include "encryption/volume_key.h"
#include "pool/snapshots/rollback_commands.h"
#include "pool/state/retention.h"
#include "runtime/batched_call.h"
#include "runtime/parallel.h"
#include "runtime/step_queue.h"

namespace fedpool::client {
namespace {

// A closed volume keeps its epochs and links for up to this long, because clients often reconnect at once.
constexpr Duration kEvictionInterval = 60s;
// The connections of one credential share a lookup for this long.
constexpr Duration kKeyLifetime = 1s;
constexpr Duration kAddressLifetime = 2s;
constexpr Duration kYieldTimeout = 2s;
constexpr Duration kYieldPollInterval = 10ms;

std::string get_unique_id(const PoolFinder::Lookup& lookup) {
  return make_unique_volume_id(PoolId{lookup.pool->get_layout().pool_id()}, VolumeId{lookup.volume->volume_id()});
}

bool has_volume(const PoolFinder::Lookup& lookup, const ExportName& name) {
  return lookup.volume && (name.unique_id.empty() || name.unique_id == get_unique_id(lookup));
}

bool has_size(const PoolFinder::Lookup& lookup, const ExportName& name, uint64_t size_bytes) {
  return has_volume(lookup, name) && lookup.volume->size_bytes() >= size_bytes;
}

const proto::VolumeSnapshot* find_ready_snapshot(const proto::VolumeLayout& volume, const ExportName& name) {
  const auto snapshot = std::ranges::find(volume.snapshots(), name.snapshot_name, &proto::VolumeSnapshot::name);
  const bool is_found = snapshot != volume.snapshots().end() && snapshot->state() == proto::VolumeSnapshot::READY &&
                        (name.snapshot_id == 0 || name.snapshot_id == snapshot->snapshot_id());
  return is_found ? &*snapshot : nullptr;
}

class ClusterCatalog final : public VolumeCatalog, public pool::TaskRunner {
 public:
  ClusterCatalog(Runtime& runtime, rpc::Endpoint& endpoint, directory::DirectoryClient& directory,
                 CatalogOptions options)
      : gateway_(runtime, endpoint, std::move(options.budgets)),
        directory_(directory),
        request_timeout_(options.request_timeout),
        requires_volume_id_(options.requires_volume_id),
        key_service_(options.key_service) {
    gateway_.persistent_id = options.persistent_id;
    gateway_.stages = std::move(options.stages);
    gateway_.locate_server = std::bind_front(&ClusterCatalog::locate_server, this);
    tasks_.spawn(evict_unused_sessions());
  }

  Task<Result<std::shared_ptr<Volume>>> open_volume(ExportName name) override {
    FEDPOOL_CO_RETURN_IF_ERROR(check_export_name(name));
    const Result<PoolFinder::Lookup> lookup = co_await find_volume(name, nullptr);
    if (!lookup.ok()) co_return lookup.status();
    if (is_current_volume(*lookup, name))
      FEDPOOL_CO_RETURN_IF_ERROR(pool::check_no_rollback(name.pool_name, *lookup->volume));
    co_return co_await open_tenant_volume(name, *lookup);
  }

  Task<Result<std::shared_ptr<Volume>>> reopen_volume(ExportName name, uint64_t size_bytes) override {
    const VolumePtr known = get_known_volume(name, size_bytes);
    if (known && !known->lacks_cipher() && !known->get_claim().get_record().is_retained()) co_return known;
    const Result<PoolFinder::Lookup> lookup = co_await find_volume(
        name, [&](const auto& found) { return has_size(found, name, size_bytes) && !found.volume->has_retention(); });
    if (!lookup.ok()) co_return lookup.status();
    co_return co_await open_tenant_volume(name, *lookup);
  }

  Task<Result<std::shared_ptr<Snapshot>>> open_snapshot(ExportName name, std::string snapshot_name) override {
    FEDPOOL_CO_RETURN_IF_ERROR(check_export_name(name));
    name.snapshot_name = std::move(snapshot_name);
    name.snapshot_id = 0;
    co_return co_await find_snapshot(std::move(name));
  }

  Task<Status> run_task(const proto::SnapshotTask& task) override {
    std::vector<VolumePtr> volumes(task.volumes_size());
    const auto open_task_volume = [&](size_t index) -> Task<Status> {
      Result<VolumePtr> volume = co_await find_task_volume(task, task.volumes(static_cast<int>(index)));
      if (volume.ok()) volumes[index] = *volume;
      co_return volume.status();
    };
    FEDPOOL_CO_RETURN_IF_ERROR(
        co_await run_until_failure(gateway_.runtime, volumes.size(), volumes.size(), open_task_volume));
    co_return co_await run_snapshot_task(task, std::move(volumes));
  }

  Task<Result<pool::RollbackGrowth>> measure_rollback(const proto::SnapshotTask& task) override {
    const Result<VolumePtr> volume = co_await find_task_volume(task, task.volumes(0));
    if (!volume.ok()) co_return volume.status();
    co_return co_await client::measure_rollback(*volume, task.volumes(0));
  }

  Task<Result<pool::VolumeInspection>> inspect_volume(const proto::SnapshotTask& task) override {
    const Result<VolumePtr> volume = co_await find_task_volume(task, task.volumes(0));
    if (!volume.ok()) co_return volume.status();
    co_return co_await client::inspect_volume(**volume, task.volumes(0));
  }

  Task<> flush_usage() override {
    const auto volumes = volumes_;
    for (const auto& [name, volume] : volumes) volume->get_reporter().flush_usage();
    for (const auto& [name, volume] : volumes) co_await volume->get_reporter().wait_for_usage();
    const TimePoint deadline = gateway_.runtime.get_time() + kYieldTimeout;
    for (const auto& [name, volume] : volumes) {
      while (volume->get_claim().is_yielding() && gateway_.runtime.get_time() < deadline)
        co_await sleep_for(gateway_.runtime, kYieldPollInterval);
    }
  }

  Task<Result<std::vector<std::string>>> list_pools() override {
    FEDPOOL_CO_RETURN_IF_ERROR(co_await directory_.wait_for_cluster(request_timeout_));
    co_return co_await directory_.list_pool_names();
  }

  Task<Result<std::vector<std::string>>> list_volumes(std::string pool_name, std::optional<PoolId> pool_id) override {
    proto::LayoutSelection selection;
    selection.set_has_all_volumes(true);
    selection.set_omits_shards(true);
    std::vector<std::string> names;
    PoolId listed_id{};
    const auto add_names = [&](const proto::PoolLayout& page) {
      listed_id = PoolId{page.pool_id()};
      for (const proto::VolumeLayout& volume : page.volumes()) {
        if (volume.has_retention()) continue;
        const std::string unique_id = make_unique_volume_id(listed_id, VolumeId{volume.volume_id()});
        names.push_back(requires_volume_id_ ? volume.name() + "/" + unique_id : volume.name());
      }
    };
    FEDPOOL_CO_RETURN_IF_ERROR(co_await directory_.visit_current_layout(std::move(pool_name), selection, add_names));
    if (pool_id && *pool_id != listed_id) co_return absl::NotFoundError("the pool is deleted");
    co_return names;
  }

  Task<Result<CredentialKey>> get_credential_key(std::string pool_name, std::string identity) override {
    const auto cached = keys_.find({pool_name, identity});
    return find_key(std::move(pool_name), std::move(identity),
                    cached != keys_.end() ? std::optional(cached->second.key) : std::nullopt);
  }

  Task<Result<CredentialKey>> refresh_credential_key(std::string pool_name, std::string identity,
                                                     CredentialKey known) override {
    const auto cached = keys_.find({pool_name, identity});
    if (cached != keys_.end() && gateway_.runtime.get_time() < cached->second.expiry_time &&
        cached->second.key.is_same_key(known) && cached->second.key.layout_revision >= known.layout_revision) {
      co_return cached->second.key;
    }
    co_return co_await find_key(std::move(pool_name), std::move(identity), std::move(known));
  }

 private:
  using VolumePtr = std::shared_ptr<StripedVolume>;

  struct CachedKey {
    CredentialKey key;
    TimePoint expiry_time;
  };

  Task<Result<CredentialKey>> find_key(std::string pool_name, std::string identity,
                                       std::optional<CredentialKey> known) {
    const auto is_sufficient = [&](const PoolFinder::Lookup& found) {
      const proto::PoolLayout& newest = found.pool->get_layout();
      if (found.credential_key && found.layout_revision < newest.revocation_revision()) return false;
      if (!known) return found.credential_key.has_value();
      // A layout without the known key proves its revocation only if it is newer than one with that key.
      return PoolId{newest.pool_id()} != known->pool_id || found.credential_key == known->key ||
             found.layout_revision >= known->layout_revision;
    };
    const Result<PoolFinder::Lookup> lookup =
        co_await pools_.find_pool(pool_name, "", is_sufficient, nullptr, identity);
    if (!lookup.ok()) co_return lookup.status();
    if (!lookup->credential_key) {
      co_return absl::NotFoundError(fmt::format("pool '{}' has no credential '{}'", pool_name, identity));
    }
    CredentialKey key{*lookup->credential_key, PoolId{lookup->pool->get_layout().pool_id()}, lookup->layout_revision};
    if (known && known->is_same_key(key)) key.layout_revision = std::max(key.layout_revision, known->layout_revision);
    keys_[{pool_name, identity}] = {key, gateway_.runtime.get_time() + kKeyLifetime};
    co_return key;
  }

  struct CachedAddress {
    Address address;
    TimePoint expiry_time = TimePoint::min();
  };

  // Many shards ask for the same server.
  Task<Address> locate_server(proto::ServerRef server) {
    const TimePoint now = gateway_.runtime.get_time();
    CachedAddress& cached = addresses_.try_emplace(server.server_id(), CachedAddress{server.address()}).first->second;
    if (now < cached.expiry_time || gateway_.endpoint.get_round_trip().is_overloaded()) co_return cached.address;
    cached.expiry_time = now + kAddressLifetime;
    Address address = co_await directory_.locate_server(server);
    co_return addresses_[server.server_id()].address = std::move(address);
  }

  [[nodiscard]] Status check_export_name(const ExportName& name) const {
    if (!requires_volume_id_ || !name.unique_id.empty()) return absl::OkStatus();
    return absl::InvalidArgumentError(fmt::format(
        "this gateway requires the export name {}/ID, which `fedpool volume list` shows", name.to_string()));
  }

  [[nodiscard]] bool is_current_volume(const PoolFinder::Lookup& lookup, const ExportName& name) const {
    return has_volume(lookup, name) && !is_outdated(lookup, name);
  }

  [[nodiscard]] VolumePtr get_known_volume(const ExportName& name, uint64_t size_bytes) const {
    const auto known = volumes_.find({name.pool_name, name.volume_name});
    const bool is_usable = known != volumes_.end() && known->second->get_unique_id() == name.unique_id &&
                           known->second->get_size_bytes() >= size_bytes;
    return is_usable ? known->second : nullptr;
  }

  Task<Result<VolumePtr>> find_task_volume(const proto::SnapshotTask& task, const proto::VolumeLayout& layout) {
    const std::string unique_id = make_unique_volume_id(PoolId{task.pool_id()}, VolumeId{layout.volume_id()});
    return find_known_volume({task.pool_name(), layout.name(), unique_id}, layout.size_bytes());
  }

  Task<Result<VolumePtr>> find_known_volume(ExportName name, uint64_t size_bytes) {
    if (VolumePtr known = get_known_volume(name, size_bytes)) co_return known;
    const Result<PoolFinder::Lookup> lookup =
        co_await find_volume(name, [&](const auto& found) { return has_size(found, name, size_bytes); });
    if (!lookup.ok()) co_return lookup.status();
    co_return co_await open_found_volume(name, *lookup);
  }

  // The clones of one snapshot share what is known of its blocks.
  Task<Result<std::shared_ptr<StripedSnapshot>>> open_source(ExportName name) {
    const std::pair key(name.unique_id, name.snapshot_id);
    if (std::shared_ptr<StripedSnapshot> known = sources_[key].lock()) co_return known;
    Result<std::shared_ptr<StripedSnapshot>> snapshot = co_await find_snapshot(std::move(name));
    if (std::shared_ptr<StripedSnapshot> known = sources_[key].lock()) co_return known;
    if (snapshot.ok()) sources_[key] = *snapshot;
    co_return snapshot;
  }

  // A snapshot_id of 0 matches any. No other is reused, so an answer that has it needs no manager.
  Task<Result<std::shared_ptr<StripedSnapshot>>> find_snapshot(ExportName snapshot_name) {
    const ExportName name{snapshot_name.pool_name, snapshot_name.volume_name, snapshot_name.unique_id};
    const auto has_snapshot = [&](const PoolFinder::Lookup& found) {
      return is_current_volume(found, name) && find_ready_snapshot(*found.volume, snapshot_name) != nullptr;
    };
    const Result<PoolFinder::Lookup> lookup =
        co_await pools_.find_pool(name.pool_name, name.volume_name, has_snapshot,
                                  snapshot_name.snapshot_id != 0 ? PoolFinder::Predicate(has_snapshot) : nullptr);
    if (!lookup.ok()) co_return lookup.status();
    // The source of a clone is not retained, whatever an outdated answer has.
    Task<Result<VolumePtr>> opening =
        snapshot_name.snapshot_id != 0 ? open_found_volume(name, *lookup) : open_tenant_volume(name, *lookup);
    Result<VolumePtr> volume = co_await opening;
    if (!volume.ok()) co_return volume.status();
    const proto::VolumeSnapshot* snapshot = find_ready_snapshot(*lookup->volume, snapshot_name);
    if (snapshot == nullptr) {
      co_return absl::NotFoundError(fmt::format("volume '{}/{}' has no ready snapshot '{}'", name.pool_name,
                                                name.volume_name, snapshot_name.snapshot_name));
    }
    auto opened = std::make_shared<StripedSnapshot>(*volume, *lookup->volume, snapshot->snapshot_id());
    opened->set_cipher((*volume)->get_cipher());
    co_return opened;
  }

  Task<Result<PoolFinder::Lookup>> find_volume(const ExportName& name, PoolFinder::Predicate is_final) {
    const auto is_found = [&](const PoolFinder::Lookup& found) { return is_current_volume(found, name); };
    co_return co_await pools_.find_pool(name.pool_name, name.volume_name, is_found, std::move(is_final));
  }

  // As open_found_volume(), which suffices for a task.
  Task<Result<VolumePtr>> open_tenant_volume(const ExportName& name, const PoolFinder::Lookup& lookup) {
    Result<VolumePtr> volume = co_await open_found_volume(name, lookup);
    if (!volume.ok()) co_return volume;
    FEDPOOL_CO_RETURN_IF_ERROR(pool::check_not_retained(name.pool_name, *lookup.volume));
    if (!(*volume)->lacks_cipher()) co_return volume;
    const auto load_cipher = [&]() -> Task<Status> {
      if (!(*volume)->lacks_cipher()) co_return absl::OkStatus();
      auto cipher = co_await encryption::open_cipher(gateway_.runtime, gateway_.endpoint, directory_, key_service_,
                                                     lookup.pool->get_layout(), *lookup.volume, request_timeout_);
      FEDPOOL_CO_RETURN_IF_ERROR(cipher.status());
      (*volume)->set_cipher(*std::move(cipher));
      co_return absl::OkStatus();
    };
    const auto key_calls = key_calls_.acquire_value(volume->get());
    if (!*key_calls) key_calls->emplace(gateway_.runtime);
    FEDPOOL_CO_RETURN_IF_ERROR(*co_await (*key_calls)->call(load_cipher));
    co_return volume;
  }

  Task<Result<VolumePtr>> open_found_volume(const ExportName& name, const PoolFinder::Lookup& lookup) {
    if (!is_current_volume(lookup, name)) {
      co_return absl::NotFoundError(fmt::format("volume '{}' does not exist", name.to_string()));
    }
    // One answer completes many lookups, and each map takes time in proportion to the shards. Requests run in between.
    co_await map_steps_.admit_work(StepQueue::kStepBudget);
    FEDPOOL_CO_RETURN_IF_ERROR(lookup.pool->check_revision(lookup.layout_revision));
    const auto known = volumes_.find({name.pool_name, name.volume_name});
    const bool is_open = known != volumes_.end() && known->second->get_unique_id() == get_unique_id(lookup);
    const proto::WriterRecord writer = replication::make_writer_record(lookup.layout_revision, *lookup.volume);
    if (is_open) known->second->get_claim().merge_record(writer);
    if (is_open && known->second->get_size_bytes() >= lookup.volume->size_bytes()) co_return known->second;
    Result<VolumeMap> map = VolumeMap::create(*lookup.volume);
    if (!map.ok()) co_return map.status();
    if (is_open) {
      known->second->grow_map(*std::move(map));
      co_return known->second;
    }
    std::unique_ptr<CloneSource> source;
    if (const proto::VolumeSource& record = lookup.volume->source(); lookup.volume->has_source()) {
      const bool is_foreign = record.pool_id() != 0;
      const PoolId pool_id{is_foreign ? record.pool_id() : lookup.pool->get_layout().pool_id()};
      const ExportName source_name{is_foreign ? record.pool_name() : name.pool_name, record.volume_name(),
                                   make_unique_volume_id(pool_id, VolumeId{record.volume_id()}), record.snapshot_name(),
                                   record.snapshot_id()};
      source = std::make_unique<CloneSource>(record, [this, source_name] { return open_source(source_name); });
    }
    const auto volume =
        std::make_shared<StripedVolume>(lookup.pool, VolumeId{lookup.volume->volume_id()}, *std::move(map),
                                        lookup.layout_revision, request_timeout_, std::move(source));
    if (lookup.volume->has_key_check()) volume->require_cipher();
    volume->get_traffic().apply_layout(*lookup.volume);
    volume->get_claim().merge_record(writer);
    volume->set_attachment_listener([this, pool = lookup.pool, volume_id = volume->get_volume_id()](bool is_attached) {
      pollers_.try_emplace(PoolId{pool->get_layout().pool_id()}, gateway_, pool, *this)
          .first->second.set_attached(volume_id, is_attached);
    });
    co_return volumes_[{name.pool_name, name.volume_name}] = volume;
  }

  // Whether a later volume of the same name is known. An answer without a manager can be older than an earlier one.
  [[nodiscard]] bool is_outdated(const PoolFinder::Lookup& lookup, const ExportName& name) const {
    const auto known = volumes_.find({name.pool_name, name.volume_name});
    return known != volumes_.end() && known->second->is_later_than(*lookup.pool, VolumeId{lookup.volume->volume_id()});
  }

  Task<> evict_unused_sessions() {
    const auto is_unused = [](const auto& entry) {
      return entry.second.use_count() <= 1 && !entry.second->get_claim().is_yielding();
    };
    while (true) {
      co_await sleep_for(gateway_.runtime, kEvictionInterval);
      std::erase_if(volumes_, is_unused);
      // A volume yields its claim for as long as no manager answers, which must not keep its key in memory.
      for (const auto& [name, volume] : volumes_) {
        if (volume.use_count() <= 1) volume->clear_cipher();
      }
      std::erase_if(sources_, [](const auto& entry) { return entry.second.expired(); });
      std::erase_if(pollers_, [](const auto& entry) { return entry.second.is_idle(); });
      pools_.evict_unused_pools();
      const TimePoint now = gateway_.runtime.get_time();
      std::erase_if(addresses_, [&](const auto& entry) { return entry.second.expiry_time < now; });
      std::erase_if(keys_, [&](const auto& entry) { return entry.second.expiry_time + kEvictionInterval < now; });
    }
  }

  GatewayContext gateway_;
  directory::DirectoryClient& directory_;
  Duration request_timeout_;
  bool requires_volume_id_;
  encryption::KeyService* key_service_;
  PoolFinder pools_{gateway_, directory_, request_timeout_};
  std::map<std::pair<std::string, std::string>, std::shared_ptr<StripedVolume>> volumes_;  // By pool and volume name.
  std::map<std::pair<std::string, std::string>, CachedKey> keys_;                          // By pool name and identity.
  std::map<uint64_t, CachedAddress> addresses_;                                            // By server_id.
  // Of clones, by the volume's unique ID and the snapshot_id.
  std::map<std::pair<std::string, uint64_t>, std::weak_ptr<StripedSnapshot>> sources_;
  // Concurrent attachments of a volume share the calls of the key service.
  SharedRegistry<const StripedVolume*, std::optional<BatchedCall<Status>>> key_calls_;
  StepQueue map_steps_{gateway_.runtime};
  std::map<PoolId, PoolPoller> pollers_;
  TaskScope tasks_;
};

}  // namespace

std::unique_ptr<VolumeCatalog> make_volume_catalog(Runtime& runtime, rpc::Endpoint& endpoint,
                                                   directory::DirectoryClient& directory, CatalogOptions options) {
  return std::make_unique<ClusterCatalog>(runtime, endpoint, directory, std::move(options));
}

std::unique_ptr<pool::TaskRunner> make_task_runner(Runtime& runtime, rpc::Endpoint& endpoint,
                                                   directory::DirectoryClient& directory) {
  return std::make_unique<ClusterCatalog>(runtime, endpoint, directory, CatalogOptions());
}

}  // namespace fedpool::client

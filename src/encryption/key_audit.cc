#include "encryption/key_audit.h"

#include <algorithm>
#include <map>

#include "base/export_name.h"
#include "consensus/leader_client.h"
#include "encryption/destruction_proofs.h"
#include "pool/keys.pb.h"
#include "runtime/parallel.h"

namespace fedpool::encryption {
namespace {

constexpr Duration kManagerTimeout = 10s;
constexpr size_t kPoolWindowSize = 8;

using KeysByVolume = std::map<VolumeId, KeyInfo*>;

// Fails with the reason of the keys that it leaves unknown.
Task<Status> classify_keys(Runtime& runtime, rpc::Endpoint& endpoint, membership::FleetClient& fleet,
                           directory::DirectoryClient& directory, PoolId pool_id, const KeysByVolume& keys) {
  const Result<proto::PoolRef> pool = co_await directory.find_pool_by_id(pool_id);
  if (absl::IsNotFound(pool.status())) {
    FEDPOOL_CO_RETURN_IF_ERROR(co_await confirm_pool_tombstone(runtime, endpoint, fleet, pool_id));
    for (const auto& [volume_id, key] : keys) key->state = KeyInfo::State::kLeftover;
  }
  FEDPOOL_CO_RETURN_IF_ERROR(pool.status());
  proto::ClassifyVolumesRequest request;
  request.set_pool_id(pool->pool_id());
  for (const auto& [volume_id, key] : keys) {
    key->pool_name = pool->name();
    request.add_volume_ids(to_number(volume_id));
  }
  consensus::LeaderClient manager(runtime, endpoint, consensus::GroupId{pool->pool_id()},
                                  {pool->voters().begin(), pool->voters().end()});
  const auto response = co_await manager.call_leader(request, kManagerTimeout);
  FEDPOOL_CO_RETURN_IF_ERROR(response.status());
  for (const uint32_t volume_id : response->existing_ids())
    keys.at(VolumeId{volume_id})->state = KeyInfo::State::kInUse;
  for (const uint32_t volume_id : response->deleted_ids())
    keys.at(VolumeId{volume_id})->state = KeyInfo::State::kLeftover;
  co_return absl::NotFoundError("the pool has never had this volume");
}

}  // namespace

Task<Result<std::vector<KeyInfo>>> audit_keys(Runtime& runtime, rpc::Endpoint& endpoint, membership::FleetClient& fleet,
                                              directory::DirectoryClient& directory, KeyService& keys,
                                              bool destroys_leftovers) {
  Result<std::vector<std::string>> key_ids = co_await keys.list_key_ids();
  FEDPOOL_CO_RETURN_IF_ERROR(key_ids.status());
  std::ranges::sort(*key_ids);
  std::vector<KeyInfo> infos;
  for (std::string& key_id : *key_ids) infos.push_back({std::move(key_id)});
  std::map<PoolId, KeysByVolume> keys_by_pool;
  for (KeyInfo& info : infos) {
    if (const auto ids = parse_unique_volume_id(info.key_id)) {
      keys_by_pool[ids->first][ids->second] = &info;
    } else {
      info.reason = "this is not the ID of a volume";
    }
  }
  const std::vector<std::pair<PoolId, KeysByVolume>> pools(keys_by_pool.begin(), keys_by_pool.end());
  co_await run_in_parallel(runtime, pools.size(), kPoolWindowSize, [&](size_t index) -> Task<> {
    const Status status =
        co_await classify_keys(runtime, endpoint, fleet, directory, pools[index].first, pools[index].second);
    std::optional<Status> ownership;
    for (const auto& entry : pools[index].second) {
      KeyInfo& key = *entry.second;
      if (key.state == KeyInfo::State::kUnknown) key.reason = get_message(status);
      if (key.state != KeyInfo::State::kLeftover || !destroys_leftovers) continue;
      if (!ownership) ownership = co_await check_key_ownership(runtime, endpoint, fleet);
      Status destruction = *ownership;
      if (destruction.ok()) destruction = co_await keys.destroy_key(key.key_id);
      key.reason = get_message(destruction);
      if (destruction.ok()) key.state = KeyInfo::State::kDestroyed;
    }
  });
  co_return infos;
}

}  // namespace fedpool::encryption

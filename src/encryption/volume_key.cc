#include "encryption/volume_key.h"

#include <fmt/core.h>
#include <openssl/crypto.h>

#include "base/export_name.h"
#include "base/tenant_message.h"
#include "consensus/leader_client.h"
#include "pool/keys.pb.h"

namespace fedpool::encryption {
namespace {

void cleanse_secret(Result<std::string>& secret) {
  if (secret.ok()) OPENSSL_cleanse(secret->data(), secret->size());
}

Task<Status> probe_key(KeyService& keys, std::string key_id) {
  Result<std::string> secret = co_await keys.get_secret(std::move(key_id));
  cleanse_secret(secret);
  co_return secret.status();
}

// Returns the ID of any key that a volume of the cluster has registered, or an empty text. Asks `first_pool_name`
// first.
Task<Result<std::string>> find_registered_key(directory::DirectoryClient& directory, std::string first_pool_name) {
  proto::LayoutSelection selection;
  selection.set_has_all_volumes(true);
  selection.set_omits_shards(true);
  std::vector<std::string> pool_names{first_pool_name};
  for (size_t index = 0; index < pool_names.size(); ++index) {
    const Result<proto::PoolLayout> layout = co_await directory.fetch_current_layout(pool_names[index], selection);
    if (absl::IsNotFound(layout.status())) continue;
    FEDPOOL_CO_RETURN_IF_ERROR(layout.status());
    for (const proto::VolumeLayout& volume : layout->volumes()) {
      if (volume.key_check() != 0)
        co_return make_unique_volume_id(PoolId{layout->pool_id()}, VolumeId{volume.volume_id()});
    }
    if (index > 0) continue;
    const Result<std::vector<proto::PoolRef>> pools = co_await directory.list_pools();
    FEDPOOL_CO_RETURN_IF_ERROR(pools.status());
    for (const proto::PoolRef& pool : *pools) {
      if (pool.target().is_encrypted() && pool.name() != first_pool_name) pool_names.push_back(pool.name());
    }
  }
  co_return std::string();
}

// An empty key service, such as the mount point of a share that is not mounted, may get only the cluster's first key.
Task<Status> check_key_service(directory::DirectoryClient& directory, KeyService& keys, std::string pool_name) {
  if (!keys.known_key_id.empty() && (co_await probe_key(keys, keys.known_key_id)).ok()) co_return absl::OkStatus();
  const Result<std::vector<std::string>> key_ids = co_await keys.list_key_ids();
  FEDPOOL_CO_RETURN_IF_ERROR(key_ids.status());
  if (std::ranges::any_of(*key_ids, [](const std::string& id) { return parse_unique_volume_id(id).has_value(); }))
    co_return absl::OkStatus();
  const Result<std::string> registered_id = co_await find_registered_key(directory, std::move(pool_name));
  FEDPOOL_CO_RETURN_IF_ERROR(registered_id.status());
  // Another attachment may have created that key after the listing.
  if (registered_id->empty() || (co_await probe_key(keys, *registered_id)).ok()) co_return absl::OkStatus();
  co_return absl::FailedPreconditionError(
      fmt::format("--key-command lists no key, although the cluster uses the key {}; check that its file system is "
                  "mounted, since all gateways need one key service",
                  *registered_id));
}

}  // namespace

Task<Result<std::unique_ptr<BlockCipher>>> open_cipher(Runtime& runtime, rpc::Endpoint& endpoint,
                                                       directory::DirectoryClient& directory, KeyService* keys,
                                                       const proto::PoolLayout& pool, const proto::VolumeLayout& volume,
                                                       Duration timeout) {
  const std::string prefix = fmt::format("volume {}/{} is encrypted, and ", pool.name(), volume.name());
  if (keys == nullptr) co_return absl::FailedPreconditionError(prefix + "this gateway has no --key-command");
  const std::string key_id = make_unique_volume_id(PoolId{pool.pool_id()}, VolumeId{volume.volume_id()});
  std::string pool_name = pool.name();
  const auto add_prefix = [&](const Status& status) {
    return add_tenant_message(Status(status.code(), prefix + get_message(status)),
                              prefix + "the key service has failed; the gateway's log has the cause");
  };
  consensus::LeaderClient manager(runtime, endpoint, consensus::GroupId{pool.pool_id()},
                                  {pool.voters().begin(), pool.voters().end()});
  proto::RegisterKeyRequest request;
  request.set_pool_id(pool.pool_id());
  request.set_volume_id(volume.volume_id());
  uint64_t key_check = volume.key_check();
  const auto call_manager = [&]() -> Task<Status> {
    const auto response = co_await manager.call_leader(request, timeout);
    if (response.ok()) key_check = response->key_check();
    if (response.ok() || absl::IsNotFound(response.status())) co_return response.status();
    co_return absl::UnavailableError(
        prefix + "its first attachment needs the pool's manager: " + get_message(response.status()));
  };

  // The layout may be older than the registration of a key that is missing by now.
  if (key_check == 0) FEDPOOL_CO_RETURN_IF_ERROR(co_await call_manager());
  if (key_check == 0) {
    Status status = co_await check_key_service(directory, *keys, std::move(pool_name));
    if (status.ok()) status = co_await keys->create_key(key_id);
    if (!status.ok()) co_return add_prefix(status);
  }
  Result<std::string> secret = co_await keys->get_secret(key_id);
  if (!secret.ok()) co_return add_prefix(secret.status());
  auto cipher = std::make_unique<BlockCipher>(key_id, *secret);
  cleanse_secret(secret);
  if (key_check == 0) {
    request.set_key_check(cipher->get_key_check());
    FEDPOOL_CO_RETURN_IF_ERROR(co_await call_manager());
  }
  if (key_check == cipher->get_key_check()) {
    keys->known_key_id = key_id;
    co_return cipher;
  }
  co_return absl::FailedPreconditionError(fmt::format(
      "{}--key-command returns another key {} than the volume's; all gateways need one key service", prefix, key_id));
}

}  // namespace fedpool::encryption
